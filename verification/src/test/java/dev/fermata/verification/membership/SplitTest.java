package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Status;
import dev.fermata.core.view.Views;
import dev.fermata.memory.MemoryNode;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards are split under steady transactions, while nodes die. */
class SplitTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final long MAX_WAIT_MILLIS = 1_000;

  private Fleet fleet;
  private String tuple = "{}";
  private int firstLarge;
  private int transactions;
  private int commits;
  private long longestWaitMillis;
  private boolean writing = true;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noTransactionWaitsOverASecondWhenANodeIsKilled(int seed) {
    begin(Fleet.founded(seed, 3, 2, 3), 10);
    reshard(6);
    fleet.scheduler.runFor(fleet.random.nextInt(1_000));
    var victim = NODES.get(seed % NODES.size());
    fleet.kill(victim);
    fleet.scheduler.runFor(3_000);
    fleet.start(victim);
    finish(6);
    assertThat(longestWaitMillis).isLessThanOrEqualTo(MAX_WAIT_MILLIS);
  }

  @Test
  void aHeartbeatThatIsLateRefusesNoShard() {
    begin(Fleet.founded(1, 3, 2, 3), 50);
    var leader = fleet.view().getGroups(Groups.CONTROL).getPreferredLeader();
    var late = NODES.stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();
    fleet.dropped =
        (_, packet) ->
            packet.getRequest().getControl().getHeartbeat().getNode().getId().equals(late);
    fleet.scheduler.runFor(1_500);
    fleet.scheduler.after(100, () -> fleet.dropped = (_, _) -> false);
    reshard(4);
    finish(4);
  }

  @Test
  void aNodeThatIsDrainedMeanwhileIsNotNeededOnceItCountsNoReplicas() {
    begin(Fleet.founded(1, 3, 2, 1), 50);
    reshard(12);
    assertThat(fleet.drain("n3")).isInstanceOf(Outcome.Done.class);
    fleet.awaitThat("n3 is empty", () -> drainProgress("n3").equals(new Outcome.Done<>(0)));
    fleet.kill("n3");
    finish(12);
    assertThat(drainProgress("n2")).isInstanceOf(Outcome.Refused.class);
  }

  private Outcome<Integer> drainProgress(String node) {
    return fleet.await(then -> fleet.admin("client").drainProgress(node, then));
  }

  /** The store is written to many times in each round trip of the copy. */
  @Test
  void aShardThatIsNeverIdleIsSplit() {
    begin(Fleet.founded(1, 3, 1, 3), 2);
    NODES.forEach(node -> fleet.extraDelayMillis.put(node, 15L));
    reshard(2);
    fleet.scheduler.runFor(10_000);
    assertThat(Groups.shardCount(fleet.view())).isEqualTo(2);
    finish(2);
    assertThat(longestWaitMillis).isLessThanOrEqualTo(MAX_WAIT_MILLIS);
  }

  @Test
  void aShardThatIsWrittenFasterThanItIsCopiedIsSplit() {
    begin(Fleet.founded(1, 3, 1, 3), 50);
    firstLarge = transactions;
    tuple = "{'text':'%s'}".formatted("x".repeat(20_000));
    NODES.forEach(node -> fleet.extraDelayMillis.put(node, 60L));
    reshard(2);
    fleet.scheduler.runFor(40_000);
    assertThat(Groups.shardCount(fleet.view())).isEqualTo(2);
    finish(2);
  }

  /** Its open commits and its last writes take longer than the first pause allows. */
  @ParameterizedTest
  @ValueSource(longs = {40, 100})
  void aBusyShardBetweenFarNodesIsSplit(long delayMillis) {
    begin(Fleet.founded(1, 3, 2, 3), 50);
    NODES.forEach(node -> fleet.extraDelayMillis.put(node, delayMillis));
    reshard(3);
    fleet.scheduler.runFor(60_000);
    assertThat(Groups.shardCount(fleet.view())).isEqualTo(3);
    NODES.forEach(fleet.extraDelayMillis::remove);
    finish(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aNewShardWhoseReplicasAllMissedItsFoundingNeedsNoOperator(int replicas) {
    begin(Fleet.founded(1, 12, 1, replicas), 100);
    var idle = idleNodes();
    fleet.cutOff.addAll(idle);
    reshard(2);
    assertThat(newGroup().getInitialMembersList()).isSubsetOf(idle);
    idle.forEach(fleet::kill);
    idle.forEach(fleet::start);
    fleet.cutOff.clear();
    finish(2);
  }

  /** One initial member is lost for good, and the others restart, before any has heard the news. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aNewShardBeginsElsewhereIfAnInitialMemberIsLost(int replicas) {
    begin(Fleet.founded(1, 16, 1, replicas), 100);
    var idle = idleNodes();
    fleet.cutOff.addAll(idle);
    reshard(2);
    var chosen = newGroup().getInitialMembersList();
    assertThat(chosen).isSubsetOf(idle);
    chosen.forEach(fleet::kill);
    chosen.stream().skip(1).forEach(fleet::start);
    fleet.cutOff.clear();
    finish(2);
    assertThat(newGroup().getReplicasList()).doesNotContain(chosen.getFirst());
  }

  /** There is no spare node, and those that die have not heard of the resharding. */
  @ParameterizedTest
  @CsvSource({"3, 1", "5, 1", "5, 2"})
  void aMinorityThatDiesBeforeItCreatesItsReplicasStopsNoSplit(int replicas, int deaths) {
    begin(Fleet.founded(1, replicas, 1, replicas), 100);
    var dead = followers(deaths);
    fleet.cutOff.addAll(dead);
    reshard(3);
    dead.forEach(fleet::kill);
    fleet.cutOff.clear();
    splitWithoutAndTakeBack(dead, 3);
  }

  /** They die before the new shard's first leader has heard from them. */
  @ParameterizedTest
  @CsvSource({"3, 1", "5, 1", "5, 2"})
  void norDoesOneThatDiesJustAfterwards(int replicas, int deaths) {
    begin(Fleet.founded(1, replicas, 1, replicas), 100);
    var dead = followers(deaths);
    var reported = new TreeSet<String>();
    fleet.observer =
        packet -> {
          var node = packet.getRequest().getControl().getCreated().getNode();
          if (dead.contains(node) && reported.add(node)) {
            fleet.scheduler.after(1, () -> fleet.kill(node));
          }
        };
    reshard(2);
    fleet.awaitThat("they have died", () -> reported.size() == deaths);
    splitWithoutAndTakeBack(dead, 2);
  }

  /** The others' first blank replicas are void, so they must create new ones. */
  @Test
  void norDoesOneThatDiesWhileTheOthersRestart() {
    begin(Fleet.founded(1, 5, 1, 5), 100);
    var nodes = followers(3);
    fleet.cutOff.add(nodes.getFirst());
    reshard(2);
    nodes.forEach(fleet::kill);
    nodes.stream().skip(1).forEach(fleet::start);
    fleet.cutOff.clear();
    splitWithoutAndTakeBack(nodes.subList(0, 1), 2);
  }

  /** A group of three gets keys only once it has left the dead voter out, as the others have. */
  @Test
  void aShardThatBeganWithoutANodeSurvivesAPowerCutOfAnother() {
    begin(Fleet.withTokenStore(3, 1), 100);
    var nodes = followers(2);
    fleet.cutOff.add(nodes.getFirst());
    reshard(2);
    fleet.kill(nodes.getFirst());
    fleet.awaitThat("the shard serves", () -> Groups.shardCount(fleet.view()) == 2);
    fleet.scheduler.runFor(5_000);
    fleet.kill(nodes.getLast());
    fleet.machines.get(nodes.getLast()).disk.cutPower();
    fleet.start(nodes.getLast());
    fleet.scheduler.runFor(2_000);
    finish(2);
  }

  /** The node hears that the group runs while its blank replica is still on the way to its disk. */
  @Test
  void aNodeThatWasThoughtLostOpensItsReplicaOnlyOnceThatIsCreated() {
    begin(Fleet.founded(1, 5, 1, 5), 100);
    var slow = followers(1).getFirst();
    fleet.machines.get(slow).disk.setSyncMillis(40_000);
    reshard(2);
    fleet.scheduler.runFor(500);
    fleet.cutOff.add(slow);
    fleet.awaitThat("the shard serves", () -> Groups.shardCount(fleet.view()) == 2);
    fleet.machines.get(slow).disk.setSyncMillis(1);
    fleet.cutOff.clear();
    fleet.awaitRest();
    followers(3).stream().skip(1).forEach(fleet::kill);
    finish(2);
  }

  private List<String> followers(int count) {
    var leaders = fleet.view().getGroupsList().stream().map(GroupInfo::getPreferredLeader).toList();
    return fleet.view().getGroups(Groups.CONTROL).getWantedList().stream()
        .sorted(Comparator.comparing(leaders::contains))
        .limit(count)
        .toList();
  }

  /** Once they are back, the new shards must survive the loss of as many others. */
  private void splitWithoutAndTakeBack(List<String> dead, int shards) {
    fleet.awaitThat("all shards serve", () -> Groups.shardCount(fleet.view()) == shards);
    dead.forEach(fleet::start);
    fleet.awaitRest();
    var others = newGroup().getWantedList().stream().filter(node -> !dead.contains(node));
    others.limit(dead.size()).forEach(fleet::kill);
    fleet.scheduler.runFor(2_000);
    finish(shards);
  }

  /** Two restart as soon as the group may run, before they know that. The third is lost. */
  @Test
  void aReplicaThatWasCreatedIsProvenAfterARestart() {
    begin(Fleet.founded(1, 12, 1, 3), 100);
    var chosen = cutOffOnceCreated(3);
    fleet.awaitThat("all are reported", () -> !Views.isBeingCreated(newGroup()));
    chosen.forEach(fleet::kill);
    chosen.stream().skip(1).forEach(fleet::start);
    fleet.cutOff.clear();
    finish(2);
  }

  /** The operator trusts two rebooted disks before their nodes know that the new shard may run. */
  @Test
  void trustInADiskCoversAReplicaThatDoesNotRunYet() {
    begin(Fleet.founded(1, 12, 1, 3), 100);
    var chosen = cutOffOnceCreated(3);
    fleet.awaitThat("all are reported", () -> !Views.isBeingCreated(newGroup()));
    chosen.forEach(fleet::kill);
    for (var node : chosen.subList(1, 3)) {
      fleet.machines.get(node).disk.cutPower();
      fleet.start(node);
      fleet.scheduler.runFor(500);
      fleet.admin(node).trustDisk(_ -> {});
    }
    fleet.scheduler.runFor(500);
    fleet.cutOff.clear();
    finish(2);
  }

  /** Begins a resharding, and cuts off each initial member once it has reported its replica. */
  private List<String> cutOffOnceCreated(int count) {
    var reported = new LinkedHashSet<String>();
    fleet.observer =
        packet -> {
          var node = packet.getRequest().getControl().getCreated().getNode();
          if (!node.isEmpty() && reported.add(node)) {
            fleet.scheduler.after(1, () -> fleet.cutOff.add(node));
          }
        };
    fleet.admin("client").reshard(2, _ -> {});
    fleet.awaitThat("they have created their replicas", () -> reported.size() == count);
    return List.copyOf(reported);
  }

  private List<String> idleNodes() {
    return fleet.machines.keySet().stream()
        .filter(node -> node.startsWith("n") && Views.groupsOn(fleet.view(), node).isEmpty())
        .toList();
  }

  private GroupInfo newGroup() {
    return fleet.view().getGroups(Groups.ofShard(1));
  }

  private void begin(Fleet founded, long gapMillis) {
    fleet = founded;
    var client = MemoryNode.info("client").toBuilder().setStorage(false).setWorker(false);
    fleet.add(client.build(), Fleet.peers("n1"));
    fleet.awaitThat("it has joined", () -> fleet.node("client").view().getVersion() > 0);
    keepWriting(gapMillis);
    fleet.awaitThat("some have committed", () -> commits > 20);
  }

  private void reshard(int shards) {
    Outcome<Integer> outcome = fleet.await(then -> fleet.admin("client").reshard(shards, then));
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
  }

  private void finish(int shards) {
    fleet.awaitThat("all shards serve", () -> Groups.shardCount(fleet.view()) == shards);
    writing = false;
    fleet.awaitThat("all have committed", () -> commits == transactions);
  }

  private void keepWriting(long gapMillis) {
    if (writing) {
      transact(transactions++, fleet.scheduler.millis());
      fleet.scheduler.after(gapMillis, () -> keepWriting(gapMillis));
    }
  }

  private void transact(int number, long beganAt) {
    var puts =
        "{'put':[{'channel':'c','key':'a%d','tuple':{}},{'channel':'c','key':'b%<d','tuple':{}}]}";
    var text = puts.formatted(number).replace("{}", number < firstLarge ? "{}" : tuple);
    var body = ByteString.copyFromUtf8(text.replace('\'', '"'));
    var service = fleet.node("client").lane(0).clientService();
    service.transact("t" + number, body, outcome -> onOutcome(number, beganAt, outcome));
  }

  private void onOutcome(int number, long beganAt, Outcome<Status> outcome) {
    if (outcome instanceof Outcome.Done<Status>(var status)) {
      assertThat(status.getEnding().getCommitted()).isTrue();
      commits++;
      longestWaitMillis = Math.max(longestWaitMillis, fleet.scheduler.millis() - beganAt);
    } else {
      fleet.scheduler.after(50, () -> transact(number, beganAt));
    }
  }
}
