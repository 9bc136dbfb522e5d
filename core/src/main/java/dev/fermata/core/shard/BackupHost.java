package dev.fermata.core.shard;

import dev.fermata.core.backup.BackupLeader;
import dev.fermata.core.port.Store;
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

  @Override
  public void flush(Runnable applied) {
    term.flush(applied);
  }

  @Override
  public BooleanSupplier openCommitsAreOver() {
    return shard.openCommitsAreOver();
  }
}
