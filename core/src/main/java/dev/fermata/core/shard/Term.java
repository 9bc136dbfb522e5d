package dev.fermata.core.shard;

import dev.fermata.core.admission.WriteDelay;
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
 *
 * <p>Work that is not urgent waits in a window, which the next command to be sent closes. Each kind
 * of work has its own longest wait. While urgent commands keep coming, all kinds wait longer: see
 * {@link PiggybackForecast}.
 */
final class Term implements HomeLog, SpaceLeader.Host, JarStoreLeader.Host {

  private static final long CLOSED = Long.MAX_VALUE;

  /**
   * So many lazy appends and checks are worth an entry of their own, as when starts come in groups.
   */
  private static final int FULL_WINDOW = 4;

  private record Proposal(Command.Builder command, Consumer<Object> applied) {}

  private final Shard shard;
  private final Log<Command, Object> log;
  private final Loop loop;
  private final ShardClock shardClock;
  private final LongSupplier clock;
  private final WriteDelay writeDelay;
  private final List<Proposal> batched = new ArrayList<>();
  private final List<Runnable> unconfirmed = new ArrayList<>();
  private final PiggybackForecast forecast;
  private Loop.Timer windowTimer = () -> {};
  private long windowClosesAtMillis = CLOSED;
  private boolean windowRestsOnForecast;
  private int lazyInWindow;

  private long lastStamp;
  private boolean over;

  Term(Shard shard) {
    this.shard = shard;
    this.log = shard.log;
    this.loop = shard.loop;
    this.shardClock = shard.clock;
    this.writeDelay = new WriteDelay(shard.scheduler);
    this.clock = shardClock.lead(log.quietMillis());
    this.lastStamp = clock.getAsLong();
    this.forecast = new PiggybackForecast(loop.timings().shard(), loop.millis());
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
    forecast.onUrgentCommand(loop.millis());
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
    batch(stamped, applied, loop.timings().shard().batchWindowMillis);
    return stamped.getTime();
  }

  @Override
  public void proposeLazily(HomeCommand command, Consumer<HomeResponse> applied) {
    batch(Command.newBuilder().setHome(command), applied, 0);
    countLazy();
  }

  @Override
  public void proposeBatched(SpaceCommand command, Consumer<Verdict> applied) {
    long millis = loop.timings().shard().batchWindowMillis;
    batch(Command.newBuilder().setSpace(command), applied, millis);
  }

  @Override
  public void proposeWithNext(SpaceCommand command, Consumer<Verdict> applied) {
    long millis = loop.timings().shard().longBatchWindowMillis;
    batch(Command.newBuilder().setSpace(command), applied, millis);
  }

  @SuppressWarnings("unchecked") // Each kind of command has its own type of result.
  private <R> void batch(Command.Builder command, Consumer<R> applied, long windowMillis) {
    batched.add(new Proposal(stamp(command), (Consumer<Object>) applied));
    closeWindowWithin(windowMillis);
  }

  /**
   * A command that is sent after this call and then applied confirms as much as a ping does: a
   * majority has accepted it in this term, and all that was committed before it has been applied.
   */
  @Override
  public void confirmLazily(Runnable confirmed) {
    unconfirmed.add(confirmed);
    closeWindowWithin(0);
    countLazy();
  }

  private void countLazy() {
    if (windowClosesAtMillis != CLOSED && ++lazyInWindow == FULL_WINDOW) {
      loop.late(this::sendAllThatWaits);
    }
  }

  private void closeWindowWithin(long windowMillis) {
    long now = loop.millis();
    long millis = windowMillis;
    if (forecast.isWorthWaiting(now)) {
      millis = Math.max(millis, loop.timings().shard().piggybackMillis);
      windowRestsOnForecast = true;
    }
    if (millis == 0) {
      stopWaiting();
    } else if (now + millis < windowClosesAtMillis) {
      windowClosesAtMillis = now + millis;
      windowTimer.cancel();
      windowTimer = loop.after(millis, this::stopWaiting);
    }
  }

  private void stopWaiting() {
    if (windowRestsOnForecast) {
      windowRestsOnForecast = false;
      forecast.onTimeout(loop.millis());
    }
    sendAllThatWaits();
  }

  private void sendAllThatWaits() {
    proposeBatchNow();
    closeWindow().forEach(this::confirm);
  }

  /** Returns the confirmations that waited in it. */
  private List<Runnable> closeWindow() {
    if (windowRestsOnForecast) {
      windowRestsOnForecast = false;
      forecast.onPiggybacked();
    }
    if (windowClosesAtMillis != CLOSED) {
      windowClosesAtMillis = CLOSED;
      windowTimer.cancel();
      lazyInWindow = 0;
    }
    var waited = List.copyOf(unconfirmed);
    unconfirmed.clear();
    return waited;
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
    batched.forEach(proposal -> send(proposal.command, proposal.applied));
    batched.clear();
  }

  private void send(Command.Builder command, Consumer<Object> applied) {
    var confirmations = closeWindow();
    if (over) {
      return;
    }
    lastStamp = command.getTime();
    // A shard split calls end() although this node stays the Raft leader. Proposals made before
    // that are still applied, but their callbacks must not run.
    long proposedAtMillis = loop.millis();
    log.propose(
        command.build(),
        result -> {
          if (!over) {
            writeDelay.applied(proposedAtMillis);
            applied.accept(result);
          }
          for (int i = 0; i < confirmations.size() && !over; i++) {
            confirmations.get(i).run();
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
