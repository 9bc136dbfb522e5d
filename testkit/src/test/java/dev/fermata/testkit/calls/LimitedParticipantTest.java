package dev.fermata.testkit.calls;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.service.ServiceLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Votes that wait for a locked row must not keep out the confirm that frees it. */
class LimitedParticipantTest {
  private static final long LOCK_TIMEOUT_MILLIS = 2_000;

  private final Bank bank = new Bank();
  private final ScriptedCluster cluster = bank.cluster;
  private final List<Long> lockedMillis = new ArrayList<>();
  private String holder = "";
  private long lockedAt;

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "8, 0", "0, 10/s"})
  void aConfirmPassesTheVotesThatWait(int limit, String rate) {
    var settings =
        new ServiceSettings(
            Map.of("bank", "http://bank"),
            Map.of("bank", limit),
            Map.of("bank", ServiceLimits.parseRate(rate)),
            Set.of());
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(Bank.JAR, settings, then));
    cluster.commitMillis = 3;
    cluster.service = this::serveOneRow;

    for (int i = 0; i < 100; i++) {
      bank.start("w" + i, "debit", "o" + i, "");
    }
    cluster.pass(ofSeconds(25));

    assertThat(lockedMillis).hasSizeGreaterThan(5).allMatch(it -> it < LOCK_TIMEOUT_MILLIS / 2);
    if (limit > 0) {
      assertThat(cluster.maxInFlight).isEqualTo(limit);
    }
  }

  private CallTransport.Result serveOneRow(CallTransport.Post post) {
    boolean isVote = post.operation().equals("authorize");
    if (isVote && !holder.isEmpty()) {
      cluster.latencyMillis = LOCK_TIMEOUT_MILLIS;
      return ScriptedCluster.status(503);
    } else if (isVote) {
      holder = post.workflow();
      lockedAt = cluster.scheduler.millis();
    } else if (holder.equals(post.workflow())) {
      holder = "";
      lockedMillis.add(cluster.scheduler.millis() - lockedAt);
    }
    cluster.latencyMillis = 200;
    return ScriptedCluster.status(200);
  }
}
