package dev.fermata.testkit.conflicts;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Workflows for one line of an order, whose timers and races depend on that line. */
final class Races {
  record Text(String text) {}

  record Item(String shop, String line) {}

  static final Channel<Text> LINE = Channels.named("line", Text.class).at("");
  static final Operation<Text, Text> SLOW =
      Operation.of("shop", "ask", Text.class).keyed().question();
  static final Operation<Text, Text> CHECK = Operation.of("clerk", "check", Text.class).question();
  static final Operation<Text, Text> TELL = Operation.of("buyer", "tell", Text.class);
  static final Operation<Text, Text> SIGN = Operation.of("boss", "sign", Text.class).question();
  static final Text SHIP = new Text("ship");
  static final Text REFUND = new Text("refund");

  private static final Duration HOUR = Duration.ofHours(1);

  private Races() {}

  /** After a check, a timeout races a longer sleep that has begun before it. */
  @Workflow
  static void outwaitASleep(Flow flow, Text way) {
    var verdict = flow.privateChannel(Text.class);
    var _ =
        flow.spawn(
            branch -> {
              branch.sleep(HOUR.plusMinutes(5));
              branch.put(verdict, SHIP);
            });
    flow.call(CHECK, flow.read(LINE));
    flow.call(TELL, flow.take(verdict, HOUR).orElse(REFUND));
    flow.call(SIGN, way);
  }

  /** After a check, a timeout races a branch that has a check of its own before its slow call. */
  @Workflow
  static void outwaitTwoCalls(Flow flow, Text way) {
    var line = flow.read(LINE);
    flow.call(CHECK, line);
    var verdict = flow.privateChannel(Text.class);
    var _ =
        flow.spawn(
            branch -> {
              branch.call(CHECK, new Text("again " + line.text()));
              branch.call(SLOW, way);
              branch.put(verdict, SHIP);
            });
    flow.call(TELL, flow.take(verdict, HOUR).orElse(REFUND));
    flow.call(SIGN, way);
  }

  /** Two branches race, and nobody cancels the loser. Only a new line needs a check. */
  @Workflow
  static void outrunACall(Flow flow, Text way) {
    var line = flow.read(LINE);
    var verdict = flow.privateChannel(Text.class);
    var _ = flow.spawn(branch -> branch.put(verdict, branch.call(SLOW, SHIP)));
    var _ =
        flow.spawn(
            branch -> {
              if (line.text().equals("new")) {
                branch.call(CHECK, line);
              }
              branch.put(verdict, branch.call(CHECK, REFUND));
            });
    flow.call(TELL, flow.take(verdict));
    flow.call(SIGN, way);
  }

  /** The old line's branch is slow, and that of the new line is quick. */
  @Workflow
  static void askForItsLine(Flow flow, Text way) {
    var verdict = flow.privateChannel(Text.class);
    var _ =
        flow.forkEach(
            List.of(flow.read(LINE)),
            (branch, line) -> {
              branch.put(verdict, branch.call(line.text().equals("new") ? CHECK : SLOW, SHIP));
              return true;
            });
    flow.call(TELL, flow.take(verdict, HOUR).orElse(REFUND));
    flow.call(SIGN, way);
  }

  /** Only a new line has a branch. An audit runs beside. */
  @Workflow
  static void askBesideAnAudit(Flow flow, Text way) {
    var line = flow.read(LINE);
    var verdict = flow.privateChannel(Text.class);
    var audit = flow.spawn(branch -> branch.call(SLOW, way));
    if (line.text().equals("new")) {
      var _ = flow.spawn(branch -> branch.put(verdict, branch.call(CHECK, SHIP)));
    }
    flow.call(TELL, flow.take(verdict, HOUR).orElse(REFUND));
    flow.call(SIGN, way);
    audit.cancel();
  }

  /** Has the line checked, and tells of it an hour later. An audit runs beside. */
  @Workflow
  static void tellBesideAnAudit(Flow flow, Text way) {
    var line = flow.read(LINE);
    flow.call(CHECK, line);
    var done = flow.privateChannel(Text.class);
    var audit = flow.spawn(branch -> audit(branch, way));
    var watcher = flow.spawn(branch -> watch(branch, way));
    var _ =
        flow.spawn(
            branch -> {
              branch.sleep(HOUR);
              branch.put(done, branch.call(TELL, line));
            });
    flow.take(done);
    if (way.text().equals("is joined")) {
      audit.join();
    }
    flow.call(SIGN, way);
    audit.cancel();
    watcher.cancel();
  }

  private static void watch(Flow flow, Text way) {
    if (way.text().equals("has a watcher beside it")) {
      flow.take(Channels.named("withdrawals", Text.class).at(""));
    }
  }

  private static void audit(Flow flow, Text way) {
    if (way.text().equals("is forked by a sibling")) {
      var _ = flow.spawn(branch -> branch.call(SLOW, way));
      return;
    }
    var finding = flow.call(SLOW, way);
    if (way.text().equals("goes on")) {
      flow.call(CHECK, finding);
    }
  }

  @Workflow
  static void sleepForItemsOfOneShop(Flow flow, Text way) {
    for (var item : List.of(new Item("shop", flow.read(LINE).text()))) {
      flow.sleep(HOUR);
      flow.call(TELL, new Text(item.line()));
    }
    flow.call(SIGN, way);
  }

  @Workflow
  static void awaitAnObjectionToEach(Flow flow, Text way) {
    var objections = flow.privateChannel(Text.class);
    for (var line : List.of(flow.read(LINE))) {
      flow.call(TELL, flow.take(objections, HOUR).orElse(line));
    }
    flow.call(SIGN, way);
  }

  /** Gives the shop an hour, or a day for a new line, and tells it when that is over. */
  @Workflow
  static void askAndWithdraw(Flow flow, Text way) {
    ask(flow, SLOW.onCancel("withdraw"), flow.read(LINE));
    flow.call(SIGN, way);
  }

  /** Gives the shop as long, while the line is checked. A sleep follows. */
  @Workflow
  static void askBesideACheck(Flow flow, Text way) {
    var line = flow.read(LINE);
    var check = flow.fork(branch -> branch.call(CHECK, line));
    ask(flow, SLOW, line);
    check.join();
    flow.sleep(Duration.ofSeconds(1));
    flow.call(SIGN, way);
  }

  private static void ask(Flow flow, Operation<Text, Text> operation, Text line) {
    try {
      flow.call(operation.within(line.text().equals("new") ? Duration.ofDays(1) : HOUR), SHIP);
    } catch (CallFailed _) {
      flow.call(TELL, new Text("no answer about " + line.text()));
    }
  }
}
