package dev.fermata.core.backup;

import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.function.Consumer;

/**
 * Leads a shard while its cluster is being restored, in place of the ordinary leader. It only loads
 * pieces of the backup. Other requests wait, and pass to the ordinary leader when that starts.
 */
public final class RestoreLeader implements Server {
  private static final int CLEARED_AT_ONCE = 256;
  private static final int CLEARING_COMMANDS = 16;

  /** A shard follows its archive again this long after a restore was interrupted. */
  private static final long CLOSER_PATIENCE_MILLIS = 120_000;

  /** An empty piece that only a shard which has all of its pieces acknowledges. */
  static final Piece AFTER_THE_LAST = Piece.newBuilder().setNumber(RestoreProgress.ALL - 1).build();

  private final RestoreProgress progress;
  private final Log<Command, Object> log;
  private final Router router;
  private final Loop loop;
  private final Loop.Timer ticker;
  private boolean closed;
  private long beingClosedUntilMillis = Long.MIN_VALUE;

  /** Calls {@code open} once every shard is loaded. */
  public RestoreLeader(
      RestoreProgress progress, Log<Command, Object> log, Router router, Loop loop, Runnable open) {
    this.progress = progress;
    this.log = log;
    this.router = router;
    this.loop = loop;
    this.ticker =
        loop.every(
            loop.timings().shard().restorePollMillis,
            () -> {
              if (!router.view().getRestoring() && !progress.isLoading()) {
                end(open);
              }
            });
  }

  private void end(Runnable open) {
    ticker.cancel();
    discardQuietTime(
        () -> {
          if (!closed) {
            open.run();
          }
        });
  }

  /**
   * Logs an empty command. An ordinary leader adds the time since the last command to shard time,
   * and timers must not count the time for which the shard has waited for the restore.
   */
  private void discardQuietTime(Runnable then) {
    log.propose(Command.getDefaultInstance(), _ -> then.run());
  }

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    var response = Response.newBuilder();
    if (request.hasCensus()) {
      reply.accept(response.setCensus(Census.getDefaultInstance()).build());
    } else if (request.getBackup().hasLoad()) {
      if (request.getBackup().getCloses()) {
        beingClosedUntilMillis = loop.millis() + CLOSER_PATIENCE_MILLIS;
      }
      load(request.getBackup().getLoad(), it -> reply.accept(response.setBackup(it).build()));
    }
  }

  public void close() {
    closed = true;
    ticker.cancel();
  }

  private void load(Piece piece, Consumer<BackupResponse> reply) {
    long loaded = progress.loaded();
    if (piece.getNumber() < loaded) {
      Runnable done = () -> reply.accept(report());
      if (piece.equals(AFTER_THE_LAST)) {
        discardQuietTime(done); // Another leader may be the one that opens the shard.
      } else {
        done.run();
      }
    } else if (piece.getNumber() > loaded || loaded == RestoreProgress.ALL) {
      // A deposed leader has not seen the pieces that its successor took.
      log.confirm(() -> reply.accept(Backups.refusal("it waits for piece " + loaded)));
    } else if (progress.isClearing()) {
      clearSome(() -> load(piece, reply));
    } else {
      var command = Command.newBuilder().setRestore(piece);
      if (piece.getLast()) {
        command.getRestoreBuilder().setRestoredInto(router.view().getCluster());
      }
      if (piece.getLast() && !piece.getLastState()) {
        command
            .getRestoreBuilder()
            .setRestoredWallMillis(Math.max(1, loop.wallMillis()))
            .setJudgesOpenCalls(true);
      }
      log.propose(command.build(), _ -> reply.accept(report()));
    }
  }

  /** Each command is short, and several share a round trip. Those past the end do nothing. */
  private void clearSome(Runnable then) {
    var step = Piece.newBuilder().setNumber(-1).setMaxCleared(CLEARED_AT_ONCE);
    var command = Command.newBuilder().setRestore(step).build();
    for (int i = 1; i < CLEARING_COMMANDS; i++) {
      log.propose(command, _ -> {});
    }
    log.propose(command, _ -> then.run());
  }

  private BackupResponse report() {
    return BackupResponse.newBuilder()
        .setProgress(
            progress.report().toBuilder().setBeingClosed(loop.millis() < beingClosedUntilMillis))
        .build();
  }
}
