package dev.fermata.core.program;

import dev.fermata.core.schema.ProgramCommand;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.ProgramResponse;
import java.util.function.Consumer;

/**
 * Serves requests for a {@link JarStore}. Chunks never change, so reads need no leadership check.
 */
public final class JarStoreLeader {
  /** The shard that contains the store. */
  public interface Host {
    void propose(ProgramCommand command, Runnable applied);
  }

  private final JarStore jarStore;
  private final Host host;

  public JarStoreLeader(JarStore jarStore, Host host) {
    this.jarStore = jarStore;
    this.host = host;
  }

  public void serve(ProgramRequest request, Consumer<ProgramResponse> reply) {
    var named = request.hasStore() ? request.getStore() : request.getFetch();
    var kept = jarStore.find(named.getProgram(), named.getIndex());
    var nothing = ProgramResponse.getDefaultInstance();
    if (request.hasStore() && kept == null) {
      var command = ProgramCommand.newBuilder().setStore(named).build();
      host.propose(command, () -> reply.accept(nothing));
    } else if (request.hasFetch() && kept != null) {
      reply.accept(ProgramResponse.newBuilder().setChunk(kept).build());
    } else {
      reply.accept(nothing);
    }
  }
}
