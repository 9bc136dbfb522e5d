package dev.fermata.testkit.replies;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Match;
import dev.fermata.api.Matched;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Looks at a price, and then holds a conversation in each of its branches, as a script says. */
final class Conversations {
  record Text(String text) {}

  record Price(int version) {}

  /** What the program does with the price, apart from its steps. */
  enum Use {
    /** Reads it, and commits nothing that depends on it. */
    IGNORED,
    /** Reads it, and returns it. */
    BOUGHT,
    /** Peeks at it, and returns what it saw. */
    PEEKED
  }

  enum Verb {
    SLEEP,
    CALL,
    /** A call races a timer. */
    RACE,
    STOCK,
    // Each of the rest asks for a reply, and writes its deadline in another way.
    TIMED,
    POLL,
    FIRST,
    CHOICE,
    LISTENER,
    RELAY,
    REMINDERS;

    boolean asks() {
      return compareTo(TIMED) >= 0;
    }
  }

  enum Source {
    MAILBOX,
    OWN_CHANNEL,
    /** A choice between those two. */
    EITHER,
    /** Nothing in its pattern shows that its tuples are replies. */
    COMMON_CHANNEL
  }

  /**
   * @param skippedAt the price's version, modulo 2, at which it is left out, or -1
   * @param complains whether a deed tells of its timeout
   */
  record Step(
      String name,
      Verb verb,
      int minutes,
      boolean isDeed,
      boolean complains,
      boolean namesThePrice,
      int skippedAt) {
    boolean isPlayedAt(Price price) {
      return skippedAt != price.version() % 2;
    }

    String requestAt(Price price) {
      return namesThePrice ? name + " at " + price.version() / 2 : name;
    }
  }

  record Line(int number, Source source, List<Step> steps) {}

  record Script(Use use, List<Line> lines) {}

  /**
   * @param minute when the step ended by the workflow's clock, counted from its start
   */
  record Said(String text, long minute) {}

  record Heard(Optional<Price> price, List<List<Said>> lines) {}

  static final String NONE = "none";
  static final int POLLS = 3;
  static final List<Mailbox<Text, Text>> MAILBOXES =
      List.of(
          Mailbox.of("first", Text.class, Text.class),
          Mailbox.of("second", Text.class, Text.class),
          Mailbox.of("third", Text.class, Text.class));
  static final Channel<Price> PRICES = Channels.named("prices", Price.class).at("");
  static final Channel<Text> STOCK = Channels.named("stock", Text.class).asStock().at("");
  static final Channels<Text> REPLIES = Channels.named("replies", Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class).keyed();
  static final Operation<Text, Text> QUOTE = Operation.of("shop", "quote", Text.class).keyed();
  static final Operation<Text, Text> GATE = Operation.of("gate", "pass", Text.class).question();

  private Conversations() {}

  @Workflow
  static Heard converse(Flow flow, Script script) {
    var began = flow.now();
    var price = script.use() == Use.PEEKED ? flow.peek(PRICES).orElseThrow() : flow.read(PRICES);
    // A blocked match has each new price noticed at once.
    var watcher = flow.spawn(branch -> branch.read(REPLIES.asStock().at("never")));
    var heard =
        flow.forkEach(script.lines(), (branch, line) -> talk(branch, line, price, began)).join();
    flow.call(GATE, new Text(""));
    watcher.cancel();
    return new Heard(script.use() == Use.IGNORED ? Optional.empty() : Optional.of(price), heard);
  }

  static Channel<Text> channelOf(Line line, String workflow) {
    return REPLIES.at(
        (line.source() == Source.COMMON_CHANNEL ? "" : workflow) + "/" + line.number());
  }

  private static List<Said> talk(Flow flow, Line line, Price price, Instant began) {
    var heard = new ArrayList<Said>();
    for (var step : line.steps()) {
      if (step.isPlayedAt(price)) {
        var text = perform(flow, line, step, new Text(step.requestAt(price)));
        heard.add(new Said(text, Duration.between(began, flow.now()).toMinutes()));
        if (text.equals(NONE) && step.complains()) {
          flow.call(MAIL, new Text("silent " + step.requestAt(price)));
        }
      }
    }
    return heard;
  }

  private static String perform(Flow flow, Line line, Step step, Text request) {
    var time = Duration.ofMinutes(step.minutes());
    switch (step.verb()) {
      case SLEEP -> flow.sleep(time);
      case STOCK -> flow.take(STOCK);
      case RACE -> {
        var quote = flow.fork(it -> it.call(step.isDeed() ? QUOTE : QUOTE.question(), request));
        if (flow.await(quote.ended(), time).isPresent()) {
          return quote.join().text();
        }
        flow.call(MAIL.question(), new Text("overdue " + request.text()));
        quote.join();
        return NONE;
      }
      default -> flow.call(step.isDeed() ? MAIL : MAIL.question(), request);
    }
    return step.verb().asks() ? listen(flow, line, step.verb(), time, request) : "";
  }

  private static String listen(Flow flow, Line line, Verb verb, Duration time, Text request) {
    switch (verb) {
      case POLL -> {
        var text = NONE;
        for (int i = 0; i < POLLS && text.equals(NONE); i++) {
          text = listen(flow, line, Verb.TIMED, time.dividedBy(POLLS), request);
        }
        return text;
      }
      case FIRST -> {
        Fork.Each<Boolean, String> listenOrSleep =
            (branch, listens) -> {
              if (listens) {
                return next(branch, line);
              }
              branch.sleep(time);
              return NONE;
            };
        return flow.forkEach(List.of(true, false), listenOrSleep).first(1).getFirst();
      }
      case CHOICE, REMINDERS -> {
        var deadline = flow.spawn(it -> wait(it, time, verb == Verb.REMINDERS, request));
        var text = textOf(flow, line, flow.await(deadline.ended().or(replies(flow, line))));
        deadline.cancel();
        return text;
      }
      case LISTENER -> {
        var listener = flow.fork(branch -> next(branch, line));
        var text = flow.await(listener.ended(), time).isPresent() ? listener.join() : NONE;
        listener.cancel();
        return text;
      }
      case RELAY -> {
        var inbox = flow.privateChannel(Text.class);
        var listener = flow.spawn(branch -> branch.put(inbox, new Text(next(branch, line))));
        var text = flow.take(inbox, time).map(Text::text).orElse(NONE);
        if (!text.equals(NONE)) {
          listener.join(); // Its take would be dropped with it.
        }
        listener.cancel();
        return text;
      }
      default -> {
        var matched = flow.await(replies(flow, line), time);
        return matched.isPresent() ? textOf(flow, line, matched.get()) : NONE;
      }
    }
  }

  private static void wait(Flow flow, Duration time, boolean reminds, Text request) {
    for (int i = 0; i < POLLS; i++) {
      flow.sleep(time.dividedBy(POLLS));
      if (reminds) {
        flow.call(MAIL, new Text("reminder " + i + " of " + request.text()));
      }
    }
  }

  private static String next(Flow flow, Line line) {
    return textOf(flow, line, flow.await(replies(flow, line)));
  }

  private static Match replies(Flow flow, Line line) {
    var message = MAILBOXES.get(line.number()).next();
    var tuple = channelOf(line, flow.id()).take();
    return switch (line.source()) {
      case MAILBOX -> message;
      case OWN_CHANNEL, COMMON_CHANNEL -> tuple;
      case EITHER -> message.or(tuple);
    };
  }

  private static String textOf(Flow flow, Line line, Matched matched) {
    var message = MAILBOXES.get(line.number()).next();
    var tuple = channelOf(line, flow.id()).take();
    if (matched.has(message)) {
      return matched.get(message).body().text();
    }
    return matched.has(tuple) ? matched.get(tuple).text() : NONE;
  }
}
