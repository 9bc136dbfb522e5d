package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KnownCountBugsTest {
  record Junk(String size) {}

  @Test
  @KnownBug(number = 164, failsWith = "jobs at the commit")
  void aCountIsFalseOnceATupleIsReplacedByAMalformedOne() {
    var cluster = TestCluster.of(Backlog.class);
    cluster.put(Backlog.JOBS, new Backlog.Job(1));
    var run = cluster.start("count", new Backlog.Job(0));
    cluster.skip(Duration.ofSeconds(5));
    cluster.take(Backlog.JOBS, new Backlog.Job(1), 1);
    cluster.put(Channels.named("jobs", Junk.class).at(""), new Junk("large"));

    assertThat(run.result(Long.class)).as("jobs at the commit").isZero();
  }
}
