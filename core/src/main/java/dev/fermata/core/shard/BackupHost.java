package dev.fermata.core.shard;

import dev.fermata.core.backup.BackupLeader;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.space.leader.SpaceLeader;
import java.util.function.BooleanSupplier;

/** Adapts a shard and its leader's term to what {@link BackupLeader} needs. */
record BackupHost(Shard shard, Term term, SpaceLeader space) implements BackupLeader.Host {
  @Override
  public long begin() {
    space.backupBegins();
    shard.save();
    return shard.clock.applied();
  }

  @Override
  public Store.Frozen freeze() {
    return shard.store.freeze();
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
}
