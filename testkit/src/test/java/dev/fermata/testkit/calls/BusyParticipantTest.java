package dev.fermata.testkit.calls;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.schema.HttpHeader;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Many workflows want one row of a participant, and each waits for the ending of the one before.
 */
class BusyParticipantTest {
  private static final CallTransport.Result BUSY =
      new CallTransport.Responded(
          503,
          ByteString.EMPTY,
          List.of(HttpHeader.newBuilder().setName("fermata-busy").setValue("true").build()));

  private final Bank bank = new Bank();
  private final ScriptedCluster cluster = bank.cluster;
  private final Set<String> confirmed = new HashSet<>();
  private String holder = "";

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8})
  void aCrowdThatNeedsManyTimeoutsCommits(int limit) {
    setLimit(limit);
    cluster.latencyMillis = 200;
    cluster.service = this::serveOneRow;
    var crowd = start("debit", 400);
    cluster.pass(ofSeconds(50));
    cluster.failOver();
    cluster.pass(ofMinutes(15));

    assertThat(confirmed).containsExactlyInAnyOrderElementsOf(crowd);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aCrowdWhoseServiceDiesIsPaused(int limit) {
    setLimit(limit);
    cluster.latencyMillis = 1_000;
    cluster.service = _ -> BUSY;
    var crowd = start("debit", 400);
    cluster.pass(ofMinutes(2));
    assertThat(crowd).noneMatch(id -> cluster.status(id).hasPaused());

    bank.respond(Bank.UNSENT);
    cluster.pass(ofSeconds(95));

    assertThat(crowd).extracting(this::pauseOf).containsOnly("no-vote");
  }

  /** However long the shard had no leader, its service has not been asked in that time. */
  @Test
  void aNewLeaderGivesAVoteItsWholeTimeout() {
    bank.respond(Bank.UNSENT);
    var one = start("debit", 1);
    cluster.pass(ofSeconds(29));
    cluster.failOver();
    cluster.pass(ofSeconds(29));
    assertThat(one).extracting(this::pauseOf).containsOnly("");

    cluster.pass(ofSeconds(2));
    assertThat(one).extracting(this::pauseOf).containsOnly("no-vote");
  }

  @Test
  void aProgramsOwnTimeoutAlsoCoversTheWaitInLine() {
    cluster.service = _ -> BUSY;
    var one = start("hurry", 1);
    cluster.pass(ofSeconds(31));

    assertThat(one).extracting(this::pauseOf).containsOnly("no-vote");
  }

  /** The second voter is slow, the leader changes, and the confirm's first attempt fails. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 8})
  void anEndingPassesTheCallsThatWaitForItsRow(int limit) {
    cluster.<Integer>done(then -> cluster.lane().admin().reshard(4, then));
    setLimit(limit);
    cluster.pass(ofSeconds(20));
    var tried = new HashSet<String>();
    cluster.service =
        post -> {
          cluster.latencyMillis =
              Map.of("refund", 50_000, "post", 5_000).getOrDefault(post.operation(), 1);
          boolean fails = tried.add(post.operation()) && post.operation().equals("capture");
          return fails ? ScriptedCluster.status(500) : serveOneRow(post);
        };
    var sale = start("debitAndPost", 1);
    cluster.pass(ofSeconds(2));
    cluster.failOver();
    start("payBack", 1_400);
    cluster.pass(ofSeconds(10));

    assertThat(confirmed).containsExactlyElementsOf(sale);
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "1, 404", "2, 404"})
  void anEndingThatHasFailedKeepsItsPlace(int limit, int status) {
    setLimit(limit);
    cluster.pass(ofSeconds(20));
    long mendedAt = cluster.scheduler.millis() + 3_000;
    cluster.service =
        post -> {
          cluster.latencyMillis = post.operation().equals("refund") ? 50_000 : 1;
          boolean fails =
              post.operation().equals("capture") && cluster.scheduler.millis() < mendedAt;
          return fails ? ScriptedCluster.status(status) : serveOneRow(post);
        };
    var sale = start("debit", 1);
    cluster.pass(ofSeconds(1));
    start("payBack", 20);

    cluster.pass(ofSeconds(20));

    assertThat(confirmed).containsExactlyElementsOf(sale);
    assertThat(cluster.maxInFlight).isEqualTo(limit);
  }

  @Test
  void aYesThatIsLostInACrowdIsAskedForAgainAtOnce() {
    cluster.latencyMillis = 200;
    var lost = new HashSet<String>();
    cluster.service =
        post -> {
          var result = serveOneRow(post);
          boolean isLost =
              confirmed.size() == 200 && holder.equals(post.workflow()) && lost.add(holder);
          return isLost ? new CallTransport.Broken("lost") : result;
        };
    var crowd = start("debit", 600);
    cluster.pass(ofMinutes(15));

    assertThat(lost).hasSize(1);
    assertThat(confirmed).containsExactlyInAnyOrderElementsOf(crowd);
  }

  private CallTransport.Result serveOneRow(CallTransport.Post post) {
    if (post.operation().equals("authorize")) {
      holder = holder.isEmpty() ? post.workflow() : holder;
      return holder.equals(post.workflow()) ? ScriptedCluster.status(200) : BUSY;
    } else if (post.operation().equals("capture")) {
      confirmed.add(post.workflow());
    }
    holder = holder.equals(post.workflow()) ? "" : holder;
    return ScriptedCluster.status(200);
  }

  private List<String> start(String type, int count) {
    var ids = IntStream.range(0, count).mapToObj(number -> type + number).toList();
    ids.forEach(id -> bank.start(id, type, id, ""));
    return ids;
  }

  private String pauseOf(String id) {
    return cluster.status(id).getPaused().getReason();
  }

  private void setLimit(int limit) {
    var settings =
        new ServiceSettings(
            Map.of("bank", "http://bank", "ledger", "http://ledger"),
            Map.of("bank", limit),
            Map.of(),
            Set.of());
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(Bank.JAR, settings, then));
  }
}
