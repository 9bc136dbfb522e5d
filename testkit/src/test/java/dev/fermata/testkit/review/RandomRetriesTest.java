package dev.fermata.testkit.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.review.Errands.Dated;
import dev.fermata.testkit.review.Errands.Got;
import dev.fermata.testkit.review.Errands.Script;
import dev.fermata.testkit.review.Errands.Step;
import dev.fermata.testkit.review.Errands.Trace;
import dev.fermata.testkit.review.Errands.Verb;
import dev.fermata.testkit.review.Errands.Words;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random scripts while their records are rewritten and replies come. Whatever has come since a
 * call may be its reply. So no commit may have a tuple from before that call which is newer than
 * such a reply, unless an operator has waived that.
 */
@ParameterizedClass
@EnumSource(Workers.class)
class RandomRetriesTest {
  private static final int MAX_MOMENTS = 60;
  private static final Duration MOMENT = Duration.ofMillis(1_300);
  private static final List<Verb> SAYINGS = List.of(Verb.MAIL, Verb.ASK, Verb.ASK_ABOUT_THE_LAST);
  private static final List<Verb> UNBOUND = List.of(Verb.PEEK, Verb.PIN, Verb.GLANCE);

  private static final AtomicInteger RUNS = new AtomicInteger();
  private static final AtomicInteger COMMITS_AFTER_A_REWIND = new AtomicInteger();

  private final TestCluster cluster;
  private final Map<Integer, Long> firstSaidAt = new HashMap<>();
  private final long[] records = new long[Errands.CHANNELS];
  private final List<String> events = new ArrayList<>();
  private long now = 1;
  private long waivedAt;

  RandomRetriesTest(Workers workers) {
    cluster = workers.cluster(Errands.class);
  }

  /** A hunt can name more with -Dfrom and -Dseeds. */
  static LongStream seeds() {
    long from = Long.getLong("from", 0);
    return LongStream.range(from, from + Long.getLong("seeds", 50));
  }

  /** A build that paused every rewound run would pass the oracle. */
  @AfterAll
  static void manyRunsNeedNoOperator() {
    assertThat(COMMITS_AFTER_A_REWIND).hasValueGreaterThanOrEqualTo(RUNS.get() / 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noReplyCountsForDataThatCameAfterIt(long seed) {
    var random = new Random(new Random(seed).nextLong());
    var script = script(random);
    RUNS.incrementAndGet();
    for (var operation : List.of(Errands.MAIL, Errands.ASK)) {
      cluster.stub(operation, Words.class).answer(this::hear);
    }
    for (int i = 0; i < Errands.CHANNELS; i++) {
      cluster.put(Errands.record(i), new Dated(0));
    }

    var run = cluster.start("errand", script);
    boolean waives = random.nextBoolean();
    int changes = random.nextInt(2, 7);
    for (int moment = 0; moment < MAX_MOMENTS && !run.status().hasEnding(); moment++) {
      cluster.skip(MOMENT);
      if (run.status().hasPaused() && !waives) {
        return;
      } else if (run.status().hasPaused()) {
        waivedAt = note("waive");
        run.waive();
      } else {
        for (; changes > 0 && run.isRunning() && random.nextInt(5) < 2; changes--) {
          act(run, random);
        }
      }
    }

    if (run.status().hasEnding()) {
      judge(script, run.result(Trace.class).got());
      COMMITS_AFTER_A_REWIND.addAndGet(waivedAt == 0 && run.status().getRewinds() > 0 ? 1 : 0);
    }
  }

  private static Script script(Random random) {
    var steps = new ArrayList<>(List.of(new Step(Verb.READ, 0)));
    if (random.nextInt(4) > 0) {
      steps.add(new Step(SAYINGS.get(random.nextInt(SAYINGS.size())), 0));
    }
    for (int length = random.nextInt(5, 13); steps.size() < length; ) {
      var verbs =
          switch (random.nextInt(5)) {
            case 0 -> SAYINGS;
            case 1 -> List.of(Verb.CHECK, Verb.CHECK, Verb.SLEEP);
            default -> List.of(Verb.values());
          };
      steps.add(
          new Step(verbs.get(random.nextInt(verbs.size())), random.nextInt(Errands.CHANNELS)));
    }
    return new Script(steps);
  }

  private Words hear(Words words) {
    firstSaidAt.putIfAbsent(words.step(), note("heard " + words));
    return words;
  }

  private void act(Run run, Random random) {
    int channel = random.nextInt(Errands.CHANNELS);
    switch (random.nextInt(6)) {
      case 0 -> run.send(Errands.MESSAGES, "m" + now, new Dated(note("message")));
      case 1, 2 -> cluster.put(Errands.inbox(channel), new Dated(note("inbox " + channel % 2)));
      default -> {
        // After a waiver, only a change of the first record is judged.
        channel = waivedAt > 0 || random.nextInt(3) == 0 ? 0 : channel;
        long old = records[channel];
        records[channel] = note("record " + channel);
        cluster.put(Errands.record(channel), new Dated(records[channel]));
        cluster.take(Errands.record(channel), new Dated(old), 1);
      }
    }
  }

  private long note(String event) {
    events.add(++now + " " + event);
    return now;
  }

  private void judge(Script script, List<Got> trace) {
    long newestData = 0;
    for (int i = 0; i < trace.size(); i++) {
      var got = trace.get(i);
      if (got.at() >= 0) {
        boolean binds = !UNBOUND.contains(script.steps().get(got.step()).verb());
        // A waiver covers all that its retry finds. That reads the first record at once.
        boolean isWaived = waivedAt > 0 && (got.step() > 0 || got.at() < waivedAt);
        newestData = binds && !isWaived ? Math.max(newestData, got.at()) : newestData;
        continue;
      }
      long askedAt = firstSaidAt.getOrDefault(got.step(), Long.MAX_VALUE);
      for (var later : trace.subList(i + 1, trace.size())) {
        // To find its own data again is no reply.
        boolean isData = trace.subList(0, i).stream().anyMatch(it -> it.at() == later.at());
        assertThat(!isData && askedAt < later.at() && later.at() < newestData)
            .as("%s counts for newer data, in %s of %s after %s", later, trace, script, events)
            .isFalse();
      }
    }
  }
}
