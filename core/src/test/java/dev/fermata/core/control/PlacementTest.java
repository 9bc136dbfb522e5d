package dev.fermata.core.control;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Deploy;
import dev.fermata.core.schema.Drain;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Moved;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Slowness;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The planner alone, with moves that finish as soon as they are ordered. */
class PlacementTest implements RebalancePlanner.SavedViews {
  private View view = View.getDefaultInstance();
  private Set<String> slow = Set.of();
  private final Map<String, Double> slowdowns = new HashMap<>();
  private int lanes;
  private int moves;
  private int maxAtOnce;

  @ParameterizedTest
  @CsvSource({
    "1, 0, 8, 1, 1",
    "2, 0, 8, 1, 1",
    "3, 0, 8, 3, 3",
    "4, 0, 64, 3, 3",
    "5, 0, 8, 5, 5",
    "9, 3, 64, 3, 5",
    "27, 3, 64, 3, 5",
    "30, 5, 64, 5, 5",
    "78, 3, 64, 3, 5",
    "100, 3, 64, 3, 5",
    "300, 3, 64, 3, 5"
  })
  void anInitialViewIsEvenAndNeedsNoMoves(
      int nodes, int zones, int shards, int replicas, int control) {
    bootstrap(nodes, zones, shards, replicas);

    assertThat(view.getGroups(0).getInitialMembersList()).hasSize(control);
    for (var shard : view.getGroupsList().subList(1, shards + 1)) {
      assertThat(shard.getInitialMembersList()).hasSize(replicas).doesNotHaveDuplicates();
      assertThat(zones(shard)).hasSize(zones == 0 ? 1 : replicas);
    }
    assertEven();
    var initial = view;
    rebalance();
    assertThat(view).isEqualTo(initial);
  }

  @Test
  void anInitialViewPutsAllOfANodesShardsOnTheSameThreeNodes() {
    bootstrap(27, 3, 64, 3);

    var shards = view.getGroupsList().stream().skip(1);
    assertThat(shards.map(shard -> Set.copyOf(shard.getReplicasList())).distinct()).hasSize(9);
  }

  @ParameterizedTest
  @CsvSource({"9, 8", "27, 26", "48, 64", "120, 64"})
  void theControlLeaderLeadsNoShardIfThatMakesNoOtherNodeTheBusiest(int nodes, int shards) {
    bootstrap(nodes, 3, shards, 3);

    var leaders = view.getGroupsList().stream().map(GroupInfo::getPreferredLeader).toList();
    assertThat(leaders).containsOnlyOnce(leaders.getFirst());
    assertEven();
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 3", "3, 3, 3", "3, 0, 12", "9, 3, 18", "27, 3, 27"})
  void shardsThatDivideEvenlyAreLedEvenly(int nodes, int zones, int shards) {
    bootstrap(nodes, zones, shards, 3);

    var leads =
        view.getGroupsList().stream()
            .skip(1)
            .collect(groupingBy(GroupInfo::getPreferredLeader, counting()));
    assertThat(leads.values()).hasSize(nodes).containsOnly((long) shards / nodes);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 3, 9",
    "6, 2, 12",
    "6, 3, 18",
    "9, 3, 27",
    "12, 3, 36",
    "75, 3, 225",
    "3, 4, 12",
    "6, 4, 24",
    "12, 4, 48",
    "12, 3, 72",
    "12, 4, 64",
    "27, 4, 64",
    "300, 2, 512"
  })
  void noLaneLeadsMoreThanItsShare(int nodes, int lanes, int shards) {
    this.lanes = lanes;
    bootstrap(nodes, 3, shards, 3);

    int share = Math.ceilDiv(shards, nodes * lanes);
    assertThat(shardsByLane().values()).allMatch(led -> led.size() <= share);
    assertThat(edit(draft -> new RebalancePlanner(draft, this).plan())).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, 12", "12, 64", "27, 64"})
  void anyTwoHotShardsEachGetALaneOfTheirOwn(int nodes, int shards) {
    lanes = 4;
    for (int other = 2; other <= shards; other++) {
      bootstrap(nodes, 3, shards, 3);
      var hot = List.of(1, other);
      edit(draft -> hot.forEach(group -> draft.setWeight(group, 6)));
      rebalance();

      assertThat(shardsByLane().values()).contains(List.of(1), List.of(other));
    }
  }

  @Test
  void weightsFollowLastingLoadButNeitherNoiseNorABurstNorAnIdleNight() {
    bootstrap(3, 0, 5, 3);
    var loads = new ShardLoads();
    report(loads, 100, 1_000, 1_100, 900, 1_600, 4_000);
    assertThat(weights()).containsExactly(1, 1, 1, 1, 4);

    report(loads, 2, 5_000, 1_100, 900, 1_600, 3_800);
    report(loads, 98, 1_000, 1_100, 900, 1_600, 3_700);
    assertThat(view.getVersion()).as("changes of the view").isEqualTo(2);

    report(loads, 100, 1_000, 1_100, 3_300, 1_000, 1_000);
    assertThat(weights()).containsExactly(1, 1, 3, 1, 1);

    report(new ShardLoads(), 100, 400, 1, 0, 2, 1);
    assertThat(weights()).containsExactly(1, 1, 3, 1, 1);
  }

  @Test
  void withNodesToSpareEachZoneLeadsItsShare() {
    bootstrap(300, 3, 64, 3);

    var leaders = view.getGroupsList().stream().map(GroupInfo::getPreferredLeader).toList();
    var leadsByZone =
        view.getNodesList().stream()
            .filter(node -> leaders.contains(node.getId()))
            .collect(groupingBy(NodeInfo::getZone, counting()));
    assertThat(leadsByZone.values()).containsExactlyInAnyOrder(21L, 22L, 22L);
  }

  @Test
  void withNodesToSpareEveryFollowerIsIdleAndAHotShardCostsNoCopy() {
    lanes = 2;
    bootstrap(300, 3, 63, 3);
    edit(draft -> draft.setWeight(7, 8));
    rebalance();

    assertThat(moves).isZero();
    assertThat(Groups.nodesWithShards(view)).hasSize(3 * 63);
    assertThat(leaders()).doesNotHaveDuplicates();
    assertControlGroupIsCovered();
  }

  @ParameterizedTest
  @CsvSource({"78, 64", "70, 64", "120, 64", "15, 9"})
  void anyLeadHasAnIdleMachineToGoToAndStaysThere(int nodes, int shards) {
    lanes = 2;
    bootstrap(nodes, 3, shards, 3);
    var initial = view;
    for (var leader : leaders()) {
      view = initial;
      var unjudged = Views.node(view, leader).orElseThrow();
      setAside(leader);
      slow = Set.of();
      rebalance();
      var after = leaders();
      assertThat(after).doesNotContain(leader).doesNotHaveDuplicates();

      edit(draft -> draft.editNodes(node -> node.getId().equals(leader) ? unjudged : node));
      rebalance();
      assertThat(leaders()).isEqualTo(after);
    }
    assertThat(moves).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 1.9, false", "1, 2.1, true", "3, 1.3, false", "3, 1.4, true"})
  void aLeadLeavesASlowerMachineOnlyIfThatIsWorthAHandover(
      int weight, double slowdown, boolean leaves) {
    bootstrap(300, 3, 64, 3);
    edit(draft -> draft.setWeight(40, weight));
    var leader = leaders().get(40);
    slowdowns.put(leader, slowdown);
    rebalance();

    assertThat(leaders().contains(leader)).isEqualTo(!leaves);
    assertThat(moves).isZero();
  }

  @Test
  void aBusyShardTakesTheQuickMachineOfAUsualOne() {
    bootstrap(78, 3, 64, 3);
    var before = leaders();
    var quick = before.get(30);
    int busy =
        Views.groupsOn(view, quick).stream()
            .filter(it -> it > 0 && it != 30)
            .findFirst()
            .orElseThrow();
    slowdowns.put(quick, 0.8);
    rebalance();
    assertThat(leaders()).isEqualTo(before);

    edit(draft -> draft.setWeight(busy, 40));
    rebalance();
    assertThat(leaders()).doesNotHaveDuplicates().element(busy).isEqualTo(quick);
    assertThat(moves).isZero();
  }

  private List<String> leaders() {
    return view.getGroupsList().stream().map(GroupInfo::getPreferredLeader).toList();
  }

  @ParameterizedTest
  @CsvSource({"300, 3, 64", "40, 0, 9", "12, 3, 3"})
  void aNodeThatStaysSlowIsReplacedByAnEmptyOne(int nodes, int zones, int shards) {
    bootstrap(nodes, zones, shards, 3);
    var leader = view.getGroups(1).getPreferredLeader();
    long held = shardsOn(leader);
    setAside(leader);
    rebalance();

    assertThat(shardsOn(leader)).isZero();
    assertThat(moves).isLessThanOrEqualTo((int) held + 1); // The control group may follow.
    assertThat(view.getGroupsList().stream().skip(1).map(GroupInfo::getPreferredLeader))
        .doesNotHaveDuplicates();
    assertOneShardOnEachNode();
  }

  @ParameterizedTest
  @CsvSource({"3, 9", "6, 12", "100, 64"})
  void itKeepsItsReplicasIfNoNodeIsEmpty(int nodes, int shards) {
    bootstrap(nodes, 3, shards, 3);
    setAside(view.getGroups(1).getPreferredLeader());
    rebalance();

    assertThat(moves).isZero();
  }

  private void setAside(String id) {
    slow = Set.of(id);
    var verdict = Slowness.getDefaultInstance();
    UnaryOperator<NodeInfo> judge =
        node -> node.getId().equals(id) ? node.toBuilder().setSlow(verdict).build() : node;
    edit(draft -> draft.editNodes(judge));
  }

  private long shardsOn(String node) {
    return view.getGroupsList().stream()
        .skip(1)
        .filter(group -> group.getReplicasList().contains(node))
        .count();
  }

  @Test
  void manyNewNodesGetOneReplicaEach() {
    bootstrap(3, 3, 9, 3);
    edit(draft -> IntStream.range(3, 30).forEach(i -> draft.enter("n" + i, node(i, 3), true)));
    rebalance();

    assertEven();
    assertThat(Groups.nodesWithShards(view)).hasSize(27);
  }

  @Test
  void replicasSpreadOverIdleMachinesOnlyOnceAnUpgradeIsOver() {
    bootstrap(3, 3, 3, 3);
    edit(draft -> IntStream.range(3, 12).forEach(i -> draft.enter("n" + i, node(i, 3), true)));
    UnaryOperator<NodeInfo> upgrade = node -> node.toBuilder().setMaxFormat(Formats.NEWEST).build();
    edit(draft -> draft.editNodes(it -> it.getId().equals("n3") ? upgrade.apply(it) : it));
    rebalance();
    assertThat(Groups.nodesWithShards(view)).hasSize(3);

    edit(draft -> draft.editNodes(upgrade));
    rebalance();
    assertOneShardOnEachNode();
  }

  @Test
  void aFifthNodeGetsItsShareOfFourShards() {
    bootstrap(4, 1, 4, 3);
    edit(draft -> draft.enter("n4", node(4, 1), true));
    rebalance();

    assertThat(Groups.nodesWithShards(view)).hasSize(5);
  }

  @Test
  void aLostZoneIsRebuiltInTheOthersAndFilledAgainWhenItReturns() {
    bootstrap(300, 3, 64, 3);
    var zone = view.getNodesList().stream().filter(node -> node.getZone().equals("z0")).toList();

    zone.forEach(node -> lose(node.getId()));
    rebalance();
    assertThat(view.getGroupsList()).allSatisfy(g -> assertThat(zones(g)).containsOnly("z1", "z2"));
    assertThat(maxAtOnce).isLessThanOrEqualTo(34);

    edit(draft -> zone.forEach(node -> draft.enter(node.getId(), null, true)));
    rebalance();
    assertThat(view.getGroupsList()).allSatisfy(group -> assertThat(zones(group)).hasSize(3));
    assertEven();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 3", "5, 0", "5, 5"})
  void theControlGroupSurvivesWhateverEveryShardSurvives(int replicas, int zones) {
    for (int nodes : List.of(5, 6, 7, 9, 12, 40)) {
      for (int shards : List.of(1, 2, 3, 4, 8, 64)) {
        bootstrap(nodes, zones, shards, replicas);
        assertControlGroupIsCovered();
        assertThat(edit(draft -> new RebalancePlanner(draft, this).plan())).isFalse();

        edit(
            draft ->
                IntStream.range(nodes, nodes + 4)
                    .forEach(i -> draft.enter("n" + i, node(i, zones), true)));
        rebalance();
        assertControlGroupIsCovered();

        lose(view.getGroups(0).getWanted(0));
        rebalance();
        assertControlGroupIsCovered();

        var drained = view.getGroups(0).getWanted(1);
        edit(draft -> assertThat(draft.drain(drain(drained))).isNull());
        rebalance();
        assertControlGroupIsCovered();
        assertThat(Views.groupsOn(view, drained)).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 3", "5, 0", "5, 5"})
  void itAlsoDoesWhileShardsAreCopied(int replicas, int zones) {
    for (int nodes : List.of(5, 6, 7, 9, 12, 40)) {
      for (int shards : List.of(1, 2, 3, 4, 8, 64)) {
        bootstrap(nodes, zones, shards, replicas);
        edit(
            draft ->
                IntStream.range(nodes, nodes + 4)
                    .forEach(i -> draft.enter("n" + i, node(i, zones), true)));
        rebalanceWithSlowShards();

        for (int voter = 0; voter < 3; voter++) {
          var drained = view.getGroups(0).getWanted(voter);
          edit(draft -> assertThat(draft.drain(drain(drained))).isNull());
          rebalanceWithSlowShards();
          assertThat(Views.groupsOn(view, drained)).isEmpty();
        }
      }
    }
  }

  /** The control group moves at once, and must be covered until the next shard arrives. */
  private void rebalanceWithSlowShards() {
    var voters = new ArrayList<List<String>>();
    view.getGroupsList().forEach(group -> voters.add(group.getReplicasList()));
    while (true) {
      edit(draft -> new RebalancePlanner(draft, this).plan());
      var moving =
          IntStream.range(0, voters.size()).filter(g -> view.getGroups(g).getMoving()).findFirst();
      if (!view.getGroups(0).getMoving()) {
        assertIsCovered(voters.getFirst(), voters.subList(1, voters.size()));
      }
      if (moving.isEmpty()) {
        return;
      }
      int group = moving.getAsInt();
      edit(draft -> draft.finishMove(moved(group)));
      voters.set(group, view.getGroups(group).getReplicasList());
      assertThat(view.getVersion()).as("the planner comes to rest").isLessThan(2_000);
    }
  }

  private void assertControlGroupIsCovered() {
    assertIsCovered(
        view.getGroups(0).getReplicasList(),
        view.getGroupsList().stream().skip(1).map(GroupInfo::getReplicasList).toList());
  }

  private static void assertIsCovered(List<String> control, List<? extends List<String>> shards) {
    for (int bits = 0; bits < 1 << control.size(); bits++) {
      int chosen = bits;
      var lost = control.stream().filter(it -> (chosen >> control.indexOf(it) & 1) == 1).toList();
      if (2 * lost.size() > control.size()) {
        assertThat(shards)
            .as("some shard loses its majority with %s of %s", lost, control)
            .anyMatch(shard -> 2 * shard.stream().filter(lost::contains).count() > shard.size());
      }
    }
  }

  @Test
  void aLostNodeIsNoReasonForAControlGroupOfFive() {
    bootstrap(4, 0, 8, 3);
    edit(draft -> draft.enter("n4", node(4, 0), true));
    edit(draft -> new RebalancePlanner(draft, this).plan());
    assertThat(view.getGroups(0).getWantedList()).hasSize(5);

    lose("n1");
    edit(draft -> new RebalancePlanner(draft, this).plan());
    assertThat(view.getGroups(0).getWantedList()).hasSize(3).doesNotContain("n1");
  }

  @Test
  void movesWithoutALeaderHoldUpNoOtherRebuild() {
    bootstrap(9, 0, 64, 3);
    lose("n1");
    edit(draft -> new RebalancePlanner(draft, this).plan());
    var stuck = movingGroups();
    assertThat(stuck).hasSize(RebalancePlanner.MOVES_AT_ONCE);

    edit(draft -> new RebalancePlanner(draft, this, stuck::contains, _ -> false, _ -> 1).plan());
    assertThat(movingGroups()).hasSize(2 * RebalancePlanner.MOVES_AT_ONCE);
  }

  private List<Integer> movingGroups() {
    return IntStream.range(0, view.getGroupsCount())
        .filter(g -> view.getGroups(g).getMoving())
        .boxed()
        .toList();
  }

  @Test
  void newNodesGetTheirShareWithFewMovesToSpare() {
    bootstrap(3, 0, 64, 3);
    edit(draft -> IntStream.range(3, 9).forEach(i -> draft.enter("n" + i, node(i, 0), true)));
    rebalance();

    assertEven();
    assertThat(view.getGroups(0).getWantedList()).hasSize(5);
    assertThat(maxAtOnce).isLessThanOrEqualTo(RebalancePlanner.MOVES_AT_ONCE);
    assertThat(moves).as("two thirds of 192 replicas have to move").isBetween(128, 135);
  }

  @Test
  void nothingMovesWithoutASpareOrWithoutAMajority() {
    bootstrap(3, 0, 8, 3);
    lose("n0");
    rebalance();
    assertThat(moves).isZero();

    lose("n1");
    edit(draft -> draft.enter("n3", node(3, 0), true));
    rebalance();
    assertThat(moves).isZero();
  }

  @Test
  void theOnlyReplicaOfAShardIsNeverGivenUp() {
    bootstrap(4, 0, 8, 1);
    var before = Views.groupsOn(view, "n3");
    lose("n3");
    rebalance();
    assertThat(Views.groupsOn(view, "n3")).isEqualTo(before).isNotEmpty();
  }

  @Test
  void aNodeIsNotPickedBeforeItHasSavedTheGroupsLastChange() {
    bootstrap(4, 0, 8, 3);
    lose("n0");
    assertThat(edit(draft -> new RebalancePlanner(draft, (_, _) -> false).plan())).isFalse();
    assertThat(edit(draft -> new RebalancePlanner(draft, (_, _) -> true).plan())).isTrue();
  }

  @Test
  void drainingEmptiesANodeButNeverLeavesTooFew() {
    bootstrap(5, 0, 16, 3);
    for (var node : List.of("n0", "n1")) {
      edit(draft -> assertThat(draft.drain(drain(node))).isNull());
      rebalance();
      assertThat(Views.groupsOn(view, node)).isEmpty();
    }
    assertThat(view.getGroups(0).getWantedList()).containsOnly("n2", "n3", "n4");
    edit(draft -> assertThat(draft.drain(drain("n2"))).contains("Add a node first"));
  }

  @Test
  void aLateRepeatOfADeployDoesNotUndoALaterOne() {
    bootstrap(1, 0, 1, 1);
    var first = Deploy.newBuilder().putServices("credit", "http://a").setAfter(1).build();
    edit(draft -> assertThat(draft.deploy(first)).isNull());
    edit(draft -> assertThat(draft.deploy(first)).isNull());
    var second = Deploy.newBuilder().putServices("credit", "http://b").setAfter(2).build();
    edit(draft -> assertThat(draft.deploy(second)).isNull());

    edit(draft -> assertThat(draft.deploy(first)).contains("overtook"));
    assertThat(view.getServicesMap()).containsEntry("credit", "http://b");
  }

  @Override
  public boolean hasSaved(String node, long version) {
    return version <= view.getVersion();
  }

  private void bootstrap(int nodes, int zones, int shards, int replicas) {
    var initialNodes = IntStream.range(0, nodes).mapToObj(i -> node(i, zones)).toList();
    view = InitialView.of("c", initialNodes, shards, replicas);
  }

  private NodeInfo node(int index, int zones) {
    var zone = zones == 0 ? "" : "z" + index % zones;
    return NodeInfo.newBuilder()
        .setId("n" + index)
        .setZone(zone)
        .setStorage(true)
        .setLanes(lanes)
        .build();
  }

  private static Drain drain(String node) {
    return Drain.newBuilder().setNode(node).setDraining(true).build();
  }

  private void lose(String node) {
    edit(draft -> draft.markLost(node));
  }

  private boolean edit(Consumer<ViewBuilder> edit) {
    var draft = new ViewBuilder(view);
    edit.accept(draft);
    boolean changed = draft.isChanged();
    view = changed ? draft.build() : view;
    return changed;
  }

  private void rebalance() {
    while (edit(
        draft ->
            new RebalancePlanner(draft, this, _ -> false, slow::contains, this::slowdown).plan())) {
      var done = movingGroups().stream().map(this::moved).toList();
      moves += done.size();
      maxAtOnce = Math.max(maxAtOnce, done.size());
      edit(draft -> done.forEach(draft::finishMove));
      assertThat(view.getVersion()).as("the planner comes to rest").isLessThan(1_000);
    }
  }

  private double slowdown(String node) {
    return slowdowns.getOrDefault(node, 1.0);
  }

  private Moved moved(int group) {
    return Moved.newBuilder().setGroup(group).setSince(view.getGroups(group).getSince()).build();
  }

  private List<String> zones(GroupInfo group) {
    return group.getReplicasList().stream()
        .map(node -> Views.node(view, node).orElseThrow().getZone())
        .distinct()
        .toList();
  }

  private void report(ShardLoads loads, int rounds, int... ratesByShard) {
    var rates = new HashMap<Integer, Integer>();
    IntStream.range(0, ratesByShard.length).forEach(i -> rates.put(i + 1, ratesByShard[i]));
    for (int round = 0; round < rounds; round++) {
      if (loads.observe(rates)) {
        edit(loads::enterInto);
      }
    }
  }

  private List<Integer> weights() {
    return view.getGroupsList().stream().skip(1).map(g -> Math.max(1, g.getWeight())).toList();
  }

  private Map<String, List<Integer>> shardsByLane() {
    return IntStream.range(1, view.getGroupsCount())
        .boxed()
        .collect(groupingBy(g -> view.getGroups(g).getPreferredLeader() + "/" + g % lanes));
  }

  private void assertEven() {
    var replicas = perNode((group, node) -> group.getReplicasList().contains(node));
    var leads = perNode((group, node) -> group.getPreferredLeader().equals(node));
    if (view.getNodesCount() <= (view.getGroupsCount() - 1) * view.getReplicasPerShard()) {
      assertThat(replicas.getMax() - replicas.getMin()).as("replicas").isLessThanOrEqualTo(1);
    } else {
      assertOneShardOnEachNode();
    }
    long nodesInUse =
        view.getGroupsList().stream()
            .flatMap(it -> it.getReplicasList().stream())
            .distinct()
            .count();
    assertThat((long) leads.getMax())
        .as("leads")
        .isEqualTo(Math.ceilDiv(leads.getSum(), nodesInUse));
  }

  private void assertOneShardOnEachNode() {
    assertThat(Groups.nodesWithShards(view))
        .hasSize((view.getGroupsCount() - 1) * view.getReplicasPerShard());
  }

  private IntSummaryStatistics perNode(BiPredicate<GroupInfo, String> has) {
    return view.getNodesList().stream()
        .map(NodeInfo::getId)
        .mapToInt(id -> (int) view.getGroupsList().stream().filter(g -> has.test(g, id)).count())
        .summaryStatistics();
  }
}
