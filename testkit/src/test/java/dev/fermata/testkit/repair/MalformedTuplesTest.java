package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Consumer.JOBS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.repair.Consumer.Job;
import dev.fermata.testkit.repair.Consumer.None;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedTuplesTest {
  record Junk(Object size) {}

  private static final Channel<Junk> SAME_QUEUE = Channels.named("jobs", Junk.class).at("q");

  private final TestCluster cluster = TestCluster.resumingAtEveryWait(Consumer.class);

  @Test
  void consumersWaitPastThemForTuplesThatFit() {
    cluster.put(SAME_QUEUE, new Junk("large"), 3);
    var first = cluster.start("consume", new None());
    var second = cluster.start("consume", new None());
    cluster.skip(Duration.ofSeconds(5));
    cluster.put(SAME_QUEUE, new Junk(-1));
    cluster.skip(Duration.ofSeconds(5));
    assertThat(first.isRunning()).isTrue();

    cluster.put(JOBS, new Job(7), 2);
    assertThat(first.result(Job.class)).isEqualTo(new Job(7));
    assertThat(second.result(Job.class)).isEqualTo(new Job(7));
    var malformed = first.status().getMalformed();
    assertThat(malformed.getCount()).isGreaterThanOrEqualTo(2);
    assertThat(malformed.getChannel()).isEqualTo("jobs");
    assertThat(malformed.getProblem()).isEqualTo("Job is refused: a size is never negative");
  }

  @Test
  void noKindOfMatchCountsThem() {
    cluster.put(SAME_QUEUE, new Junk("large"), 3);
    cluster.put(JOBS, new Job(7));

    assertThat(cluster.start("survey", new None()).result(String.class)).isEqualTo("1 1 false");
  }

  @Test
  void aCountFindsThemBehindManyPagesOfOthers() {
    cluster.put(JOBS, new Job(0), 100);
    cluster.start("fill", new Job(2_000)).committed();
    cluster.skip(Duration.ofSeconds(5)); // Until it is settled, later puts could become older.
    cluster.put(SAME_QUEUE, new Junk("large"), 3);
    cluster.put(SAME_QUEUE, new Junk(-1));

    assertThat(cluster.start("count", new None()).result(Long.class)).isEqualTo(2_100);
  }

  @Test
  void aCountIsNoLongerTrueOnceATupleIsReplacedByACopyOfOne() {
    cluster.put(SAME_QUEUE, new Junk("large"));
    cluster.put(JOBS, new Job(7));
    var run = cluster.start("countAndWait", new None());
    cluster.skip(Duration.ofSeconds(5));
    cluster.take(JOBS, new Job(7), 1);
    cluster.put(SAME_QUEUE, new Junk("large"));

    assertThat(run.result(Long.class)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 2_000})
  void aCountIsFalseOnceATupleIsReplacedByAMalformedOne(int jobs) {
    cluster.start("fill", new Job(jobs)).committed();
    var run = cluster.start("countAndWait", new None());
    cluster.skip(Duration.ofSeconds(5));
    cluster.take(JOBS, new Job(1), 1);
    cluster.put(SAME_QUEUE, new Junk("large"));

    assertThat(run.result(Long.class)).as("jobs at the commit").isEqualTo(jobs - 1);
  }

  @Test
  void aCountAtASnapshotLeavesOutThoseThatWereThereThen() {
    cluster.start("fill", new Job(12_000)).committed();
    cluster.put(SAME_QUEUE, new Junk("gone"), 3);
    cluster.put(SAME_QUEUE, new Junk("fewer"), 50);
    cluster.put(SAME_QUEUE, new Junk("stays"), 700);
    var run = cluster.start("countAnHourAgo", new None());
    cluster.skip(Duration.ofSeconds(5));
    cluster.take(SAME_QUEUE, new Junk("gone"), 3);
    cluster.take(SAME_QUEUE, new Junk("fewer"), 10);
    cluster.put(SAME_QUEUE, new Junk("new"), 100);
    cluster.start("fill", new Job(13_000)).committed();

    assertThat(run.result(Long.class)).isEqualTo(12_000);
  }

  @Test
  void anAbsenceIsNoLongerTrueOnceOneIsReplacedByATupleThatFits() {
    cluster.put(SAME_QUEUE, new Junk("large"));
    var run = cluster.start("isIdle", new None());
    cluster.skip(Duration.ofSeconds(5));
    cluster.take(SAME_QUEUE, new Junk("large"), 1);
    cluster.put(JOBS, new Job(7));

    assertThat(run.result(Boolean.class)).isFalse();
  }
}
