package dev.fermata.core.control;

import static java.util.Comparator.comparingInt;

import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Plans moves of replicas: first off nodes that are lost, full or draining, and off those that stay
 * slow while others are empty, then towards distinct zones and an even load. The control group
 * follows the shards: see {@link ControlPlacement}. Each move copies a shard, so only a few run at
 * a time.
 */
final class RebalancePlanner {
  /** Tells which nodes have saved which versions of the view. */
  interface SavedViews {
    boolean hasSaved(String node, long version);
  }

  static final int MOVES_AT_ONCE = 4;
  private static final int NODES_FOR_EACH_FURTHER_MOVE = 10;

  private final ViewBuilder draft;
  private final SavedViews savedViews;
  private final ReplicaLayout layout;
  private final ControlPlacement control;
  private final List<GroupInfo> beforePlanning;
  private final int maxMoves;
  private final IntPredicate isLeaderless;
  private final Predicate<String> staysSlow;
  private final ToDoubleFunction<String> slowdown;

  RebalancePlanner(ViewBuilder draft, SavedViews savedViews) {
    this(draft, savedViews, _ -> false, _ -> false, _ -> 1);
  }

  RebalancePlanner(
      ViewBuilder draft,
      SavedViews savedViews,
      IntPredicate isLeaderless,
      Predicate<String> staysSlow,
      ToDoubleFunction<String> slowdown) {
    this.slowdown = slowdown;
    this.staysSlow = staysSlow;
    this.isLeaderless = isLeaderless;
    this.draft = draft;
    this.savedViews = savedViews;
    this.layout = new ReplicaLayout(draft);
    this.control = new ControlPlacement(draft, layout);
    this.beforePlanning = List.copyOf(draft.groups());
    this.maxMoves = MOVES_AT_ONCE + draft.nodesThatTakeReplicas() / NODES_FOR_EACH_FURTHER_MOVE;
  }

  void plan() {
    rebuildAll();
    for (int group = 0; group < draft.groups().size() && mayMove(); group++) {
      if (isFreeToMove(group)) {
        var better = group == Groups.CONTROL ? controlGroupInStep() : improved(group);
        if (better.isPresent()) {
          layout.want(group, better.get());
        }
      }
    }
    // With no shard on its way, the control group has nothing to wait for.
    if (isFreeToMove(Groups.CONTROL) && !isAnyCopying()) {
      improvedControlGroup().ifPresent(voters -> layout.want(Groups.CONTROL, voters));
    }
    LeaderBalancer.spread(draft, slowdown);
  }

  /** A pending shard is not moved, since its replicas may not run yet, or be loading their copy. */
  private boolean isFreeToMove(int group) {
    return !draft.group(group).getMoving()
        && !draft.isPending(group)
        && !isLeaderless.test(group)
        && hasMajority(draft.group(group));
  }

  /** Plans only what cannot wait: it replaces lost replicas, and reassigns leads. */
  void repair() {
    rebuildAll();
    LeaderBalancer.spread(draft, slowdown);
  }

  private void rebuildAll() {
    for (int group = 0; group < draft.groups().size() && mayMove(); group++) {
      // One without a leader would not be counted, and all such moves might then begin at once.
      if (draft.group(group).getMoving() || !isLeaderless.test(group)) {
        rebuild(group);
        avoidFullDisks(group);
      }
    }
  }

  /**
   * Whether another move may start. A move that waits for a dead node, for a leader, for the token
   * store, or for room on a disk, copies nothing, and is not counted.
   */
  private boolean mayMove() {
    return IntStream.range(0, draft.groups().size())
            .filter(group -> isCopying(draft.group(group)) && !waitsForRoom(group))
            .filter(isLeaderless.negate())
            .count()
        < maxMoves;
  }

  private boolean waitsForRoom(int group) {
    return draft.group(group).getWantedList().stream()
        .anyMatch(voter -> draft.lacksRoomFor(group, voter));
  }

  private boolean isCopying(GroupInfo group) {
    return group.getMoving()
        && !group.getAwaitsStore()
        && hasMajority(group)
        && areUp(group.getWantedList());
  }

  private boolean areUp(List<String> nodes) {
    return nodes.stream().allMatch(node -> draft.node(node).getUp());
  }

  /** Without a majority a group cannot change, and its lost replicas may hold the only copies. */
  private boolean hasMajority(GroupInfo group) {
    long up = group.getReplicasList().stream().filter(node -> draft.node(node).getUp()).count();
    return 2 * up > group.getWantedCount();
  }

  /** Replaces a lost voter, even during a move, since the lost node may be the move's target. */
  private void rebuild(int group) {
    var info = draft.group(group);
    if (!hasMajority(info) || Views.isBeingCreated(info)) {
      return;
    }
    for (var voter : info.getWantedList()) {
      if (draft.node(voter).getLost()) {
        spareFor(group, voter)
            .ifPresent(spare -> layout.want(group, replaced(group, voter, spare)));
      }
    }
    if (draft.group(group).getWantedList().stream()
        .anyMatch(voter -> draft.node(voter).getLost())) {
      shrunk(group).ifPresent(voters -> layout.want(group, voters));
    }
  }

  /**
   * Replaces a voter that has no room for its copy. If it was to relieve another that can stay, the
   * move is called off. If no other node has room, it stays, and keeps trying.
   */
  private void avoidFullDisks(int group) {
    var info = draft.group(group);
    if (!hasMajority(info) || draft.isPending(group)) {
      return;
    }
    for (var voter : info.getWantedList()) {
      if (draft.lacksRoomFor(group, voter)) {
        leaverThatCanStay(group)
            .or(() -> spareFor(group, voter).filter(draft::hasRoom))
            .ifPresent(other -> layout.want(group, replaced(group, voter, other)));
      }
    }
  }

  private Optional<String> leaverThatCanStay(int group) {
    var info = draft.group(group);
    return info.getReplicasList().stream()
        .filter(node -> !info.getWantedList().contains(node) && !draft.lacksRoomFor(group, node))
        .filter(node -> draft.node(node).getUp() && ViewBuilder.takesReplicas(draft.node(node)))
        .findFirst();
  }

  private Optional<List<String>> shrunk(int group) {
    var voters = byNeedToLeave(group);
    var staying = voters.subList(Math.max(0, voters.size() - layout.size(group)), voters.size());
    return Optional.of(staying).filter(it -> it.size() < voters.size() && areUp(it));
  }

  private List<String> byNeedToLeave(int group) {
    return draft.group(group).getWantedList().stream()
        .sorted(comparingInt(voter -> -needToLeave(voter)))
        .toList();
  }

  /** Better voters for a group, if there are any that it can move to now. */
  private Optional<List<String>> improved(int group) {
    var voters = draft.group(group).getWantedList();
    if (voters.size() != layout.size(group)) {
      return voters.size() > layout.size(group) ? shrunk(group) : grown(group);
    }
    for (var voter : byNeedToLeave(group)) {
      var spare =
          reliefFor(group, voter)
              .or(() -> spareFor(group, voter).filter(node -> isBetter(group, node, voter)));
      if (spare.isPresent()) {
        return Optional.of(replaced(group, voter, spare.get()));
      }
    }
    return Optional.empty();
  }

  /** An empty node in the place of one that stays slow, so that writes need not wait for that. */
  private Optional<String> reliefFor(int group, String voter) {
    if (group == Groups.CONTROL || !staysSlow.test(voter) || !areUp(without(group, voter))) {
      return Optional.empty();
    }
    var others = without(group, voter);
    Predicate<String> isSpare =
        node -> layout.isEmpty(node) && Views.isInService(draft.node(node)) && draft.hasRoom(node);
    return layout
        .bestBeside(
            group,
            others,
            isSpare.and(node -> mayJoin(group, node) && keepsRelease(group, voter, node)))
        .filter(spare -> layout.crowding(spare, others) <= layout.crowding(voter, others));
  }

  /** The control group moves only to voters that are covered, unless some voter has to leave. */
  private Optional<List<String>> improvedControlGroup() {
    var now = draft.group(Groups.CONTROL).getWantedList();
    var usual = improved(Groups.CONTROL);
    if (usual.map(control::isCovered).orElseGet(() -> control.isCovered(now))) {
      return usual;
    }
    var staying = now.stream().filter(node -> ViewBuilder.takesReplicas(draft.node(node))).toList();
    boolean mustMove = staying.size() < now.size() || now.size() > layout.size(Groups.CONTROL);
    return control
        .best()
        .filter(best -> areUp(staying) && mayTakeControl(best))
        .filter(best -> mustMove || !control.isCovered(now) || isSafer(best, now))
        .or(() -> mustMove ? usual : Optional.empty());
  }

  private boolean mayTakeControl(List<String> voters) {
    var now = draft.group(Groups.CONTROL).getWantedList();
    return areUp(voters)
        && voters.stream().allMatch(node -> mayJoin(Groups.CONTROL, node))
        && voters.stream().allMatch(node -> now.contains(node) || draft.hasRoom(node));
  }

  /**
   * The control group's next move that does not take it ahead of the shards. A shard's copy may
   * take hours, and its own takes a moment. So it keeps to where the shards are now, if it can.
   */
  private Optional<List<String>> controlGroupInStep() {
    var now = draft.group(Groups.CONTROL).getWantedList();
    var next = improvedControlGroup();
    if (!areUp(now) || next.filter(control::isCoveredNow).isPresent()) {
      return next;
    }
    if (control.isCoveredNow(now)) {
      return Optional.empty();
    }
    return isAnyCopying() ? control.bestNow().filter(this::mayTakeControl).or(() -> next) : next;
  }

  private boolean isAnyCopying() {
    return draft.groups().stream().anyMatch(this::isCopying);
  }

  private boolean isSafer(List<String> voters, List<String> than) {
    return voters.size() == than.size()
        ? control.crowding(voters) < control.crowding(than)
        : voters.size() > than.size();
  }

  private int needToLeave(String voter) {
    var node = draft.node(voter);
    return ViewBuilder.takesReplicas(node) && node.getUp() ? layout.load(voter) : Integer.MAX_VALUE;
  }

  /** Adds all missing voters or none, since an even number of voters is no safer than one fewer. */
  private Optional<List<String>> grown(int group) {
    var voters = new ArrayList<>(draft.group(group).getWantedList());
    while (voters.size() < layout.size(group)) {
      var spare = layout.bestBeside(group, voters, node -> mayJoin(group, node));
      if (spare.isEmpty() || !areUp(voters)) {
        return Optional.empty();
      }
      voters.add(spare.get());
    }
    return Optional.of(voters);
  }

  private boolean isBetter(int group, String spare, String voter) {
    var others = without(group, voter);
    if (!areUp(others)) {
      return false;
    }
    if (!ViewBuilder.takesReplicas(draft.node(voter))) {
      return true;
    }
    int lessCrowded = layout.crowding(voter, others) - layout.crowding(spare, others);
    boolean improves =
        group != Groups.CONTROL
            && !draft.node(spare).hasSlow()
            && layout.improves(group, voter, spare)
            && !startsAChase(group, voter, spare);
    return draft.node(voter).getUp()
        && draft.hasRoom(spare)
        && (lessCrowded > 0 || (lessCrowded == 0 && improves));
  }

  /**
   * Whether a move for the sake of load would make the control group follow. That brings its load
   * along, so the shard might move on for ever.
   */
  private boolean startsAChase(int group, String voter, String spare) {
    return !layout.isEmpty(spare) && control.isUncoveredBy(group, replaced(group, voter, spare));
  }

  private Optional<String> spareFor(int group, String voter) {
    return layout.bestBeside(
        group,
        without(group, voter),
        node -> !node.equals(voter) && mayJoin(group, node) && keepsRelease(group, voter, node));
  }

  /**
   * A group that most voters have taken to a later release never goes back, so most must keep it.
   */
  private boolean keepsRelease(int group, String voter, String spare) {
    return draft.node(spare).getMaxFormat() >= draft.node(voter).getMaxFormat()
        || formatOf(replaced(group, voter, spare)) >= formatOf(draft.group(group).getWantedList());
  }

  private int formatOf(List<String> voters) {
    return Formats.ofMost(voters.stream().map(draft::node).toList());
  }

  /**
   * A node that left the group must first have saved the view that says so. Otherwise its old
   * replica could be made a voter again, and then be deleted when that view arrives late.
   */
  private boolean mayJoin(int group, String node) {
    var info = beforePlanning.get(group);
    return info.getReplicasList().contains(node) || savedViews.hasSaved(node, info.getSince());
  }

  private List<String> replaced(int group, String voter, String spare) {
    var voters = new ArrayList<>(without(group, voter));
    voters.add(spare);
    return voters;
  }

  private List<String> without(int group, String voter) {
    return draft.group(group).getWantedList().stream().filter(v -> !v.equals(voter)).toList();
  }
}
