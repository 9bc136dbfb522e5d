package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.ScriptedCluster.status;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.AfterCommit;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No after-commit call is dropped silently. This cluster purges finished workflows within 20 s. */
class AfterCommitTest {
  private static final Map<String, String> SHIPPER = Map.of("shipper", "http://shipper");

  /** More than this on the command line measures a longer outage. */
  private static final int BACKLOG = Integer.getInteger("backlog", 5_000);

  private final ScriptedCluster cluster = new ScriptedCluster(2);

  @Test
  void isRetriedUnderOneKeyThroughFailoversUntilItGetsA2xx() {
    cluster.deploy(SHIPPER).service = _ -> status(503);
    cluster.start("o", "order", 0);
    for (int minute = 0; minute < 3; minute++) {
      cluster.pass(ofMinutes(1));
      cluster.failOver();
    }
    assertThat(cluster.status("o").getAfterCommit()).isEqualTo(afterCommit(1, 0));
    assertThat(cluster.undelivered())
        .extracting(CallReport::getLastError)
        .containsExactly("status 503: {}");

    cluster.service = _ -> status(204);
    cluster.pass(ofSeconds(11));
    assertThat(cluster.status("o").hasAfterCommit()).isFalse();
    assertThat(cluster.arrivals.stream().map(it -> it.sent()).distinct()).hasSize(1);
    assertPurgedSoon("o");
  }

  @Test
  void waitsAtNoCostUntilItsServiceHasAnAddress() {
    cluster.deploy(Map.of()).start("o", "order", 0);
    cluster.pass(ofMinutes(2));
    assertThat(cluster.undelivered())
        .extracting(CallReport::getLastError)
        .containsExactly("the service has no address");

    cluster.deploy(SHIPPER).pass(ofSeconds(1));
    assertThat(cluster.arrivals).hasSize(1);
    assertThat(cluster.undelivered()).isEmpty();
  }

  @Test
  void isKeptAsFailedUntilItIsResentOrDiscarded() {
    cluster.deploy(SHIPPER).service = _ -> status(400);
    cluster.start("resent", "order", 0);
    cluster.start("discarded", "order", 0);
    cluster.pass(ofMinutes(2));
    cluster.failOver();
    assertThat(cluster.arrivals).hasSize(2);
    assertThat(cluster.status("resent").getAfterCommit()).isEqualTo(afterCommit(0, 1));

    cluster.service = _ -> status(200);
    assertThat(resolve("resent", false).getAfterCommit()).isEqualTo(afterCommit(1, 0));
    assertThat(resolve("discarded", true).hasAfterCommit()).isFalse();
    cluster.pass(ofSeconds(1));
    assertThat(cluster.arrivals.getLast().sent()).isEqualTo(cluster.arrivals.getFirst().sent());
    assertThat(cluster.arrivals).hasSize(3);
    assertPurgedSoon("resent");
    assertPurgedSoon("discarded");
  }

  @Test
  void theRepeatOfAResendOrOfADiscardIsConfirmedAndDoesNothing() {
    cluster.deploy(SHIPPER).service = _ -> status(400);
    cluster.start("o", "order", 0);
    cluster.pass(ofMinutes(2));

    for (boolean discard : new boolean[] {false, true}) {
      Stamp stamp = cluster.done(then -> cluster.lane().admin().newStamp(then));
      var resolve = ResolveCalls.newBuilder().setWorkflow("o").setDiscard(discard).build();
      for (int tries = 0; tries < 2; tries++) {
        cluster.<Status>done(
            then ->
                cluster
                    .lane()
                    .clientService()
                    .intervene(Intervention.resolve(resolve).stamped(stamp), then));
        cluster.pass(ofSeconds(5));
        cluster.failOver();
      }
    }
    assertThat(cluster.arrivals).hasSize(2);
  }

  @Test
  void aPendingCallIsNeitherResentNorDiscardedAsAFailedOne() {
    cluster.deploy(SHIPPER).service = _ -> status(503);
    cluster.start("o", "order", 0);
    cluster.pass(ofSeconds(1));

    for (boolean discard : new boolean[] {false, true}) {
      var resolve =
          ResolveCalls.newBuilder()
              .setWorkflow("o")
              .setDiscard(discard)
              .setOnlyFailed(discard)
              .build();
      assertThat(
              cluster.<Status>ask(
                  then -> cluster.lane().clientService().resolveCalls(resolve, then)))
          .isInstanceOf(Outcome.Refused.class);
    }
    assertThat(cluster.status("o").getAfterCommit()).isEqualTo(afterCommit(1, 0));
  }

  @Test
  void aDiscardThatFoundNoCallDoesNotMeetLaterOnes() {
    cluster.deploy(SHIPPER).service = _ -> status(400);
    Stamp stamp = cluster.done(then -> cluster.lane().admin().newStamp(then));
    var discard = ResolveCalls.newBuilder().setWorkflow("o").setDiscard(true).build();
    var client = cluster.lane().clientService();
    cluster.start("o", "orderLater", 0);
    for (int tries = 0; tries < 2; tries++) {
      assertThat(
              cluster.<Status>ask(
                  then -> client.intervene(Intervention.resolve(discard).stamped(stamp), then)))
          .isInstanceOf(Outcome.Refused.class);
      cluster.pass(ofMinutes(2));
    }
    assertThat(cluster.status("o").getAfterCommit()).isEqualTo(afterCommit(0, 1));
  }

  @Test
  void aFailureThatIsPostedAfterA202IsKeptToo() {
    cluster.deploy(SHIPPER).service = _ -> status(202);
    cluster.start("o", "order", 0);
    cluster.pass(ofSeconds(2));
    assertThat(cluster.status("o").hasAfterCommit()).isFalse();

    var token = cluster.arrivals.getFirst().post().replyToken();
    cluster.<Receipt>done(
        then -> cluster.lane().clientService().reply(token, 503, ByteString.EMPTY, then));
    cluster.pass(ofMinutes(2));
    assertThat(cluster.status("o").getAfterCommit()).isEqualTo(afterCommit(0, 1));
    assertThat(cluster.arrivals).hasSize(1);

    resolve("o", false);
    assertPurgedSoon("o");
    assertThat(cluster.arrivals).hasSize(2);
  }

  /** A 202 would count as the delivery of the resent call, and a refusal as its failure. */
  @ParameterizedTest
  @ValueSource(ints = {202, 400})
  void aLateCopyOfAResponseDoesNotCountAfterAResend(int firstStatus) {
    var reports = new ArrayList<Input>();
    cluster.onProposal(
        proposal -> {
          if (proposal instanceof Command command && command.getHome().hasInput()) {
            reports.add(command.getHome().getInput());
          }
        });
    cluster.deploy(SHIPPER).service = _ -> status(firstStatus);
    cluster.start("o", "order", 0);
    cluster.pass(ofSeconds(1));
    var token = cluster.arrivals.getFirst().post().replyToken();
    cluster.<Receipt>done(
        then -> cluster.lane().clientService().reply(token, 400, ByteString.EMPTY, then));
    cluster.service = _ -> status(503);
    resolve("o", false);
    cluster.pass(ofSeconds(1));

    var lateCopy = HomeRequest.newBuilder().setInput(reports.getFirst());
    cluster.lane().router().askHome("o", lateCopy, _ -> {});
    cluster.pass(ofSeconds(1));
    assertThat(cluster.status("o").getAfterCommit()).isEqualTo(afterCommit(1, 0));
  }

  @Test
  void anOutageCostsTheSameHoweverManyCallsWait() {
    cluster.deploy(SHIPPER);
    double calm = commandsForEachOf(200, "calm");
    cluster.service = _ -> status(503);
    commandsForEachOf(200, "early");
    cluster.pass(ofSeconds(10));
    commandsForEachOf(500, "middle");
    long readsWithFew = readsAfterAFailover();
    cluster.pass(ofSeconds(10));
    double troubled = commandsForEachOf(BACKLOG, "late");
    cluster.pass(ofMinutes(1));

    long commands = cluster.commands;
    int attempts = cluster.arrivals.size();
    cluster.pass(ofMinutes(1));
    commands = cluster.commands - commands;
    attempts = cluster.arrivals.size() - attempts;
    long reads = readsAfterAFailover();
    System.out.printf(
        "With %d waiting: %.2f commands an order (%.2f when calm); %d commands and %d attempts a minute; %d reads after a failover%n",
        BACKLOG, troubled, calm, commands, attempts, reads);
    assertThat(troubled).isLessThanOrEqualTo(calm);
    assertThat(attempts).as("2 probes a second from each of 2 shards").isBetween(200, 250);
    assertThat(commands).isLessThan(600);
    assertThat(reads).isLessThan(readsWithFew * 3 / 2);

    cluster.arrivals.clear();
    cluster.service = _ -> status(200);
    cluster.pass(ofSeconds(30 + BACKLOG / 1_000));
    assertThat(cluster.undelivered()).isEmpty();
    assertThat(cluster.arrivals).hasSize(BACKLOG + 700);
  }

  private long readsAfterAFailover() {
    long before = cluster.reads;
    cluster.failOver();
    cluster.pass(ofSeconds(1));
    return cluster.reads - before;
  }

  private double commandsForEachOf(int orders, String name) {
    long before = cluster.commands;
    for (int n = 0; n < orders; n++) {
      cluster.start(name + n, "order", 0);
      cluster.scheduler.runFor(1);
    }
    cluster.scheduler.runFor(50);
    return (cluster.commands - before) / (double) orders;
  }

  private Status resolve(String id, boolean discard) {
    var resolve = ResolveCalls.newBuilder().setWorkflow(id).setDiscard(discard).build();
    return cluster.done(then -> cluster.lane().clientService().resolveCalls(resolve, then));
  }

  private void assertPurgedSoon(String id) {
    cluster.pass(ofSeconds(25));
    assertThat(cluster.<Status>ask(then -> cluster.lane().clientService().status(id, 0, then)))
        .isInstanceOf(Outcome.Refused.class);
  }

  private static AfterCommit afterCommit(int pending, int failed) {
    return AfterCommit.newBuilder().setPending(pending).setFailed(failed).build();
  }
}
