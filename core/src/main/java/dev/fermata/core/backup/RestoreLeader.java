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

  private final RestoreProgress progress;
  private final Log<Command, Object> log;
  private final Loop.Timer ticker;

  /** Calls {@code open} once every shard is loaded. */
  public RestoreLeader(
      RestoreProgress progress, Log<Command, Object> log, Router router, Loop loop, Runnable open) {
    this.progress = progress;
    this.log = log;
    this.ticker =
        loop.every(
            loop.timings().shard().restorePollMillis,
            () -> {
              if (!router.view().getRestoring()) {
                open.run();
              }
            });
  }

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    var response = Response.newBuilder();
    if (request.hasCensus()) {
      reply.accept(response.setCensus(Census.getDefaultInstance()).build());
    } else if (request.getBackup().hasLoad()) {
      load(request.getBackup().getLoad(), it -> reply.accept(response.setBackup(it).build()));
    }
  }

  public void close() {
    ticker.cancel();
  }

  private void load(Piece piece, Consumer<BackupResponse> reply) {
    long loaded = progress.loaded();
    if (piece.getNumber() < loaded) {
      reply.accept(BackupResponse.getDefaultInstance());
    } else if (piece.getNumber() > loaded || loaded == Long.MAX_VALUE) {
      // A deposed leader has not seen the pieces that its successor took.
      log.confirm(() -> reply.accept(Backups.refusal("it waits for piece " + loaded)));
    } else {
      log.propose(
          Command.newBuilder().setRestore(piece).build(),
          _ -> reply.accept(BackupResponse.getDefaultInstance()));
    }
  }
}
