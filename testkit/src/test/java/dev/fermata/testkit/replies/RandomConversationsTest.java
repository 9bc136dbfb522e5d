package dev.fermata.testkit.replies;

import static dev.fermata.testkit.replies.Conversations.NONE;
import static dev.fermata.testkit.replies.Conversations.PRICES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.replies.Conversations.Heard;
import dev.fermata.testkit.replies.Conversations.Line;
import dev.fermata.testkit.replies.Conversations.Price;
import dev.fermata.testkit.replies.Conversations.Said;
import dev.fermata.testkit.replies.Conversations.Script;
import dev.fermata.testkit.replies.Conversations.Source;
import dev.fermata.testkit.replies.Conversations.Step;
import dev.fermata.testkit.replies.Conversations.Text;
import dev.fermata.testkit.replies.Conversations.Use;
import dev.fermata.testkit.replies.Conversations.Verb;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random conversations, among changes of a price, failovers and migrations. The outside replies to
 * a request in time or never, so the test knows what each wait must get, and when, whenever the
 * price changes.
 */
class RandomConversationsTest {
  private static final int BUSY_MINUTES = 30;
  private static final int MAX_MINUTES = 500;
  private static final Price FIRST_PRICE = new Price(0);

  /** What the outside does about a step. It never replies if the delay is negative. */
  private record Habit(Line line, Step step, int delay, String word) {}

  private final Map<String, Habit> habits = new LinkedHashMap<>();
  private final Map<String, Integer> dueReplies = new LinkedHashMap<>();
  private final Map<String, Stub<Text, Text>.Held> openQuotes = new LinkedHashMap<>();
  private final Map<String, Integer> repliedAt = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  private SplittableRandom random;
  private TestCluster cluster;
  private Stub<Text, Text> mail;
  private Stub<Text, Text> shop;
  private Run run;
  private Price price = FIRST_PRICE;
  private int pricedAt;
  private boolean hasHadAReply;
  private boolean hasChangedAfterAReply;
  private int now;
  private int mails;
  private int quotes;
  private int migrations;

  static IntStream seeds() {
    int first = Integer.getInteger("conversations.from", 0);
    return IntStream.range(first, first + Integer.getInteger("conversations.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aChangeThatMakesNoDifferencePausesNothingAndFalsifiesNoTime(int seed) {
    var script = play(seed, Use.IGNORED, false);

    assertIsNotPaused();
    assertEachWaitHasItsOwnReply(script, price);
    assertEachReplyHasItsTime(script, price);
    if (!hasHadAReply) {
      assertNoTimerIsEarly(script);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPriceThatChangesAfterAReplyIsBoughtOnlyOnceAnOperatorAcceptsIt(int seed) {
    var script = play(seed, Use.BOUGHT, false);

    if (run.status().hasPaused()) {
      assertThat(run.paused().getReason()).as("%s", story).isEqualTo("conflict");
      assertThat(hasHadAReply).as("a pause needs a reply: %s", story).isTrue();
      run.accept();
    } else {
      assertThat(hasChangedAfterAReply).as("it bought on an earlier yes: %s", story).isFalse();
      assertNoTimerIsEarly(script);
    }
    assertThat(run.result(Heard.class).price()).contains(price);
    assertEachWaitHasItsOwnReply(script, price);
    assertEachReplyHasItsTime(script, price);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverThePriceChangesNoReplyAnswersAnotherQuestion(int seed) {
    var script = play(seed, seed % 2 == 0 ? Use.IGNORED : Use.BOUGHT, true);

    if (run.status().hasPaused()) {
      assertThat(run.paused().getReason()).as("%s", story).isEqualTo("conflict");
    } else {
      assertEachWaitHasItsOwnReply(script, price);
      if (script.use() == Use.BOUGHT) {
        assertThat(run.result(Heard.class).price()).contains(price);
        assertThat(hasChangedAfterAReply).as("it bought on an earlier yes: %s", story).isFalse();
      }
      if (script.use() == Use.BOUGHT || !hasHadAReply) {
        assertNoTimerIsEarly(script);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPeekBindsNothing(int seed) {
    var script = play(seed, Use.PEEKED, true);

    assertIsNotPaused();
    assertThat(run.result(Heard.class).price()).contains(FIRST_PRICE);
    assertEachWaitHasItsOwnReply(script, FIRST_PRICE);
    assertEachReplyHasItsTime(script, FIRST_PRICE);
  }

  private Script play(int seed, Use use, boolean varies) {
    random = new SplittableRandom(seed);
    cluster =
        seed % 3 == 0
            ? TestCluster.resumingAtEveryWait(Conversations.class)
            : TestCluster.of(Conversations.class);
    mail = cluster.stub(Conversations.MAIL, Text.class).answer(it -> it);
    shop = cluster.stub(Conversations.QUOTE, Text.class);
    var gate = cluster.stub(Conversations.GATE, Text.class);
    cluster.put(PRICES, price);
    cluster.put(Conversations.STOCK, new Text("unit"), 100);
    var script = script(use, varies);
    story.add("seed " + seed + ": " + script);
    run = cluster.start("converse", script);
    cluster.skip(Duration.ofSeconds(1));

    boolean isOpen = false;
    while (run.isRunning() && !run.status().hasPaused()) {
      assertThat(now).as("it ends: %s", story).isLessThan(MAX_MINUTES);
      noticeRequests();
      if (now < BUSY_MINUTES) {
        disturb();
      } else if (!isOpen && !gate.requests().isEmpty()) {
        isOpen = true;
        if (random.nextBoolean()) {
          changeThePrice();
        }
        gate.next().answer(new Text(""));
      }
      replyToAllThatIsDue();
      cluster.skip(Duration.ofMinutes(1));
      now++;
    }

    assertThat(mail.keys().stream().distinct())
        .as("nothing is sent twice: %s", story)
        .hasSameSizeAs(mail.requests().stream().distinct().toList());
    assertThat(mail.requests())
        .as("no deed tells of a false timeout: %s", story)
        .extracting(Text::text)
        .noneMatch(it -> it.startsWith("silent ") && habitFor(it.substring(7)).delay() >= 0);
    return script;
  }

  private void assertIsNotPaused() {
    assertThat(run.status().getPaused().getDetail()).as("%s", story).isEmpty();
  }

  private void assertEachWaitHasItsOwnReply(Script script, Price used) {
    var heard = run.result(Heard.class);
    for (var line : script.lines()) {
      var expected =
          stepsOf(line, used).stream()
              .map(it -> !listens(it) ? "" : timesOut(it) ? NONE : replyTo(it.requestAt(used)));
      assertThat(heard.lines().get(line.number()))
          .as("%s", story)
          .extracting(Said::text)
          .isEqualTo(expected.toList());
    }
  }

  /** Each turn of the test takes a little more than its minute. */
  private void assertEachReplyHasItsTime(Script script, Price used) {
    var heard = run.result(Heard.class);
    for (var line : script.lines()) {
      var steps = stepsOf(line, used);
      for (int i = 0; i < steps.size(); i++) {
        if (steps.get(i).verb().asks() && !timesOut(steps.get(i))) {
          long minute = repliedAt.get(steps.get(i).requestAt(used));
          assertThat(heard.lines().get(line.number()).get(i).minute())
              .as("the time of %s in %s", steps.get(i).name(), story)
              .isBetween(minute, minute + 1);
        }
      }
    }
  }

  private void assertNoTimerIsEarly(Script script) {
    for (var line : script.lines()) {
      int waited =
          stepsOf(line, price).stream()
              .filter(it -> timesOut(it) || it.verb() == Verb.SLEEP)
              .mapToInt(Step::minutes)
              .sum();
      assertThat(now).as("no timer is early: %s", story).isGreaterThanOrEqualTo(pricedAt + waited);
    }
  }

  private static List<Step> stepsOf(Line line, Price used) {
    return line.steps().stream().filter(it -> it.isPlayedAt(used)).toList();
  }

  private static boolean listens(Step step) {
    return step.verb().asks() || step.verb() == Verb.RACE;
  }

  private boolean timesOut(Step step) {
    return listens(step) && habitFor(step.name()).delay() < 0;
  }

  private void disturb() {
    switch (random.nextInt(20)) {
      case 0, 1 -> changeThePrice();
      case 2 -> {
        story.add(now + ": failover");
        cluster.failOver();
      }
      case 3 -> {
        story.add(now + ": migration");
        cluster.redeploy(
            Conversations.class, migrations++ % 2 == 0 ? Orders.class : Conversations.class);
        run.migrate();
      }
      default -> {}
    }
  }

  private void changeThePrice() {
    var old = price;
    price = new Price(old.version() + 1);
    pricedAt = now;
    hasChangedAfterAReply |= hasHadAReply;
    story.add(now + ": " + price);
    cluster.put(PRICES, price);
    cluster.take(PRICES, old, 1);
  }

  private void noticeRequests() {
    for (; quotes < shop.keys().stream().distinct().count(); quotes++) {
      var held = shop.next();
      openQuotes.put(held.request().text(), held);
      plan(held.request().text());
    }
    var requests = mail.requests().stream().map(Text::text).distinct().toList();
    for (var request : requests.subList(mails, requests.size())) {
      story.add(now + ": mail " + request);
      if (request.startsWith("overdue ")) {
        dueReplies.put(request.substring("overdue ".length()), now + random.nextInt(3));
      } else if (Character.isDigit(request.charAt(0)) && habitFor(request).step().verb().asks()) {
        plan(request);
      }
    }
    mails = requests.size();
  }

  private void plan(String request) {
    if (habitFor(request).delay() >= 0) {
      dueReplies.put(request, now + habitFor(request).delay());
    }
  }

  private void replyToAllThatIsDue() {
    noticeRequests();
    var due = dueReplies.keySet().stream().filter(it -> dueReplies.get(it) <= now).findFirst();
    if (due.isPresent() && run.isRunning()) {
      dueReplies.remove(due.get());
      reply(due.get());
      replyToAllThatIsDue();
    }
  }

  private void reply(String request) {
    story.add(now + ": reply to " + request);
    var line = habitFor(request).line();
    var text = new Text(replyTo(request));
    repliedAt.put(request, now);
    // An answer to a question belongs to its request, and is no reply.
    hasHadAReply |= !openQuotes.containsKey(request) || habitFor(request).step().isDeed();
    if (openQuotes.containsKey(request)) {
      openQuotes.get(request).answer(text);
    } else if (line.source() == Source.MAILBOX
        || (line.source() == Source.EITHER && random.nextBoolean())) {
      run.send(Conversations.MAILBOXES.get(line.number()), "m" + story.size(), text);
    } else {
      cluster.put(Conversations.channelOf(line, run.id()), text);
    }
  }

  private String replyTo(String request) {
    var word = habitFor(request).word();
    return word.isEmpty() ? "to " + request : word;
  }

  private Habit habitFor(String request) {
    return habits.get(request.split(" ", -1)[0]);
  }

  /** If the price changes nothing, many replies are equal. Otherwise each names its request. */
  private Script script(Use use, boolean varies) {
    var lines = new ArrayList<Line>();
    for (int number = 0, count = random.nextInt(1, 4); number < count; number++) {
      var steps = new ArrayList<Step>();
      for (int i = 0, length = random.nextInt(1, 6); i < length; i++) {
        steps.add(step(number + "." + i, varies && random.nextInt(4) == 0));
      }
      var source = Source.values()[random.nextInt(Source.values().length)];
      var line = new Line(number, source, steps);
      lines.add(line);
      for (var step : steps) {
        int delay = random.nextInt(3) == 0 ? -1 : random.nextInt(step.minutes() - 1);
        var word = varies ? "" : random.nextBoolean() ? "yes" : "no";
        habits.put(step.name(), new Habit(line, step, delay, word));
      }
    }
    return new Script(use, lines);
  }

  private Step step(String name, boolean varies) {
    boolean isReworded = varies && random.nextBoolean();
    return new Step(
        name,
        Verb.values()[random.nextInt(Verb.values().length)],
        Conversations.POLLS * random.nextInt(1, 4),
        !varies && random.nextBoolean(),
        random.nextBoolean(),
        isReworded,
        varies && !isReworded ? random.nextInt(2) : -1);
  }
}
