package dev.fermata.core.shard;

import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.JarStoreLeader;
import dev.fermata.core.schema.ArchiveMark;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.ProgramCommand;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SplitCommand;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.schema.WriteMode;
import dev.fermata.core.space.leader.SpaceLeader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Proposes one leader's commands to the shard's log. It stamps each with shard time (the clock that
 * the shard's leaders carry through the log), and batches those that are not urgent.
 */
final class Term implements HomeLog, SpaceLeader.Host, JarStoreLeader.Host {

  private static final long CLOSED = Long.MAX_VALUE;

  private record Proposal(Command.Builder command, Consumer<Object> applied) {}

  private final Shard shard;
  private final Log<Command, Object> log;
  private final Loop loop;
  private final ShardClock shardClock;
  private final LongSupplier clock;
  private final List<Proposal> batched = new ArrayList<>();
  private Loop.Timer windowTimer = () -> {};
  private long windowClosesAtMillis = CLOSED;

  private long lastStamp;
  private boolean over;

  Term(Shard shard) {
    this.shard = shard;
    this.log = shard.log;
    this.loop = shard.loop;
    this.shardClock = shard.clock;
    this.clock = shardClock.lead(log.quietMillis());
    this.lastStamp = clock.getAsLong();
  }

  @Override
  public void propose(HomeCommand command, Consumer<HomeResponse> applied) {
    propose(Command.newBuilder().setHome(command), result -> applied.accept((HomeResponse) result));
  }

  @Override
  public void propose(SpaceCommand command, Consumer<Verdict> applied) {
    propose(Command.newBuilder().setSpace(command), result -> applied.accept((Verdict) result));
  }

  @Override
  public void propose(ProgramCommand command, Runnable applied) {
    propose(Command.newBuilder().setProgram(command), _ -> applied.run());
  }

  void propose(SplitCommand command, Runnable applied) {
    propose(Command.newBuilder().setSplit(command), _ -> applied.run());
  }

  private void propose(Command.Builder command, Consumer<Object> applied) {
    proposeBatchNow();
    send(stamp(command), applied);
  }

  /** An open cut must know whether the command can rest on a commit above its position. */
  private Command.Builder stamp(Command.Builder command) {
    if (shard.cuts != null && shard.cuts.anyIsOpen()) {
      command.setLatestPosition(shard.router.latestPosition());
    }
    return command.setTime(now());
  }

  @Override
  public long proposeBatched(HomeCommand command, Consumer<HomeResponse> applied) {
    var stamped = Command.newBuilder().setHome(command);
    batch(stamped, result -> applied.accept((HomeResponse) result));
    return stamped.getTime();
  }

  @Override
  public void proposeBatched(SpaceCommand command, Consumer<Verdict> applied) {
    batch(Command.newBuilder().setSpace(command), result -> applied.accept((Verdict) result));
  }

  private void batch(Command.Builder command, Consumer<Object> applied) {
    batched.add(new Proposal(stamp(command), applied));
    closeWindowWithin(loop.timings().shard().batchWindowMillis);
  }

  @Override
  public void proposeWithNext(SpaceCommand command, Consumer<Verdict> applied) {
    var stamped = stamp(Command.newBuilder().setSpace(command));
    batched.add(new Proposal(stamped, result -> applied.accept((Verdict) result)));
    closeWindowWithin(loop.timings().shard().longBatchWindowMillis);
  }

  private void closeWindowWithin(long millis) {
    long closesAtMillis = loop.millis() + millis;
    if (closesAtMillis < windowClosesAtMillis) {
      windowClosesAtMillis = closesAtMillis;
      windowTimer.cancel();
      windowTimer = loop.after(millis, this::proposeBatchNow);
    }
  }

  @Override
  public void afterBatch(Runnable then) {
    if (batched.isEmpty()) {
      then.run();
    } else {
      var last = batched.removeLast();
      batched.add(new Proposal(last.command, last.applied.andThen(_ -> then.run())));
      proposeBatchNow();
    }
  }

  @Override
  public void proposeBatchNow() {
    if (batched.isEmpty()) {
      return;
    }
    windowTimer.cancel();
    windowClosesAtMillis = CLOSED;
    batched.forEach(proposal -> send(proposal.command, proposal.applied));
    batched.clear();
  }

  private void send(Command.Builder command, Consumer<Object> applied) {
    if (over) {
      return;
    }
    lastStamp = command.getTime();
    // A shard split calls end() although this node stays the Raft leader. Proposals made before
    // that
    // are still applied, but their callbacks must not run.
    log.propose(
        command.build(),
        result -> {
          if (!over) {
            applied.accept(result);
          }
        });
  }

  @Override
  public void confirm(Runnable confirmed) {
    if (!over) {
      log.confirm(
          () -> {
            if (!over) {
              confirmed.run();
            }
          });
    }
  }

  @Override
  public long now() {
    return clock.getAsLong();
  }

  @Override
  public long lastAppliedStamp() {
    return shardClock.applied();
  }

  /** Calls back once all that has been proposed so far is applied. */
  void flush(Runnable applied) {
    propose(Command.newBuilder(), _ -> applied.run());
  }

  void propose(ArchiveMark mark, Runnable applied) {
    propose(Command.newBuilder().setArchive(mark), _ -> applied.run());
  }

  void propose(WriteMode mode) {
    propose(Command.newBuilder().setWriteMode(mode), _ -> {});
  }

  /** Logs the current shard time, if no command has been proposed for this long. */
  void markTimeAfter(long quietMillis) {
    if (now() - lastStamp >= quietMillis) {
      propose(Command.newBuilder(), _ -> {});
    }
  }

  void end() {
    over = true;
  }
}
