package dev.fermata.core.shard;

import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Loaded;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.function.Consumer;

/**
 * Keeps other releases from running a shard's workflows, while a cluster is upgraded.
 *
 * <p>Invariant: only a worker of the leader's release loads a journal or adds to it. A shard's
 * format never falls, so no build replays what a later one has recorded.
 */
record ReleaseFilter(Router router, Server next) implements Server {
  /** No workflow has it. */
  private static final long NO_REVISION = -1;

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    if (request.hasHome()) {
      serveHome(request, reply);
    } else if (request.getBackup().hasOpen() || request.getInspect().hasExtract()) {
      next.serve(request, response -> reply.accept(withFormat(response)));
    } else {
      next.serve(request, reply);
    }
  }

  /** An image or a history says which release can read it. */
  private Response withFormat(Response response) {
    var named = response.toBuilder();
    if (response.hasBackup()) {
      named.getBackupBuilder().setFormat(router.format());
    } else if (response.hasInspect()) {
      named.getInspectBuilder().getExtractedBuilder().setFormat(router.format());
    }
    return named.build();
  }

  private void serveHome(Request request, Consumer<Response> reply) {
    var home = request.getHome();
    if (Formats.named(request.getFormat()) == router.format()) {
      next.serve(request, reply);
    } else if (home.hasStart() || home.hasChild()) {
      next.serve(underOwnRules(request), reply);
    } else if (home.hasAppend()) {
      var emptied = request.toBuilder();
      emptied.getHomeBuilder().setAppend(tooLate(home.getAppend()));
      next.serve(emptied.build(), reply);
    } else if (home.hasLoad()) {
      reply.accept(of(HomeResponse.newBuilder().setLoaded(Loaded.getDefaultInstance())));
    } else if (home.hasMigrate()) {
      reply.accept(of(HomeResponse.newBuilder().setMigrated(false)));
    } else {
      next.serve(request, reply);
    }
  }

  /** A start names the rules of the release that will run it, whichever node has taken it in. */
  private static Request underOwnRules(Request request) {
    var own = request.toBuilder();
    var home = own.getHomeBuilder();
    (home.hasStart() ? home.getStartBuilder() : home.getChildBuilder())
        .setEncoding(Encoder.VERSION);
    return own.build();
  }

  /**
   * An append that changes nothing. It still goes through the log, since an earlier leader may have
   * applied the real one. Its sender is then told of the calls that only it can send.
   */
  private static Append tooLate(Append append) {
    return Append.newBuilder()
        .setWorkflow(append.getWorkflow())
        .setRevision(NO_REVISION)
        .setNonce(append.getNonce())
        .setWorker(append.getWorker())
        .build();
  }

  private static Response of(HomeResponse.Builder response) {
    return Response.newBuilder().setHome(response).build();
  }
}
