package dev.fermata.core.control;

import static java.util.function.Predicate.not;

import dev.fermata.core.port.Log;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Moved;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.ControlRequests;
import dev.fermata.core.view.SlowStart;
import dev.fermata.core.view.Successors;
import dev.fermata.core.view.Views;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reconciles a group's members and leader with the view, while the local replica leads.
 *
 * <p>Invariant: a leader with an old view never brings back a replica that the view has dropped,
 * and that is therefore deleted. It changes members only by a view fetched after its election, and
 * it reports a move as done only after confirming that it still leads.
 */
public final class GroupReconciler {

  /** The reconciler's state for one term as leader. */
  private final class Term {
    final SlowStart slowStart =
        new SlowStart(group, router.self().getNode(), router.timings().control());
    @Nullable PendingRequest pending;
    boolean eager;
    boolean viewIsFresh;
    boolean hasIntroducedGroup;
    long reportedSince;

    /** When to tell the control group that the end of a move has still not been confirmed. */
    long overdueAt = Long.MAX_VALUE;

    long ticks;
    long nextOfferAt;
    int offers;
    boolean keepsLead;
    @Nullable String offeredWhileStopping;
  }

  private final int group;
  private final Router router;

  /**
   * The nodes that have led since this one began to stop. Those that gave the lead up are probably
   * stopping too, so they are not offered it again.
   */
  private final Set<String> leadersWhileStopping = new HashSet<>();

  /** While this runs, the local node is as cold as any, so a slow start would gain nothing. */
  private long eagerTicks;

  /** The view and the leader for which the replica was last told of a successor. */
  private View namedIn = View.getDefaultInstance();

  private String namedFor = "";
  private String successor = "";

  private @Nullable Term term;

  public GroupReconciler(int group, Router router) {
    this.group = group;
    this.router = router;
  }

  /** Call when the replica is opened, and for as long as its node warms up. */
  public void noteCold() {
    eagerTicks = router.timings().control().eagerTicks;
  }

  /** Wraps a state machine, so that this reconciler learns when the replica leads. */
  public <C, R> StateMachine<C, R> watching(StateMachine<C, R> machine) {
    return new StateMachine<>() {
      @Override
      public R apply(C command) {
        return machine.apply(command);
      }

      @Override
      public void save() {
        machine.save();
      }

      @Override
      public boolean savesAlike() {
        return machine.savesAlike();
      }

      @Override
      public void lead(long number) {
        term = new Term();
        term.eager = eagerTicks > 0;
        machine.lead(number);
      }

      @Override
      public void follow() {
        end();
        machine.follow();
      }
    };
  }

  public boolean isLeading() {
    return term != null;
  }

  /**
   * Whether this stopping leader has stopped its offers, since all successors have had the lead.
   */
  public boolean keepsLead() {
    return term != null && term.keepsLead;
  }

  private void end() {
    if (term != null && term.pending != null) {
      term.pending.cancel();
    }
    // The successor may hand the lead back before this node's next tick could see it lead.
    if (term != null && term.offeredWhileStopping != null) {
      leadersWhileStopping.add(term.offeredWhileStopping);
    }
    term = null;
  }

  public void tick(Log<?, ?> log, boolean stopping) {
    eagerTicks = Math.max(0, eagerTicks - 1);
    var info = router.view().getGroups(group);

    // A shard that resharding adds is new until its parent has found its copy complete.
    log.setNewGroup(Groups.shardOfGroup(group) >= Groups.shardCount(router.view()));

    var now = term;
    if (now == null) {
      var leader = log.leader();
      if (leader != null) {
        nameSuccessor(log, leader);
        if (stopping) {
          leadersWhileStopping.add(leader);
        }
      }
      return;
    }
    if (now.ticks++ == 0 && Views.hasEverMoved(info)) {
      log.repeatLastMove();
    }
    if (!now.hasIntroducedGroup && allHaveATokenStore()) {
      now.hasIntroducedGroup = true;
      log.introduceToTokenStore();
    }
    if (stopping || isSlowOrDraining()) {
      giveUpLead(log, now, info, stopping);
    }
    if (!stopping) {
      reconcileMembers(log, now, info);
    }
    for (var node : info.getReplicasList()) {
      if (!Views.isUp(router.view(), node)) {
        log.noteDown(node);
      }
    }
    if (!stopping && !info.getMoving()) {
      offerToPreferred(log, now, info.getPreferredLeader());
    }
  }

  private void nameSuccessor(Log<?, ?> log, String leader) {
    if (namedIn != router.view() || !namedFor.equals(leader)) {
      namedIn = router.view();
      namedFor = leader;
      successor = Successors.of(namedIn, group, leader).orElse("");
    }
    log.nameSuccessor(successor);
  }

  private boolean allHaveATokenStore() {
    var view = router.view();
    return view.getNodesList().stream()
        .filter(node -> node.getStorage() && !node.getTokenStore() && !node.getLost())
        .allMatch(node -> Views.isRetired(view, node.getId()));
  }

  /** Carries out a move, or adds a voter again that an earlier release had dropped. */
  private void reconcileMembers(Log<?, ?> log, Term now, GroupInfo info) {
    if (!info.getMoving() && hasArrived(log, info)) {
      return;
    }
    if (!now.viewIsFresh) {
      if (now.pending == null) {
        now.pending = ControlRequests.refresh(router, () -> now.viewIsFresh = true);
      }
      return;
    }
    log.moveTo(info.getWantedList());
    if (info.getMoving() && now.reportedSince != info.getSince() && hasArrived(log, info)) {
      now.reportedSince = info.getSince();
      now.overdueAt = now.ticks + router.timings().control().heartbeatTicks;
      log.confirmMove(() -> report(log, now, info));
    } else if (now.ticks >= now.overdueAt && now.reportedSince == info.getSince()) {
      now.overdueAt = Long.MAX_VALUE;
      send(now, Moved.newBuilder().setGroup(group).setSince(info.getSince()).setAwaitsStore(true));
    }
  }

  private void report(Log<?, ?> log, Term now, GroupInfo info) {
    now.overdueAt = Long.MAX_VALUE;
    if (!hasArrived(log, info)) {
      now.reportedSince = 0;
      return;
    }
    send(now, Moved.newBuilder().setGroup(group).setSince(info.getSince()));
  }

  private void send(Term now, Moved.Builder moved) {
    if (now.pending != null) {
      now.pending.cancel();
    }
    now.pending =
        ControlRequests.control(router, ControlRequest.newBuilder().setMoved(moved), _ -> {});
  }

  private static boolean hasArrived(Log<?, ?> log, GroupInfo info) {
    var report = log.report();
    return report.learners().isEmpty()
        && Set.copyOf(report.voters()).equals(Set.copyOf(info.getWantedList()));
  }

  private void offerToPreferred(Log<?, ?> log, Term now, String preferred) {
    long millis = now.ticks * ControlTimings.TICK_MILLIS;
    now.slowStart.see(router.view(), millis);
    if (!isHealthy(preferred)) {
      now.slowStart.restart(millis);
      now.eager &= eagerTicks > 0;
      offerToSuccessor(log, now, preferred);
      offerToPreferredZone(log, now);
    } else if (now.ticks >= now.nextOfferAt && (now.eager || now.slowStart.isLeadDue(millis))) {
      now.nextOfferAt = now.ticks + router.timings().control().leadOfferTicks;
      log.handOver(preferred);
    }
  }

  /** Passes on a lead that this replica has just won only because it had the longer log. */
  private void offerToSuccessor(Log<?, ?> log, Term now, String preferred) {
    if (now.ticks < now.nextOfferAt
        || now.ticks > router.timings().control().downTicks
        || log.wasHandedTheLead()
        || preferred.equals(router.self().getNode())) {
      return;
    }
    Successors.of(router.view(), group, preferred)
        .filter(this::isHealthy)
        .ifPresent(
            named -> {
              now.nextOfferAt = now.ticks + router.timings().control().leadOfferTicks;
              log.handOver(named);
            });
  }

  /** An election knows no zones, and the preferred leader may be away for long. */
  private void offerToPreferredZone(Log<?, ?> log, Term now) {
    if (now.ticks < now.nextOfferAt || isInPreferredZone(router.self().getNode())) {
      return;
    }
    var successors =
        log.report().voters().stream()
            .filter(this::isInPreferredZone)
            .filter(this::isHealthy)
            .toList();
    if (!successors.isEmpty()) {
      now.nextOfferAt = now.ticks + router.timings().control().leadOfferTicks;
      log.handOver(successors.get((group + now.offers++) % successors.size()));
    }
  }

  /**
   * Offers the lead to the named successor, and then to each voter in rotation, since only the log
   * knows which have caught up.
   */
  private void giveUpLead(Log<?, ?> log, Term now, GroupInfo info, boolean stopping) {
    var voters =
        log.report().voters().stream().filter(not(leadersWhileStopping::contains)).toList();
    now.keepsLead = !leadersWhileStopping.isEmpty() && voters.stream().noneMatch(this::answers);
    // A voter that is being moved away would have to hand the lead back to be removed.
    var successors =
        voters.stream().filter(info.getWantedList()::contains).filter(this::isHealthy).toList();
    if (successors.isEmpty() && stopping) {
      successors = voters.stream().filter(this::answers).toList();
    }
    if (!successors.isEmpty()) {
      var named = Successors.of(router.view(), group, router.self().getNode()).orElse("");
      int first = Math.max(0, successors.indexOf(named));
      var next = successors.get((first + now.offers++) % successors.size());
      now.offeredWhileStopping = stopping ? next : null;
      log.handOver(next);
    }
  }

  private boolean isInPreferredZone(String node) {
    return Views.node(router.view(), node)
        .map(it -> Views.isInPreferredZone(router.view(), it))
        .orElse(true);
  }

  private boolean isSlowOrDraining() {
    return Views.node(router.view(), router.self().getNode())
        .filter(node -> node.hasSlow() || node.getDraining())
        .isPresent();
  }

  private boolean isHealthy(String other) {
    return answers(other)
        && router.pinger().takesWork(other)
        && Views.node(router.view(), other).filter(Views::isInService).isPresent();
  }

  private boolean answers(String other) {
    return !other.equals(router.self().getNode())
        && Views.isUp(router.view(), other)
        && !router.pinger().isSuspect(other);
  }
}
