package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.Permit;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClaimSender.Claim;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.worker.calls.LeasedCall;
import dev.fermata.core.worker.calls.ReplyToken;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that claim the calls of a service which has no address. */
class PullTest {
  private static final ByteString JAR = Program.pack(List.of(Pulled.class));
  private static final Map<String, String> PULLED = Map.of("pdf", "pull");
  private static final ByteString UNKNOWN_CALL = ByteString.copyFrom(new byte[16]);
  private static final long LEASE_MILLIS = 20_000;

  private Fleet fleet = Fleet.founded(1, 3, 4, 3);
  private int claims;

  @BeforeEach
  void deployAsPulled() {
    deploy(ServiceSettings.of(PULLED));
  }

  @Test
  void anIdleWorkerGetsACallAtOnceAndItsAnswerReachesTheProgram() {
    var got = new ArrayList<Outcome<List<LeasedCall>>>();
    clients().claims().send(new Claim("pdf", "idle", 10, 30_000, 1_000), () -> false, got::add);
    fleet.scheduler.runFor(15_000);
    start("w", "keyed");

    assertThat(fleet.scheduler.runUntil(() -> !got.isEmpty(), 10)).isTrue();
    var call = Region.valueOf(got.getFirst()).getFirst();
    assertThat(call.intent().getRequest()).isEqualTo(text("w"));
    answer(call, "done");
    assertThat(resultOf("w")).isEqualTo(text("done"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n3"})
  void aRepeatGetsTheSameCallsAndALeaseOutlastsTheLossOfANode(String victim) {
    startMany(12);
    long claimedAt = fleet.scheduler.millis();
    var first = claim("same", 100, 0);
    var others = claimAll();
    fleet.kill(victim);

    assertThat(first.size() + others.size()).isEqualTo(12);
    assertThat(claim("same", 100, 0)).isEqualTo(first).isNotEmpty();
    assertThat(claim("later", 100, 60_000)).isNotEmpty();
    assertThat(fleet.scheduler.millis() - claimedAt).isGreaterThanOrEqualTo(LEASE_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void noCallIsOfferedWhileAnswersWaitForItsLane(boolean ofSleepers, boolean inOneFlow) {
    start("w", "keyed");
    fleet.scheduler.runFor(1_000);
    var held = new ArrayList<Permit>();
    for (var node : List.of("n1", "n2", "n3")) {
      for (int lane = 0; lane < fleet.node(node).loops().size(); lane++) {
        var scheduler = fleet.node(node).lane(lane).scheduler();
        var tenant =
            ofSleepers
                ? scheduler.sleepers(Namespace.DEFAULT)
                : scheduler.tenant(Namespace.DEFAULT, Party.CLIENTS);
        for (int flow = 0; flow < 20_000; flow++) {
          tenant.submit(Priority.ANSWER, inOneFlow ? Flows.SLEEPERS : flow, 0, held::add);
        }
      }
    }

    assertThat(claim("early", 10, 300)).isEmpty();

    while (!held.isEmpty()) {
      var done = List.copyOf(held);
      held.clear();
      done.forEach(Permit::release);
      fleet.scheduler.runFor(1);
    }
    assertThat(claim("late", 10, 1_000)).hasSize(1);
  }

  @Test
  void aKeyedCallWhoseLeaseRunsOutIsOfferedAgainAndTheFirstAnswerStands() {
    start("w", "keyed");
    var stalled = next();
    var again = next();

    assertThat(List.of(again.key(), again.token())).containsExactly(stalled.key(), stalled.token());
    assertThat(again.lease()).isNotEqualTo(stalled.lease());
    assertThat(heartbeat(stalled)).isInstanceOf(Outcome.Refused.class);
    assertThat(answer(stalled, "first")).isEqualTo(Receipt.RECORDED);
    assertThat(heartbeat(again)).isInstanceOf(Outcome.Refused.class);
    answer(again, "second", _ -> {});
    assertThat(resultOf("w")).isEqualTo(text("first"));
  }

  @ParameterizedTest
  @CsvSource({"'{\"text\":\"x\"}', Done", "'{\"text\":[]}', Refused"})
  void answersToOneWorkflowThatComeTogetherEachGetTheirOwnOutcome(String second, String outcome) {
    start("w", "both");
    var calls = claimAll();
    var outcomes = new String[3];
    var replies = clients().manyReplies();
    var bodies = List.of(text("x"), ByteString.copyFromUtf8(second), text("y"));
    for (int i = 0; i < 3; i++) {
      int index = i;
      var token = i < 2 ? calls.get(i).token() : new ReplyToken("w", UNKNOWN_CALL).text();
      replies.add(token, 0, bodies.get(i), it -> outcomes[index] = it.getClass().getSimpleName());
    }
    replies.send();
    fleet.scheduler.runFor(1_000);

    assertThat(outcomes).containsExactly("Done", outcome, "Refused");
    answer(calls.getLast(), "x", _ -> {});
    assertThat(resultOf("w")).isEqualTo(text("xx"));
  }

  @Test
  void aOnceCallWhoseLeaseRunsOutIsLost() {
    start("w", "once");
    next();

    assertThat(claim("later", 1, 60_000)).isEmpty();
    assertThat(resultOf("w")).isEqualTo(text("LOST 0"));
  }

  @Test
  void heartbeatsKeepALeaseUntilTheWorkflowIsCancelled() {
    start("w", "once");
    var call = next();
    for (int i = 0; i < 5; i++) {
      assertThat(claim("rival-" + i, 1, LEASE_MILLIS / 2)).isEmpty();
      assertThat(heartbeat(call)).isInstanceOf(Outcome.Done.class);
    }
    this.<Status>done(then -> clients().cancel("w", then));

    assertThat(heartbeat(call)).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void aFailureUnderALeaseIsRetriedByTheCallsPolicy() {
    start("w", "keyed");
    respond(next(), 503, "7");
    long failedAt = fleet.scheduler.millis();
    var again = next();

    assertThat(fleet.scheduler.millis() - failedAt).isBetween(6_900L, LEASE_MILLIS / 2);
    respond(again, 422, "");
    assertThat(resultOf("w")).isEqualTo(text("REFUSED 422"));
  }

  @Test
  void anAcceptedCallNeedsNoLeaseAndItsCancellationIsPulledToo() {
    start("w", "keyed");
    var call = next();
    respond(call, 202, "");
    assertThat(claim("none", 1, 3 * LEASE_MILLIS)).isEmpty();
    this.<Status>done(then -> clients().cancel("w", then));

    var notice = next();
    assertThat(notice.intent().getOperation()).isEqualTo("drop");
    assertThat(notice.name()).isEqualTo(call.name());
    answer(notice, "dropped");
    assertThat(claim("last", 1, 3 * LEASE_MILLIS)).isEmpty();
  }

  @Test
  void aParticipantPullsItsPrepareAndThenOneConfirm() {
    start("w", "voted");
    var prepare = next();
    answer(prepare, "yes");
    var confirm = next();
    answer(confirm, "done");

    assertThat(confirm.intent().getOperation()).isEqualTo("confirm");
    assertThat(confirm.name()).isEqualTo(prepare.name());
    assertThat(claim("last", 1, 3 * LEASE_MILLIS)).isEmpty();
    assertThat(statusOf("w").hasAfterCommit()).isFalse();
  }

  @Test
  void aCallThatIsCancelledWhileItIsBeingAcceptedGetsItsNotice() {
    start("w", "keyed");
    var call = next();
    this.<Status>done(then -> clients().cancel("w", then));
    var leases = clients().leases();
    Outcome<Receipt> accepted =
        fleet.await(
            then ->
                leases.respond(call.token(), call.lease(), 202, ByteString.EMPTY, List.of(), then));

    assertThat(accepted).isInstanceOf(Outcome.Refused.class);
    assertThat(claimAll()).map(it -> it.intent().getOperation()).containsExactly("drop");
  }

  @Test
  void anAfterCommitAttemptTimesOutAlthoughItsLeaseLasts() {
    start("w", "afterCommit");
    var hanging = next();

    assertThat(claim("early", 1, 2_000)).isEmpty();
    assertThat(claim("again", 1, 3_000)).map(LeasedCall::key).containsExactly(hanging.key());
    assertThat(heartbeat(hanging)).isInstanceOf(Outcome.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "10/s"})
  void aClaimForEndingsGetsAConfirmAndNoOtherCall(String rate) {
    if (!rate.isEmpty()) {
      var rates = Map.of("pdf", ServiceLimits.parseRate(rate));
      deploy(new ServiceSettings(PULLED, Map.of(), rates, Set.of()));
    }
    start("w", "voted");
    var prepare = next();
    startMany(20);
    assertThat(claimEndings("none")).isEmpty();
    answer(prepare, "yes");

    assertThat(claimEndings("one"))
        .map(it -> it.intent().getOperation())
        .containsExactly("confirm");
    assertThat(claimAll()).hasSize(20);
  }

  @Test
  void aReadOnlyClusterRecordsWhatWorkersSayOfTheirCallsAndNoOtherPost() {
    start("answered", "once");
    var answered = next();
    start("accepted", "keyed");
    var accepted = next();
    setReadOnly(true);

    assertThat(answer(answered, "done")).isEqualTo(Receipt.RECORDED);
    respond(accepted, 202, "");
    assertThat(fleet.<Outcome<Receipt>>await(then -> answer(accepted, "late", then)))
        .isInstanceOf(Outcome.Unknown.class);
    fleet.scheduler.runFor(3 * LEASE_MILLIS);
    setReadOnly(false);
    assertThat(resultOf("answered")).isEqualTo(text("done"));
  }

  @Test
  void aWorkerThatLeftWhileItWaitedCostsNoOnceCall() {
    clients().claims().send(new Claim("pdf", "gone", 1, 30_000, 1_000), () -> true, _ -> {});
    fleet.scheduler.runFor(100);
    start("w", "once");

    answer(claim("here", 1, 300).getFirst(), "done");
    assertThat(resultOf("w")).isEqualTo(text("done"));
  }

  @Test
  void aClaimThatEndedEmptyGetsNoCallsLater() {
    assertThat(claim("ended", 1, 0)).isEmpty();
    start("w", "once");

    assertThat(claim("ended", 1, 5_000)).isEmpty();
    assertThat(next().workflow()).isEqualTo("w");
  }

  @Test
  void aClaimWaitsOnIfItsCallsEndBeforeTheyAreLeased() {
    start("first", "keyed");
    var got = new ArrayList<Outcome<List<LeasedCall>>>();
    fleet.dropped = (_, packet) -> packet.getRequest().getHome().hasReclaim();
    var away = fleet.node(otherThan(leaderOfHome("first"))).lane(0).clientService();
    away.claims().send(new Claim("pdf", "c", 1, 30_000, LEASE_MILLIS), () -> false, got::add);
    fleet.scheduler.runFor(200);
    this.<Status>done(then -> clients().cancel("first", then));
    fleet.dropped = (_, _) -> false;
    start("second", "keyed");

    fleet.awaitThat("it is answered", () -> !got.isEmpty());
    assertThat(Region.valueOf(got.getFirst())).map(LeasedCall::workflow).containsExactly("second");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void aLimitCountsLeases(int limit) {
    deploy(new ServiceSettings(PULLED, Map.of("pdf", limit), Set.of()));
    startMany(60);

    assertThat(claimAll()).hasSize(limit);
  }

  @Test
  void aRateSpacesLeasesHoweverLongCallsHaveWaited() {
    var rates = Map.of("pdf", ServiceLimits.parseRate("10/s"));
    deploy(new ServiceSettings(PULLED, Map.of(), rates, Set.of()));
    startMany(50);
    fleet.scheduler.runFor(30_000);

    var leasedAt = new ArrayList<Long>();
    while (leasedAt.size() < 50) {
      claim("c" + claims++, 100, 5_000).forEach(_ -> leasedAt.add(fleet.scheduler.millis()));
    }
    for (int i = 10; i < leasedAt.size(); i++) {
      assertThat(leasedAt.get(i) - leasedAt.get(i - 10)).isBetween(1_000L, 3_000L);
    }
  }

  @Test
  void aSlowWorkerTakesFromEveryHomeInTurn() {
    startMany(100);
    var homes = new HashSet<Integer>();
    for (int i = 0; i < 5; i++) {
      homes.add(ShardMap.of(fleet.view()).homeOf(next().workflow()));
      fleet.scheduler.runFor(1_000);
    }

    assertThat(homes).hasSize(4);
  }

  @Test
  void waitingCallsFollowTheirServiceToAnAddress() {
    fleet.services = _ -> (_, then) -> then.accept(new CallTransport.Responded(200, text("sent")));
    start("w", "once");
    deploy(ServiceSettings.of(Map.of("pdf", "http://pdf")));

    assertThat(resultOf("w")).isEqualTo(text("sent"));
    assertThat(fleet.<Outcome<List<LeasedCall>>>await(then -> send("c", 1, 0, then)))
        .isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void claimsAndLeasesOutlastASplit() {
    startMany(20);
    var first = claim("same", 100, 0);
    this.<Integer>done(then -> fleet.admin("n1").reshard(8, then));

    assertThat(claim("same", 100, 0)).isEqualTo(first);
    assertThat(claimAll()).hasSize(20 - first.size());
  }

  @Test
  void aCallWaitsForTheStandbyAndItsLeaseDoesNotRunOutMeanwhile() {
    var region = Region.archived(1, new Region.Outside(), _ -> {});
    fleet = region.fleet;
    deployAsPulled();
    start("w", "once");
    region.store.setConditions(1, 1);
    var got = new ArrayList<Outcome<List<LeasedCall>>>();
    clients().claims().send(new Claim("pdf", "c", 1, 30_000, 1_000), () -> false, got::add);
    fleet.scheduler.runFor(5_000);
    assertThat(got).isEmpty();
    region.store.setConditions(1, 0);

    assertThat(fleet.scheduler.runUntil(() -> !got.isEmpty(), 30_000)).isTrue();
    assertThat(heartbeat(Region.valueOf(got.getFirst()).getFirst()))
        .isInstanceOf(Outcome.Done.class);
  }

  @Test
  void aClaimThatIsRepeatedKeepsItsTurnOfALowRateUnderAStandby() {
    fleet = Region.archived(1, new Region.Outside(), _ -> {}).fleet;
    var rates = Map.of("pdf", ServiceLimits.parseRate("2/m"));
    deploy(new ServiceSettings(PULLED, Map.of(), rates, Set.of()));
    startMany(3);
    long endMillis = fleet.scheduler.millis() + 300_000;

    int served = 0;
    while (served < 3 && fleet.scheduler.millis() < endMillis) {
      Outcome<List<LeasedCall>> got = fleet.await(then -> send("c" + claims, 1, 1_000, then));
      if (got instanceof Outcome.Done<List<LeasedCall>>(var calls)) {
        claims++;
        served += calls.size();
        calls.forEach(call -> answer(call, "done"));
      }
    }
    assertThat(served).isEqualTo(3);
  }

  @Test
  void aRestoredClusterLeasesNoDeedUnasked() {
    var outside = new Region.Outside();
    var old = Region.backedUp(1, outside);
    fleet = old.fleet;
    deployAsPulled();
    start("leased", "keyed");
    assertThat(claim("same", 1, 5_000)).hasSize(1);
    start("waiting", "once");
    old.awaitCuts();
    fleet = Region.standby(2, outside).restored().fleet;

    assertThat(claim("same", 1, 0)).isEmpty();
    assertThat(claim("fresh", 10, 60_000)).isEmpty();
    assertThat(statusOf("leased").getPaused().getReason()).isEqualTo("restored");
    assertThat(statusOf("waiting").getPaused().getReason()).isEqualTo("restored");
  }

  /** No worker comes to the new cluster, and the lease outlasts the call's timeout. */
  @ParameterizedTest
  @CsvSource({"hurried, true", "hurried, false", "hurriedOnce, false"})
  void aRestoredDeedPausesAtOnceAndTimesOutOnlyAfterTheResume(String type, boolean leased) {
    var outside = new Region.Outside();
    var old = Region.backedUp(1, outside);
    fleet = old.fleet;
    deployAsPulled();
    start("w", type);
    if (leased) {
      next();
    }
    old.awaitCuts();
    fleet = Region.standby(2, outside).restored().fleet;
    fleet.scheduler.runFor(3_000);
    assertThat(standingOf("w").getPaused().getReason()).isEqualTo("restored");

    fleet.scheduler.runFor(60_000);
    this.<Status>done(then -> clients().resume("w", then));
    fleet.scheduler.runFor(10_000);
    answer(next(), "paid");
    assertThat(resultOf("w")).isEqualTo(text("paid"));
  }

  @ParameterizedTest
  @CsvSource({"hurried, true", "hurried, false", "hurriedOnce, false"})
  void soDoesOneThatAnEarlierReleaseHasRestored(String type, boolean leased) {
    var outside = new Region.Outside();
    var old = Region.backedUp(1, outside);
    fleet = old.fleet;
    deployAsPulled();
    start("w", type);
    if (leased) {
      next();
    }
    old.awaitCuts();
    restoreAsAnEarlierRelease(outside);
    fleet.scheduler.runFor(60_000);

    assertThat(standingOf("w").getPaused().getReason()).isEqualTo("restored");
  }

  @Test
  void aLeaseThatIsGivenAfterSuchARestoreLasts() {
    var outside = new Region.Outside();
    var old = Region.backedUp(1, outside);
    fleet = old.fleet;
    deployAsPulled();
    start("w", "afterCommit");
    old.awaitCuts();
    restoreAsAnEarlierRelease(outside);
    fleet.scheduler.runFor(10_000);
    var call = next();

    assertThat(heartbeat(call)).isInstanceOf(Outcome.Done.class);
    assertThat(claim("again", 1, 1_000)).isEmpty();
  }

  @Test
  void aRestoredClusterPausesMoreWaitingDeedsThanItReadsAtOnce() {
    var outside = new Region.Outside();
    var old = Region.backedUp(1, outside);
    fleet = old.fleet;
    deployAsPulled();
    startMany(700);
    old.awaitCuts();
    fleet = Region.standby(2, outside).restored().fleet;
    fleet.scheduler.runFor(3_000);

    for (int i = 0; i < 700; i++) {
      assertThat(standingOf("w" + i).getPaused().getReason()).isEqualTo("restored");
    }
  }

  @Test
  void aOnceCallThatWasLeasedInTheBackupIsLostAndNotGivenToARepeat() {
    var outside = new Region.Outside();
    var old = Region.backedUp(1, outside);
    fleet = old.fleet;
    deployAsPulled();
    start("w", "hurriedOnce");
    assertThat(claim("same", 1, 5_000)).hasSize(1);
    old.awaitCuts();
    fleet = Region.standby(2, outside).restored().fleet;

    assertThat(claim("same", 1, 0)).isEmpty();
    assertThat(resultOf("w")).isEqualTo(text("LOST 0"));
  }

  @Test
  void aRepeatOfAClaimGetsItsCallsFromAPromotedCluster() {
    var outside = new Region.Outside();
    var old = Region.archived(1, outside, _ -> {});
    fleet = old.fleet;
    deployAsPulled();
    start("w", "once");
    assertThat(claim("unanswered", 1, 5_000)).hasSize(1);
    fleet = Region.standby(2, outside).promoted().fleet;

    answer(claim("unanswered", 1, 0).getFirst(), "once");
    assertThat(resultOf("w")).isEqualTo(text("once"));
  }

  @Test
  void aPlannedMoveLosesNoClaimedCallHoweverLongItTakes() {
    var outside = new Region.Outside();
    var old = Region.archived(1, outside, _ -> {});
    fleet = old.fleet;
    deployAsPulled();
    start("w", "once");
    old.store.setConditions(1, 1);
    var got = new ArrayList<Outcome<List<LeasedCall>>>();
    send("held", 1, 30_000, got::add);
    fleet.scheduler.runFor(1_000);
    this.<Boolean>done(then -> old.admin().setReadOnly(true, then));
    old.store.setConditions(1, 0);
    fleet.scheduler.runFor(3 * LEASE_MILLIS);
    old.awaitCuts();
    assertThat(got).singleElement().isInstanceOf(Outcome.Unknown.class);
    fleet = Region.standby(2, outside).promoted().fleet;
    fleet.scheduler.runFor(2 * LEASE_MILLIS);

    assertThat(standingOf("w").hasEnding()).isFalse();
    answer(next(), "once");
    assertThat(resultOf("w")).isEqualTo(text("once"));
  }

  private void restoreAsAnEarlierRelease(Region.Outside outside) {
    var region = Region.standby(2, outside);
    fleet = region.fleet;
    fleet.logs = OldRestores::around;
    for (var node : List.of("n1", "n2", "n3")) {
      fleet.kill(node);
      fleet.start(node);
      fleet.awaitRest();
    }
    region.restored();
  }

  private Status standingOf(String id) {
    return done(then -> clients().status(id, 0, then));
  }

  private void deploy(ServiceSettings settings) {
    this.<Admin.Deployed>done(then -> fleet.admin("n1").deploy(JAR, settings, then));
    fleet.scheduler.runFor(2_000);
  }

  private void start(String id, String type) {
    this.<Status>done(then -> clients().start(id, type, text(id), "", then));
  }

  private void startMany(int count) {
    for (int i = 0; i < count; i++) {
      start("w" + i, "keyed");
    }
    fleet.scheduler.runFor(100);
  }

  private void send(String id, int limit, long wait, Consumer<Outcome<List<LeasedCall>>> then) {
    clients().claims().send(new Claim("pdf", id, limit, wait, LEASE_MILLIS), () -> false, then);
  }

  private List<LeasedCall> claim(String id, int limit, long waitMillis) {
    return done(then -> send(id, limit, waitMillis, then));
  }

  private List<LeasedCall> claimEndings(String id) {
    var claim = new Claim("pdf", id, 10, 5_000, 60_000, true);
    return done(then -> clients().claims().send(claim, () -> false, then));
  }

  private void setReadOnly(boolean readOnly) {
    this.<Boolean>done(then -> fleet.admin("n1").setReadOnly(readOnly, then));
    fleet.scheduler.runFor(2_000);
  }

  private LeasedCall next() {
    return claim("c" + claims++, 1, 60_000).getFirst();
  }

  /** Claims until nothing has come for two seconds. */
  private List<LeasedCall> claimAll() {
    var all = new ArrayList<LeasedCall>();
    while (all.addAll(claim("c" + claims++, 100, 2_000))) {
      assertThat(all).map(LeasedCall::token).doesNotHaveDuplicates();
    }
    return all;
  }

  private Outcome<Receipt> heartbeat(LeasedCall call) {
    return fleet.await(then -> clients().leases().heartbeat(call.token(), call.lease(), then));
  }

  private void respond(LeasedCall call, int status, String retryAfter) {
    var leases = clients().leases();
    var headers =
        List.of(HttpHeader.newBuilder().setName("retry-after").setValue(retryAfter).build());
    this.<Receipt>done(
        then ->
            leases.respond(call.token(), call.lease(), status, ByteString.EMPTY, headers, then));
  }

  private Receipt answer(LeasedCall call, String text) {
    return done(then -> answer(call, text, then));
  }

  private void answer(LeasedCall call, String text, Consumer<Outcome<Receipt>> then) {
    clients().reply(call.token(), 200, text(text), then);
  }

  private Status statusOf(String id) {
    return done(then -> clients().status(id, 10_000, then));
  }

  private ByteString resultOf(String id) {
    return statusOf(id).getEnding().getResult();
  }

  private String leaderOfHome(String workflow) {
    int group = Groups.ofShard(ShardMap.of(fleet.view()).homeOf(workflow));
    return fleet.view().getGroups(group).getPreferredLeader();
  }

  private static String otherThan(String node) {
    return node.equals("n1") ? "n2" : "n1";
  }

  private ClientService clients() {
    return fleet.node(fleet.witness()).lane(0).clientService();
  }

  private <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    return Region.valueOf(fleet.await(request));
  }

  private static ByteString text(String text) {
    return ByteString.copyFromUtf8("{\"text\":\"%s\"}".formatted(text));
  }
}
