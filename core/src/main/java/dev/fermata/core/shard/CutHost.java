package dev.fermata.core.shard;

import dev.fermata.core.backup.Cuts;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.space.leader.SpaceLeader;
import java.util.function.BooleanSupplier;

/** Adapts a shard and its leader's term to what {@link Cuts} needs. */
record CutHost(Shard shard, Term term, SpaceLeader space) implements Cuts.Host {
  @Override
  public void begin() {
    space.backupBegins();
  }

  @Override
  public void end() {
    space.backupEnds();
  }

  /** The fence gets a position of its own, since a wrong one from a client would stop the home. */
  @Override
  public void fence(Runnable applied) {

    shard.positions.next(
        now -> term.propose(HomeCommand.newBuilder().setFence(now).build(), _ -> applied.run()));
  }

  @Override
  public BooleanSupplier openCommitsAreOver() {
    return shard.openCommitsAreOver();
  }

  /**
   * The settle that ends a hold may otherwise wait 100 ms for another command to share its entry.
   */
  @Override
  public long hurryForMillis() {
    var timings = shard.loop.timings().rpc();
    if (!shard.archiveMark.get().hasRule()) {
      return timings.localPollMillis;
    }
    term.proposeBatchNow();
    return timings.urgentPollMillis;
  }
}
