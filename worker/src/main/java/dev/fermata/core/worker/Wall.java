package dev.fermata.core.worker;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.service.TicketCalls;
import dev.fermata.core.tuple.ChannelUse;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.Namespace;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps one run from other namespaces' channels, unless they are granted. The run shows it each
 * read, check and append before that leaves. The interpreter never sees a grant, so no replay
 * depends on one.
 */
final class Wall {
  private final Run run;
  private final Namespace namespace;

  /** What the request that was shown last does with other namespaces' channels. */
  private Set<ChannelUse> foreign = Set.of();

  Wall(Run run) {
    this.run = run;
    this.namespace = Namespace.of(run.id);
  }

  boolean isCrossedByReads(List<Find> finds) {
    foreign = Set.of();
    for (int i = 0; i < finds.size(); i++) {
      var find = finds.get(i);
      note(find.getPattern().getChannel(), find.getTaker().isEmpty() ? Right.READ : Right.TAKE);
    }
    return !foreign.isEmpty();
  }

  boolean isCrossedByCheck(List<Claim> claims) {
    foreign = Set.of();
    note(claims);
    return !foreign.isEmpty();
  }

  boolean isCrossedBy(Append append) {
    foreign = Set.of();
    note(append.getBlocked().getUntilList());
    note(append.getBlocked().getClaimsList());
    for (int p = 0; p < append.getPartsCount(); p++) {
      var part = append.getParts(p);
      for (int i = 0; i < part.getDeltasCount(); i++) {
        var delta = part.getDeltas(i);
        note(delta.getChannel(), delta.getChange() > 0 ? Right.PUT : Right.TAKE);
      }
      note(part.getClaimsList());
    }
    for (int i = 0; i < append.getProgress().getIntentsCount(); i++) {
      var call = append.getProgress().getIntents(i);
      if (TicketCalls.isOne(call)) {
        note(TicketCalls.requestOf(run.id, call).getId().getChannel(), Right.TAKE);
      }
    }
    return !foreign.isEmpty();
  }

  /** Makes the request that was found to cross, if it is granted. Otherwise it stops the run. */
  void pass(Runnable request) {
    judge(foreign, request, this::stopUnlessStale);
  }

  /** A false view may have led the program here. Without a grant, that view cannot be checked. */
  private void stopUnlessStale(String why) {
    var _ = isCrossedByCheck(run.claims());
    judge(foreign, () -> run.stops.unlessStaleAtTheWall(() -> stop(why)), _ -> stop(why));
  }

  /** Nobody would resume a transaction, and its client waits. */
  private void stop(String why) {
    if (run.supervision.isBuiltIn()) {
      run.stops.giveUp(Endings.forbidden(why));
    } else {
      run.pause(
          Append.newBuilder(), Endings.FORBIDDEN, why + "\nThen resume it, or else cancel it.");
    }
  }

  private void judge(Set<ChannelUse> uses, Runnable allowed, Consumer<String> forbidden) {
    Consumer<Runnable> goOn = run.then(Runnable::run);
    Consumer<Outcome<Void>> otherwise =
        outcome ->
            goOn.accept(
                outcome instanceof Outcome.Refused<Void>(_, var why)
                    ? () -> forbidden.accept(why)
                    : () -> judge(uses, allowed, forbidden));
    // The callback of a run must not come within the step that has made it.
    run.worker.grants.check(
        namespace, uses, () -> run.worker.loop.soon(() -> goOn.accept(allowed)), otherwise);
  }

  private void note(List<Claim> claims) {
    for (int i = 0; i < claims.size(); i++) {
      var claim = claims.get(i);
      note(claim.getPattern().getChannel(), claim.getForTake() ? Right.TAKE : Right.READ);
    }
  }

  private void note(ChannelId channel, Right right) {
    if (!namespace.owns(channel.getName())) {
      foreign = foreign.isEmpty() ? new LinkedHashSet<>() : foreign;
      foreign.add(new ChannelUse(channel.getName(), right));
    }
  }
}
