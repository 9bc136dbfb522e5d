package dev.fermata.core.program;

import dev.fermata.core.schema.Chunk;
import dev.fermata.core.schema.ProgramCommand;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.ProgramResponse;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    var response = ProgramResponse.newBuilder();
    var command = ProgramCommand.newBuilder().setVersion(request.getVersion());
    Runnable respond = () -> reply.accept(response.build());
    switch (request.getKindCase()) {
      case STORE -> {
        var chunk = request.getStore();
        if (find(chunk) != null
            && jarStore.uploadedIn(chunk.getProgram()) >= request.getVersion()) {
          respond.run();
        } else {
          host.propose(command.setStore(chunk).build(), respond);
        }
      }
      case FETCH -> {
        var chunk = find(request.getFetch());
        reply.accept((chunk == null ? response : response.setChunk(chunk)).build());
      }
      case NEXT_AFTER ->
          reply.accept(response.setNext(jarStore.next(request.getNextAfter())).build());
      case REMOVE -> host.propose(command.setRemove(request.getRemove()).build(), respond);
      case SURVEY, KIND_NOT_SET -> respond.run();
    }
  }

  private @Nullable Chunk find(Chunk named) {
    return jarStore.find(named.getProgram(), named.getIndex());
  }
}
