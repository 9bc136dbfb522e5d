package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With fewer shards than nodes, followers run workflows too. */
class CallsInCleanStopsTest {
  private static final ByteString NOTHING = ByteString.copyFromUtf8("{}");
  private static final long SLOWEST_MILLIS = 45_000;

  private final List<String> started = new ArrayList<>();
  private final List<String> wired = new ArrayList<>();
  private Fleet fleet;
  private long leastMillis = 1;
  private long mostMillis = SLOWEST_MILLIS;

  @ParameterizedTest
  @CsvSource({"1, 1, 2", "2, 3, 1", "3, 3, 3", "4, 5, 2"})
  void aRollingRestartLosesNoOnceCallHoweverSlow(long seed, int nodes, int shards) {
    found(seed, nodes, shards);

    for (var node : List.copyOf(fleet.machines.keySet())) {
      startSome(node);
      beginToStop(node);
      awaitExit(node);
      fleet.start(node);
      fleet.awaitRest();
    }

    assertEachWasWiredOnceAndCommitted();
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 1", "2, 3, 3", "3, 5, 4"})
  void norDoesAStopOfAllNodes(long seed, int nodes, int shards) {
    found(seed, nodes, shards);
    startSome("n1");

    fleet.machines.keySet().forEach(this::beginToStop);
    fleet.machines.keySet().forEach(this::awaitExit);
    fleet.machines.keySet().forEach(fleet::start);
    fleet.awaitRest();

    assertEachWasWiredOnceAndCommitted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newWorkflowsDoNotWaitForANodeThatStopsSlowly(boolean leads) {
    found(1, 3, 1);
    // The control group's leader runs no workflows here, so it would stop at once.
    var other = fleet.view().getGroups(0).getPreferredLeader();
    var leader = fleet.view().getGroups(1).getPreferredLeader();
    var stopping =
        fleet.machines.keySet().stream()
            .filter(it -> !it.equals(other) && it.equals(leader) == leads)
            .findFirst()
            .orElseThrow();
    leastMillis = SLOWEST_MILLIS - 1;
    startSome(other);
    beginToStop(stopping);
    leastMillis = 1;
    mostMillis = 2;

    var later = startSome(other);
    fleet.scheduler.runFor(5_000);

    assertThat(fleet.machines.get(stopping).running).isTrue();
    assertThat(later).allMatch(id -> status(id).getEnding().getCommitted());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 4"})
  void aNodeCanBeSwitchedOffOnceItsDrainIsDone(long seed, int shards) {
    found(seed, 4, shards);
    var node = fleet.view().getGroups(1).getPreferredLeader();
    leastMillis = SLOWEST_MILLIS / 2;
    startSome(node);

    fleet.awaitThat("it is empty", () -> fleet.drain(node).equals(new Outcome.Done<>(0)));
    var admin = fleet.admin(node.equals("n1") ? "n2" : "n1");
    assertThat(admin.mayHaveCallsOut(node)).isTrue();
    assertThat(fleet.scheduler.runUntil(() -> !admin.mayHaveCallsOut(node), 2 * SLOWEST_MILLIS))
        .isTrue();
    fleet.kill(node);
    fleet.start(node);

    assertEachWasWiredOnceAndCommitted();
  }

  @Test
  void aNodeSendsCallsAgainOnceItsDrainIsUndone() {
    found(1, 4, 4);
    fleet.drain("n4");
    fleet.awaitThat("it is done", () -> !fleet.admin("n1").mayHaveCallsOut("n4"));

    fleet.<Outcome<Integer>>await(then -> fleet.admin("n1").drain("n4", false, then));
    fleet.awaitRest();
    startSome("n4");

    assertThat(fleet.admin("n1").mayHaveCallsOut("n4")).isTrue();
    assertEachWasWiredOnceAndCommitted();
  }

  @Test
  void aStopDoesNotWaitForCallsThatNobodyWants() {
    found(1, 3, 3);
    fleet.services = _ -> (post, _) -> wired.add(post.workflow());
    startSome("n2");
    beginToStop("n1");
    fleet.scheduler.runFor(SLOWEST_MILLIS);
    assertThat(fleet.machines.get("n1").running).isTrue();

    started.forEach(id -> fleet.node("n2").lane(0).clientService().cancel(id, _ -> {}));

    awaitExit("n1");
  }

  private void found(long seed, int nodes, int shards) {
    fleet = Fleet.founded(seed, nodes, shards, Math.min(nodes, 3));
    fleet.services =
        loop ->
            (post, then) -> {
              wired.add(post.workflow());
              long millis = fleet.random.nextLong(leastMillis, mostMillis);
              loop.after(millis, () -> then.accept(new CallTransport.Responded(200, NOTHING)));
            };
    var jar = Program.pack(List.of(Wiring.class));
    Outcome<Admin.Deployed> deployed =
        fleet.await(then -> fleet.admin("n1").deploy(jar, Map.of("bank", "http://bank"), then));
    assertThat(deployed).isInstanceOf(Outcome.Done.class);
  }

  private List<String> startSome(String node) {
    var ids =
        IntStream.range(0, 24).mapToObj(_ -> Long.toHexString(fleet.random.nextLong())).toList();
    ids.forEach(
        id -> fleet.node(node).lane(0).clientService().start(id, "wire", NOTHING, "", _ -> {}));
    started.addAll(ids);
    assertThat(fleet.scheduler.runUntil(() -> wired.containsAll(ids), 3_000)).isTrue();
    return ids;
  }

  /** Takes the steps of a node that gets SIGTERM. */
  private void beginToStop(String id) {
    var lanes = List.of(fleet.node(id).lane(0), fleet.node(id).lane(1));
    var exit = second(() -> fleet.kill(id));
    var stopReplicas = second(() -> lanes.forEach(lane -> lane.stopReplicas(exit)));
    lanes
        .getFirst()
        .admin()
        .handOverLeads(() -> lanes.forEach(lane -> lane.finishCalls(stopReplicas)));
  }

  private Runnable second(Runnable next) {
    int[] calls = {0};
    return () -> {
      if (++calls[0] == 2) {
        fleet.scheduler.after(0, next);
      }
    };
  }

  private void awaitExit(String id) {
    assertThat(fleet.scheduler.runUntil(() -> !fleet.machines.get(id).running, 2 * SLOWEST_MILLIS))
        .isTrue();
  }

  private Status status(String id) {
    Outcome<Status> outcome =
        fleet.await(then -> fleet.node("n1").lane(0).clientService().status(id, 0, then));
    return ((Outcome.Done<Status>) outcome).value();
  }

  private void assertEachWasWiredOnceAndCommitted() {
    fleet.scheduler.runFor(SLOWEST_MILLIS);
    assertThat(wired).containsExactlyInAnyOrderElementsOf(started);
    assertThat(started).map(this::status).allMatch(it -> it.getEnding().getCommitted());
  }
}
