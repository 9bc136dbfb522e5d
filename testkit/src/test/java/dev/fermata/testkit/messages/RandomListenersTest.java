package dev.fermata.testkit.messages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Copies;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Sent;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.messages.Switchboard.End;
import dev.fermata.testkit.messages.Switchboard.Line;
import dev.fermata.testkit.messages.Switchboard.Price;
import dev.fermata.testkit.messages.Switchboard.Script;
import dev.fermata.testkit.messages.Switchboard.Step;
import dev.fermata.testkit.messages.Switchboard.Taking;
import dev.fermata.testkit.messages.Switchboard.Takings;
import dev.fermata.testkit.messages.Switchboard.Text;
import dev.fermata.testkit.messages.Switchboard.Verb;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Small random programs that listen in every way, while the price that they have read changes. */
class RandomListenersTest {
  private static final int TICKS = 12;
  private static final Duration TICK = Duration.ofMinutes(5);
  private static final int NEVER = -1;

  private static final Price FIRST_PRICE = new Price("old", 0);
  private static final UnaryOperator<Price> REPRINT = it -> new Price(it.text(), it.edition() + 1);
  private static final UnaryOperator<Price> RAISE = _ -> new Price("new", 0);

  /** Its bugs have taken up to 180 seeds to show. Outside CI, few enough to wait for. */
  private static final int SEEDS = System.getenv("CI") != null ? 180 : 12;

  /** In seed 48 one branch comes to a new deed while another has yet to make its old ones. */
  static IntStream seeds() {
    return IntStream.concat(
            IntStream.of(48), IntStream.range(0, Integer.getInteger("listeners.seeds", SEEDS)))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aChangeAtTheEndGivesEachMessageToTheSameWait(int seed) {
    var script = script(seed, false);
    var undisturbed = new Trial(seed, script, REPRINT, NEVER).takings();

    assertThat(new Trial(seed, script, REPRINT, TICKS).takings())
        .as("%s", script)
        .isEqualTo(undisturbed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aChangeThatMakesNoDifferencePausesNothing(int seed) {
    var script = script(seed, false);

    new Trial(seed, script, REPRINT, seed % TICKS).assertNoMessageGoesToAnEarlierWait();
  }

  /** The program always ends on a message, and commits its price. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aNewPriceAtTheEndPausesAndTheOldOneRepairsThat(int seed) {
    var script = script(seed, true);
    var trial = new Trial(seed, script, RAISE, TICKS);
    assertThat(trial.run.paused().getReason()).as("%s", script).isEqualTo("conflict");
    assertThat(trial.books.confirmed()).isEmpty();

    trial.changeThePrice(_ -> FIRST_PRICE);
    trial.run.resume();

    trial.assertNoMessageGoesToAnEarlierWait();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withOtherWaitsAReplyStillGoesToNoneThatHadTimedOut(int seed) {
    var script = script(seed, true);
    var trial = new Trial(seed, script, RAISE, seed % 3);

    if (trial.run.status().hasPaused()) {
      assertThat(trial.run.paused().getReason()).isEqualTo("conflict");
    } else {
      trial.assertNoMessageGoesToAnEarlierWait();
    }
  }

  static IntStream seedsOfSeveralRewinds() {
    return IntStream.concat(IntStream.of(7, 107, 138, 150), seeds()).distinct();
  }

  @ParameterizedTest
  @MethodSource("seedsOfSeveralRewinds")
  void severalChangesAmongMigrationsPauseNothing(int seed) {
    var script = script(seed, false);

    new Trial(seed, script, REPRINT, tick -> tick % 3 == seed % 3, true)
        .assertNoMessageGoesToAnEarlierWait();
  }

  /** Whether one of these calls is a later step of the same line. */
  private static boolean anyFollows(List<Text> calls, String step) {
    return calls.stream()
        .anyMatch(it -> it.text().charAt(0) == step.charAt(0) && it.text().compareTo(step) > 0);
  }

  /** Two lines listen, each to a mailbox of its own, and the third only sleeps and calls. */
  private static Script script(int seed, boolean varies) {
    var random = new SplittableRandom(seed);
    var lines = new ArrayList<Line>();
    for (int line = 0; line < 3; line++) {
      var verbs = List.of(Verb.values());
      int choices = line < 2 ? verbs.size() : verbs.indexOf(Verb.RECEIVE);
      var steps = new ArrayList<Step>();
      int varied = varies ? random.nextInt(3) : NEVER;
      for (int i = 0, length = random.nextInt(2, 8); i < length; i++) {
        var verb = verbs.get(random.nextInt(choices));
        boolean listens = verb.compareTo(Verb.RECEIVE) >= 0;
        var unless = i == varied && listens ? (random.nextBoolean() ? "old" : "new") : "";
        steps.add(new Step(line + "." + i + unless, verb, random.nextInt(100, 900), unless));
      }
      lines.add(new Line(line, steps));
    }
    return new Script(lines, random.nextBoolean());
  }

  /** One workflow, with the messages and answers that the seed decides. */
  private static final class Trial {
    final Run run;
    final Stub<Text, Text> books;

    private final Map<String, List<Text>> callsBefore = new HashMap<>();
    private final Script script;
    private final TestCluster cluster;
    private final Stub<End, End> office;
    private final Stub<Text, Text> bank;
    private final Map<String, Sent<Text>> sent = new HashMap<>();
    private final Map<String, String> replies = new HashMap<>();
    private Price price = FIRST_PRICE;
    private int migrations;
    private boolean hasWaived;

    Trial(int seed, Script script, UnaryOperator<Price> change, int changesAt) {
      this(seed, script, change, tick -> tick == changesAt, false);
    }

    Trial(
        int seed,
        Script script,
        UnaryOperator<Price> change,
        IntPredicate changesAt,
        boolean migrates) {
      this.script = script;
      cluster =
          seed % 2 == 0
              ? TestCluster.of(Switchboard.class)
              : TestCluster.resumingAtEveryWait(Switchboard.class);
      var mail = cluster.stub(Switchboard.MAIL, Text.class).answer(it -> it);
      var gate = cluster.stub(Switchboard.GATE, Text.class);
      bank = cluster.stub(Switchboard.HOLD, Text.class).answer(it -> it);
      books = cluster.stub(Switchboard.POST, Text.class).answer(it -> it);
      office = cluster.stub(Switchboard.ENDED, End.class).answer(it -> it);
      cluster.put(Switchboard.PRICES, price);
      run = cluster.start("follow", script);
      var random = new SplittableRandom(~seed);
      int passed = 0;
      for (int tick = 0; tick <= TICKS; tick++) {
        cluster.skip(TICK);
        if (migrates) {
          waiveTheSealOfASleeper();
        }
        int event = random.nextInt(6);
        if (tick == TICKS) {
          gate.answer(it -> it);
          for (int held = gate.requests().size(); passed < held; passed++) {
            gate.next().answer(new Text(""));
          }
          cluster.skip(Duration.ofDays(1));
          if (migrates && waiveTheSealOfASleeper()) {
            cluster.skip(Duration.ofDays(1));
          }
        } else if (event < 2) {
          var id = "m" + tick;
          callsBefore.put(id, mail.requests());
          sent.put(
              id, run.send(event == 0 ? Switchboard.LEFT : Switchboard.RIGHT, id, new Text("")));
        } else if (event == 2 && passed < gate.requests().size()) {
          passed++;
          gate.next().answer(new Text(""));
        } else if (event == 3) {
          cluster.failOver();
        } else if (event > 3 && migrates) {
          cluster.redeploy(
              Switchboard.class, migrations++ % 2 == 0 ? Listeners.class : Switchboard.class);
          run.migrate();
        }
        if (changesAt.test(tick)) {
          changeThePrice(change);
        }
      }
      sent.values().removeIf(it -> !it.isAnswered());
      sent.forEach((id, message) -> replies.put(id, message.reply().text()));
      run.send(Switchboard.BELL, "ring", new Text(""));
      for (int hours = 0; hours < 24 && run.isRunning() && !run.status().hasPaused(); hours++) {
        cluster.skip(Duration.ofHours(1));
      }
      assertThat(mail.requests()).doesNotHaveDuplicates();
      assertThat(gate.requests()).doesNotHaveDuplicates();
    }

    void changeThePrice(UnaryOperator<Price> change) {
      var old = price;
      price = change.apply(old);
      cluster.put(Switchboard.PRICES, price);
      cluster.take(Switchboard.PRICES, old, 1);
    }

    /**
     * A change that is noticed while the workflow only sleeps has it rerun, which seals it. That is
     * excused only once, and only if no line listens from the start. Returns whether it has.
     */
    private boolean waiveTheSealOfASleeper() {
      boolean sleepsFirst =
          script.lines().stream()
              .allMatch(it -> it.steps().getFirst().verb().compareTo(Verb.RECEIVE) < 0);
      boolean waives =
          sleepsFirst
              && !hasWaived
              && run.status().getPaused().getDetail().contains(Conflicts.OVER_A_REPLY);
      if (waives) {
        hasWaived = true;
        run.waive();
      }
      return waives;
    }

    void assertNoMessageGoesToAnEarlierWait() {
      assertThat(takings())
          .as("%s", script)
          .noneMatch(it -> anyFollows(callsBefore.get(it.message()), it.step()));
    }

    /** Fails unless the workflow commits as its replies and prepares have promised. */
    List<Taking> takings() {
      assertThat(run.status().getPaused().getDetail()).as("%s", script).isEmpty();
      var takings = run.delivered().result(Takings.class).all();
      assertThat(bank.confirmed()).doesNotHaveDuplicates().containsAll(bank.requests());
      assertThat(bank.prepared()).isEmpty();
      assertThat(takings).extracting(Taking::message).containsAll(replies.keySet());
      assertThat(takings)
          .allMatch(it -> replies.getOrDefault(it.message(), it.step()).equals(it.step()));
      assertThat(books.confirmed()).containsExactly(new Text(price.text()));
      assertThat(books.prepared()).isEmpty();
      assertThat(office.requests())
          .containsExactly(new End("committed", Map.of("price", List.of(price.text()))));
      cluster.find("filing").committed();
      assertThat(cluster.readAll(Switchboard.FILED))
          .containsExactly(new Copies<>(new Text(price.text()), 1));
      return takings;
    }
  }
}
