package dev.fermata.core.shard;

import dev.fermata.core.archive.ArchiveLeader;
import dev.fermata.core.backup.FrozenShard;
import dev.fermata.core.home.leader.HomeLeader;
import dev.fermata.core.schema.ArchiveMark;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.LetGo;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.view.AgreedClock;
import java.util.List;

/** Adapts a shard and its leader's term to what {@link ArchiveLeader} needs. */
record ArchiveHost(Shard shard, Term term, HomeLeader home, WriteGate gate)
    implements ArchiveLeader.Host {
  @Override
  public ArchiveMark mark() {
    return shard.archiveMark.get();
  }

  @Override
  public void log(ArchiveMark mark, Runnable applied) {
    term.propose(mark, applied);
  }

  @Override
  public void confirm(Runnable confirmed) {
    term.confirm(confirmed);
  }

  @Override
  public FrozenShard freeze() {
    return shard.freeze();
  }

  @Override
  public int shardsAtLastSplit() {
    return shard.owned.shards();
  }

  @Override
  public void pace(List<Intent> calls, Runnable then) {
    home.pace(calls, then);
  }

  @Override
  public List<Intent> callsGivenBy(String workflow, long nonce) {
    return shard.home.callsGivenBy(workflow, nonce);
  }

  @Override
  public boolean isOpen() {
    return gate.isOpen();
  }

  @Override
  public boolean isReadOnly() {
    return gate.isReadOnly();
  }

  @Override
  public long quietSince() {
    return gate.quietSince(home.committing(), home.services());
  }

  @Override
  public long callsOut() {
    return home.services().stream().mapToLong(ServiceCensus::getInFlight).sum();
  }

  @Override
  public AgreedClock agreedClock() {
    return shard.agreedClock;
  }

  @Override
  public long shardTime() {
    return term.now();
  }

  @Override
  public void letGo(LetGo grant, Runnable applied) {
    term.propose(HomeCommand.newBuilder().setLetGo(grant).build(), _ -> applied.run());
  }
}
