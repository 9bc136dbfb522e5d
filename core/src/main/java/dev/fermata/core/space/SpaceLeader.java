package dev.fermata.core.space;

import dev.fermata.core.port.Loop;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import java.util.function.Consumer;

/** Answers for a shard's space while its replica leads. */
public final class SpaceLeader {
  /** The shard's log. */
  public interface Host {
    void propose(SpaceCommand command, Consumer<Verdict> applied);

    void confirm(Runnable confirmed);
  }

  public SpaceLeader(Space space, Loop loop, Router router, Host host) {}

  public void serve(SpaceRequest request, Consumer<SpaceResponse> reply) {}

  public void close() {}
}
