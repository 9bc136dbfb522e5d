package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.Polls.ASK;
import static dev.fermata.testkit.review.Timetables.NAP;
import static dev.fermata.testkit.review.Timetables.SEATS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.review.Polls.Amount;
import dev.fermata.testkit.review.Timetables.Script;
import dev.fermata.testkit.review.Timetables.Step;
import dev.fermata.testkit.review.Timetables.Trace;
import dev.fermata.testkit.review.Timetables.Verb;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs scripts of sleeps and races through swaps, retries, failovers and migrations. No timer may
 * be early or beat a prompt answer, and a last migration to equal code changes nothing.
 */
class TimetablesTest {
  private static final Duration TICK = Duration.ofSeconds(4);

  private static final int SEAT_COUNT = 30;

  private final long[] cues = new long[Timetables.CHANNELS];
  private final List<String> events = new ArrayList<>();
  private final TestCluster cluster = TestCluster.of(Timetables.class);
  private final Stub<Amount, Amount> service = cluster.stub(ASK, Amount.class);
  private int heard;
  private int lostSeats;
  private boolean hasOtherJar;

  /** A hunt can name more with -Dfrom and -Dseeds. */
  static LongStream seeds() {
    long from = Long.getLong("from", 0);
    return LongStream.range(from, from + Long.getLong("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void timersAndTheClockStayTrue(long seed) {
    var random = new Random(new Random(seed).nextLong());
    var steps = Stream.generate(() -> step(random)).limit(random.nextInt(3, 8)).toList();
    var run = start(steps);
    for (int changes = random.nextInt(2, 8); changes > 0; changes--) {
      int ticks = random.nextInt(1, 6);
      events.add(ticks + " ticks");
      for (int i = 0; i < ticks; i++) {
        pass(TICK);
      }
      change(run, random);
      pass(Duration.ZERO);
    }
    finish(run, steps);
  }

  /** The first run's sleep had won, and its firing is the oldest of all answers. */
  @ParameterizedTest
  @CsvSource({"RACE, true", "RACE, false", "LATE_RACE, true", "LATE_RACE, false", "DUEL, true"})
  void anAnswerThatHasWonInARetryWinsAgain(Verb race, boolean isRetriedAgain) {
    var steps = List.of(new Step(Verb.READ, 0), new Step(Verb.COUNT, 0), new Step(race, 1));
    var run = start(steps);
    pass(NAP);
    raiseCue(1, 1);
    pass(TICK);
    if (isRetriedAgain) {
      raiseCue(0, 1);
    }

    finish(run, steps);
  }

  @Test
  void aRetryThatAsksAnewPeeksAnew() {
    var run = start(List.of(new Step(Verb.POLL, 0)));
    raiseCue(0, 1);
    pass(NAP.multipliedBy(2));
    assertThat(run.progress(Trace.class).values()).containsExactly(-2L);

    raiseCue(0, 2);
    pass(TICK);
    cluster.put(Timetables.RESULTS, new Amount(4));
    pass(NAP);

    assertThat(run.progress(Trace.class).values()).containsExactly(4L);
  }

  private Run start(List<Step> steps) {
    Arrays.fill(cues, 1);
    for (int i = 0; i < cues.length; i++) {
      cluster.put(Timetables.cue(i), new Amount(1));
    }
    for (int i = 0; i < SEAT_COUNT; i++) {
      cluster.put(SEATS, new Amount(i));
    }
    var run = cluster.start("timetable", new Script(steps));
    pass(Duration.ZERO);
    return run;
  }

  private void finish(Run run, List<Step> steps) {
    pass(NAP.plus(TICK).multipliedBy(steps.size()));
    var shown = run.progress(Trace.class);
    migrate(run);
    pass(Duration.ZERO);
    cluster.put(Polls.STOCK, new Polls.Unit());

    var story = steps + " after " + events;
    judge(steps, shown.values(), story + " gave " + shown);
    assertThat(run.result(Trace.class)).as(story).isEqualTo(shown);
  }

  private static Step step(Random random) {
    var verbs = EnumSet.complementOf(EnumSet.of(Verb.POLL)).toArray(Verb[]::new);
    return new Step(verbs[random.nextInt(verbs.length)], random.nextInt(Timetables.CHANNELS));
  }

  /** The service answers promptly about an even cue, and never about an odd one. */
  private void pass(Duration time) {
    for (var end = cluster.now().plus(time).plusSeconds(1); cluster.now().isBefore(end); ) {
      cluster.skip(Duration.ofMillis(100));
      answer();
    }
  }

  private void answer() {
    for (; heard < service.requests().size(); heard++) {
      var call = service.next();
      if (call.request().cents() % 2 == 0) {
        call.answer(call.request());
      }
    }
  }

  private void change(Run run, Random random) {
    switch (random.nextInt(8)) {
      case 0 -> {
        events.add("failover");
        cluster.failOver();
      }
      case 1 -> migrate(run);
      case 2, 3 -> {
        events.add("seat");
        cluster.take(SEATS, new Amount(lostSeats++), 1);
      }
      default -> raiseCue(random.nextInt(cues.length), random.nextInt(1, 3));
    }
  }

  private void raiseCue(int number, int by) {
    long old = cues[number];
    cues[number] += by;
    events.add("cue " + number + " = " + cues[number]);
    cluster.put(Timetables.cue(number), new Amount(cues[number]));
    cluster.take(Timetables.cue(number), new Amount(old), 1);
  }

  private void migrate(Run run) {
    events.add("migration");
    hasOtherJar = !hasOtherJar;
    cluster.redeploy(Timetables.class, hasOtherJar ? Retries.class : Swaps.class);
    run.migrate();
  }

  private static void judge(List<Step> steps, List<Long> values, String story) {
    long earliest = Long.MIN_VALUE;
    for (int i = 0; i < steps.size(); i++) {
      long value = values.get(i);
      switch (steps.get(i).verb()) {
        case NOW -> {
          assertThat(value).as("an early time in %s", story).isGreaterThanOrEqualTo(earliest);
          earliest = value;
        }
        case SLEEP -> earliest += NAP.toMillis();
        case RACE, LATE_RACE, DUEL -> {
          assertThat(value > 0).as("the winner in %s", story).isEqualTo(value % 2 == 0);
          earliest += value < 0 ? NAP.toMillis() : 0;
        }
        case TAKE, COUNT, READ, POLL -> {}
      }
    }
  }
}
