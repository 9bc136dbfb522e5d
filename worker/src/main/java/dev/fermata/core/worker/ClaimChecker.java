package dev.fermata.core.worker;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Position;
import dev.fermata.core.snapshot.Snapshots;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks one run's claims against snapshots, one check at a time. */
final class ClaimChecker {
  /** What a check is for. */
  enum Purpose {
    /** Anything that the world will notice. */
    EFFECT,
    /** The same, if the run needs the position to tell later replies from older tuples. */
    DATED_EFFECT,

    /** An ending that is ordered at the snapshot's position. */
    ENDING,
    /**
     * A timer needs a view that was true, not one that still is. Otherwise a workflow that has once
     * read a busy channel would be rewound at each timer.
     */
    TIMERS
  }

  sealed interface Finding {}

  /** The position is that of the snapshot, if the purpose needs one. */
  record AreTrue(Position position) implements Finding {}

  /** Some have turned false, but all were true at the position of an earlier check. */
  record WereTrue() implements Finding {}

  record Stale(List<Claim> claims) implements Finding {}

  record TooCostly() implements Finding {}

  /**
   * Claims that were true together at one position. Each was also true at some time after its read.
   */
  private record TrueView(Position position, long checkedAtMillis, Set<Claim> claims) {}

  private final Snapshots snapshots;
  private final Router router;
  private final Loop loop;
  private List<Claim> inCheck = List.of();
  private Runnable cancel = () -> {};

  /** Only after a rewind is a position worth fetching for the check before a timer. */
  private boolean wasRewound;

  /** What the checks before timers have found since the journal was last cut. */
  private @Nullable TrueView trueView;

  ClaimChecker(Snapshots snapshots, Router router, Loop loop) {
    this.snapshots = snapshots;
    this.router = router;
    this.loop = loop;
  }

  /**
   * @param lazy see {@link Snapshots#verify}
   */
  void check(Purpose purpose, List<Claim> claims, boolean lazy, Consumer<Finding> then) {
    inCheck = claims;
    Consumer<Finding> found =
        finding -> {
          inCheck = List.of();
          cancel = () -> {}; // It holds the request, and through that the next append.
          then.accept(finding);
        };
    Runnable tooCostly = () -> found.accept(new TooCostly());
    if (purpose == Purpose.ENDING || purpose == Purpose.DATED_EFFECT) {
      cancel = snapshots.check(claims, (at, stale) -> found.accept(finding(at, stale)), tooCostly);
    } else if (purpose == Purpose.TIMERS && wasRewound) {
      cancel = snapshots.check(claims, (at, stale) -> judgeForTimers(at, stale, found), tooCostly);
    } else {
      var none = Position.getDefaultInstance();
      cancel =
          snapshots.verify(claims, lazy, stale -> found.accept(finding(none, stale)), tooCostly);
    }
  }

  void rewound() {
    wasRewound = true;
  }

  void forgetView() {
    trueView = null;
  }

  /** Whether the check under way needs a shard without a leader. */
  boolean needsLeaderlessShard() {
    return inCheck.stream()
        .map(claim -> router.shardOf(claim.getPattern().getChannel().getKey()))
        .anyMatch(shard -> router.isLeaderless(Groups.ofShard(shard)));
  }

  void stop() {
    cancel.run();
  }

  /**
   * Claims that an earlier check has passed may have turned false, if the newer ones are true both
   * now and at the position of that check.
   */
  private void judgeForTimers(Position position, List<Claim> stale, Consumer<Finding> found) {
    if (stale.isEmpty()) {
      trueView = new TrueView(position, loop.millis(), new HashSet<>(inCheck));
    }
    var view = trueView;
    if (stale.isEmpty()
        || view == null
        || !view.claims().containsAll(stale)
        || loop.millis() - view.checkedAtMillis() > WorkflowTimings.MAX_VIEW_AGE_MILLIS) {
      found.accept(finding(position, stale));
      return;
    }
    var newer = inCheck.stream().filter(it -> !view.claims().contains(it)).toList();
    cancel =
        snapshots.wereTrueAt(
            view.position(),
            newer,
            wereTrue -> {
              if (wereTrue) {
                trueView =
                    new TrueView(view.position(), view.checkedAtMillis(), new HashSet<>(inCheck));
              }
              found.accept(wereTrue ? new WereTrue() : new Stale(stale));
            });
  }

  private static Finding finding(Position position, List<Claim> stale) {
    return stale.isEmpty() ? new AreTrue(position) : new Stale(stale);
  }
}
