package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Channels;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.Fit;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import dev.fermata.core.workflow.matching.Want;
import dev.fermata.core.workflow.matching.Withheld;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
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

  @Test
  @KnownBug(number = 210, failsWith = "what a count first asks of its shard")
  void aCountDoesNotFetchEveryTuple() {
    var channels = new OwnChannels("w", false);
    var count = new Want(1, Want.Verb.COUNT, Patterns.any(Limits.channel("jobs", "")), true, 0);
    assertThatThrownBy(() -> channels.match(List.of(count), Fit.ANY, Withheld.NOTHING))
        .isInstanceOf(PageWanted.class);

    assertThat(channels.pageCache().wanted())
        .as("what a count first asks of its shard")
        .matches(find -> find.getCountOnly() || find.getCopies() > 0);
  }
}
