package dev.fermata.core.shard;

import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.CopyProgress;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SplitCommand;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a shard that has no keys yet, and logs the steps of its parent's copy. Other requests wait,
 * and pass to the ordinary leader that {@code activated} starts.
 */
final class NewShardLeader implements Server {
  private static final Logger LOG = LoggerFactory.getLogger(NewShardLeader.class);

  private final Shard shard;
  private final Runnable activated;
  private boolean isActivated;

  NewShardLeader(Shard shard, Runnable activated) {
    this.shard = shard;
    this.activated = activated;
  }

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    var response = Response.newBuilder();
    if (request.hasCensus()) {
      reply.accept(response.setCensus(Census.getDefaultInstance()).build());
    } else if (request.hasCopy()) {
      var step = SplitCommand.newBuilder().setCopy(request.getCopy());
      shard.log.propose(
          Command.newBuilder().setSplit(step).build(),
          progress -> {
            if (request.getCopy().hasActivate() && shard.owned.shards() == 0) {
              LOG.error("Shard {} has lost the data of its split. Restore a backup", shard.number);
              return;
            }
            reply.accept(response.setCopy((CopyProgress) progress).build());
            if (shard.owned.shards() > 0 && !isActivated) {
              isActivated = true;
              activated.run();
            }
          });
    }
  }
}
