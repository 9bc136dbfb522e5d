package dev.fermata.testkit.waits;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Pattern;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;

/** Programs that wait for replies on one channel, each for ten minutes. */
final class Questions {
  record Text(String text) {}

  static final Channel<Text> REPLIES = Channels.named("replies", Text.class).at("");
  static final Channel<Text> PRICES = Channels.named("prices", Text.class).at("");
  static final Channel<Text> VOTES = Channels.named("votes", Text.class).at("");
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);
  static final Operation<Text, Text> GATE = Operation.of("gate", "pass", Text.class).question();

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Questions() {}

  @Workflow
  static String asksTwice(Flow flow, Text unused) {
    flow.call(MAIL, new Text("insurance?"));
    var insurance = reply(flow);
    flow.call(MAIL, new Text("confirm?"));
    var confirmed = reply(flow);
    return pass(flow, insurance + " " + confirmed);
  }

  @Workflow
  static String asksAboutAPrice(Flow flow, Text unused) {
    var price = flow.read(PRICES).text();
    return price + " " + asksTwice(flow, unused);
  }

  /** It stops at the gate anew for each price. */
  @Workflow
  static String confirmsAPrice(Flow flow, Text unused) {
    var price = flow.read(PRICES);
    var change = price.text().equals("new") ? Change.NO_TIMEOUT : Change.NONE;
    var replies = bothQuestions(flow, change, Asking.DEED);
    flow.call(GATE, price);
    return price.text() + " " + replies;
  }

  /** At the one price it has two more waits before its questions. */
  @Workflow
  static String checksAPrice(Flow flow, Text checked) {
    var price = flow.read(PRICES);
    if (price.equals(checked)) {
      flow.read(PRICES);
      flow.read(PRICES, PATIENCE);
    }
    return price.text() + " " + asksTwice(flow, checked);
  }

  /** How the new price changes the two waits, and what is sent before each. */
  record Variation(Change change, Asking asking) {}

  enum Change {
    NONE,
    MOVED,
    OTHER_PATTERN,
    WAIT_ADDED,
    WAIT_REMOVED,
    NO_TIME_LEFT,
    NO_TIMEOUT
  }

  enum Asking {
    DEED,
    QUESTION,
    DEED_IN_A_BRANCH,
    NOTHING
  }

  @Workflow
  static String varies(Flow flow, Variation how) {
    boolean isNew = flow.read(PRICES).text().equals("new");
    var change = isNew ? how.change() : Change.NONE;
    if (change == Change.MOVED) {
      flow.spawn(_ -> {}).join();
    }
    if (how.change() == (isNew ? Change.WAIT_ADDED : Change.WAIT_REMOVED)) {
      flow.take(REPLIES, PATIENCE).ifPresent(_ -> flow.put(PRICES, new Text("stolen")));
    }
    return pass(flow, flow.fork(branch -> bothQuestions(branch, change, how.asking())).join());
  }

  private static String bothQuestions(Flow flow, Change change, Asking asking) {
    Pattern<Text> replies =
        change == Change.OTHER_PATTERN ? REPLIES.where(Text::text, "yes") : REPLIES;
    ask(flow, asking, "insurance?");
    var first =
        change == Change.NO_TIMEOUT
            ? Optional.of(flow.take(replies))
            : flow.take(replies, change == Change.NO_TIME_LEFT ? Duration.ZERO : PATIENCE);
    ask(flow, asking, "confirm?");
    return first.map(Text::text).orElse("none") + " " + reply(flow);
  }

  @Workflow
  static String remindsForEver(Flow flow, Variation how) {
    var price = flow.read(PRICES).text();
    int reminders = 0;
    for (; flow.take(REPLIES, PATIENCE).isEmpty(); reminders++) {
      ask(flow, how.asking(), "well?");
    }
    return pass(flow, price + " " + reminders + " reminders");
  }

  /** Takes replies until there are three, however long the gaps are. */
  @Workflow
  static String collects(Flow flow, Text unused) {
    var texts = new ArrayList<String>();
    while (texts.size() < 3) {
      flow.take(REPLIES, PATIENCE).ifPresent(it -> texts.add(it.text()));
    }
    return pass(flow, String.join(" ", texts));
  }

  /** It polls until a fixed time, so a later run has fewer waits. */
  @Workflow
  static String pollsUntilADeadline(Flow flow, Text question) {
    var deadline = flow.now().plus(Duration.ofMinutes(40));
    var price = flow.read(PRICES).text();
    mail(flow, question);
    while (flow.now().isBefore(deadline)) {
      var reply = flow.take(REPLIES, PATIENCE);
      if (reply.isPresent()) {
        return pass(flow, price + " " + reply.get().text());
      }
    }
    flow.call(MAIL, new Text("you never replied"));
    return "expired";
  }

  @Workflow
  static String pollsBesideAPrice(Flow flow, Text unused) {
    var price =
        flow.fork(
            branch -> {
              var text = pass(branch, branch.read(PRICES).text());
              return branch.call(MAIL, new Text(text)).text();
            });
    int polls = 1;
    while (flow.take(REPLIES, PATIENCE).isEmpty()) {
      polls++;
    }
    return price.join() + " " + polls + " polls";
  }

  /** The new price adds a round, and all rounds look the same from outside. */
  @Workflow
  static String asksTheSame(Flow flow, Text unused) {
    var replies = new ArrayList<String>();
    for (int round = flow.read(PRICES).text().equals("new") ? 0 : 1; round < 3; round++) {
      flow.call(MAIL, new Text("well?"));
      replies.add(reply(flow));
    }
    return pass(flow, String.join(" ", replies));
  }

  record Crowd(int voters) {}

  @Workflow
  static String hearsACrowd(Flow flow, Text unused) {
    flow.read(PRICES);
    flow.label("stage", "voting");
    var yes = REPLIES.where(Text::text, "yes");
    if (flow.await(yes.take().or(VOTES.take()), PATIENCE).isPresent()) {
      return "in time";
    }
    flow.take(yes);
    return pass(flow, "late, and " + flow.takeAll(VOTES).size());
  }

  @Workflow
  static int votes(Flow flow, Crowd crowd) {
    int voters = crowd.voters();
    for (int voter = 0; voter < voters; voter++) {
      flow.put(VOTES, new Text("" + voter));
    }
    return voters;
  }

  /** Mails the question, unless it is empty. Only a tuple that follows a mail is a reply. */
  private static void mail(Flow flow, Text question) {
    if (!question.text().isEmpty()) {
      flow.call(MAIL, question);
    }
  }

  private static void ask(Flow flow, Asking asking, String text) {
    switch (asking) {
      case DEED -> flow.call(MAIL, new Text(text));
      case QUESTION -> flow.call(MAIL.question(), new Text(text));
      case DEED_IN_A_BRANCH -> flow.spawn(branch -> branch.call(MAIL, new Text(text)));
      case NOTHING -> {}
    }
  }

  @Workflow
  static String listensAboutAPrice(Flow flow, Text question) {
    var price = flow.read(PRICES).text();
    mail(flow, question);
    return pass(flow, price + " " + reply(flow) + " " + reply(flow));
  }

  /** At the other price, nobody takes the second reply. */
  @Workflow
  static String listensLess(Flow flow, Text question) {
    boolean twice = flow.read(PRICES).text().equals("old");
    mail(flow, question);
    return pass(flow, reply(flow) + (twice ? " " + reply(flow) : ""));
  }

  @Workflow
  static String remindsAboutAPrice(Flow flow, Text unused) {
    return flow.read(PRICES).text() + " " + reminds(flow, unused);
  }

  @Workflow
  static String reminds(Flow flow, Text unused) {
    int reminders = 0;
    while (flow.take(REPLIES, PATIENCE).isEmpty()) {
      if (reminders == 3) {
        return pass(flow, "gave up");
      }
      flow.call(MAIL, new Text("reminder " + ++reminders));
    }
    return reminders + " reminders";
  }

  @Workflow
  static String waitsOn(Flow flow, Text unused) {
    return reply(flow) + " " + flow.take(REPLIES).text();
  }

  /** The reply comes while it is busy, and other observations are checked meanwhile. */
  @Workflow
  static String isBusyBetween(Flow flow, Text unused) {
    var first = reply(flow);
    pass(flow, "");
    flow.call(MAIL, new Text("prices: " + flow.count(PRICES)));
    return first + " " + reply(flow);
  }

  @Workflow
  static String isBusyAboutAPrice(Flow flow, Text unused) {
    var price = flow.read(PRICES).text();
    var own = flow.privateChannel(Text.class);
    for (int i = 0; i < 1_100; i++) { // A rewind to before a checkpoint loads the history.
      var _ = flow.tryTake(own);
    }
    var heard = pass(flow, price + " " + reply(flow)) + " " + reply(flow);
    flow.call(MAIL, new Text("thanks"));
    return heard;
  }

  @Workflow
  static String putsADefault(Flow flow, Text unused) {
    var reply = reply(flow);
    flow.put(REPLIES, new Text(reply.equals("none") ? "default" : reply));
    return pass(flow, reply);
  }

  @Workflow
  static String takesBeforeToo(Flow flow, Text unused) {
    return pass(flow, flow.take(REPLIES).text() + " " + reply(flow) + " " + reply(flow));
  }

  @Workflow
  static String takesOneCopyTwice(Flow flow, Text unused) {
    var first = reply(flow);
    flow.put(REPLIES, flow.take(REPLIES));
    return pass(flow, first + " " + flow.take(REPLIES).text());
  }

  @Workflow
  static String dropsTheTaker(Flow flow, Text unused) {
    var first = reply(flow);
    var taker = flow.fork(branch -> branch.take(REPLIES).text() + branch.take(PRICES).text());
    pass(flow, "");
    taker.cancel();
    return first;
  }

  @Workflow
  static String looksAndDropsTheTaker(Flow flow, Text unused) {
    return flow.tryRead(REPLIES, 3) ? "many" : dropsTheTaker(flow, unused);
  }

  /** The branch does not see the reply that it has taken itself. */
  @Workflow
  static String dropsTheListener(Flow flow, Text unused) {
    var listener = flow.fork(branch -> reply(branch) + reply(branch) + branch.take(PRICES).text());
    pass(flow, "");
    listener.cancel();
    return "dropped";
  }

  @Workflow
  static String hasAChoice(Flow flow, Text question) {
    var reply = REPLIES.take();
    var first = flow.await(reply.or(PRICES.read()), PATIENCE);
    mail(flow, question);
    return pass(
        flow, first.map(it -> it.has(reply) ? "reply " : "price ").orElse("") + reply(flow));
  }

  @Workflow
  static String triesFirst(Flow flow, Text unused) {
    var first = flow.tryTake(REPLIES).map(Text::text).orElse("none");
    return first + " " + reply(flow);
  }

  @Workflow
  static String givesUp(Flow flow, Text unused) {
    var reply = pass(flow, reply(flow));
    if (reply.equals("none")) {
      throw flow.abort("silence");
    }
    return reply;
  }

  private static String reply(Flow flow) {
    return flow.take(REPLIES, PATIENCE).map(Text::text).orElse("none");
  }

  private static String pass(Flow flow, String result) {
    flow.call(GATE, new Text(""));
    return result;
  }
}
