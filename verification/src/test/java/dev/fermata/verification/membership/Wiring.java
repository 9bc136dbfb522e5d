package dev.fermata.verification.membership;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Makes one once call, or leaves that to a child. */
public final class Wiring {
  public record Nothing() {}

  public record Child(String id) {}

  static final Operation<Nothing, Nothing> WIRE = Operation.of("bank", "wire", Nothing.class);

  static final Operation<Child, Nothing> TELL = Operation.of("bank", "tell", Nothing.class);

  private Wiring() {}

  @Workflow
  public static String delegate(Flow flow, Nothing nothing) {
    var child = "child-" + flow.id();
    flow.startAfterCommit(child, "wire", nothing);
    flow.put(Channels.named("children", Nothing.class).at(child), nothing);
    flow.callAfterCommit(TELL, new Child(child));
    return child;
  }

  @Workflow
  public static Nothing wire(Flow flow, Nothing nothing) {
    return callOrAbort(flow, WIRE);
  }

  @Workflow
  public static String delegateToMany(Flow flow, Nothing nothing) {
    for (int i = 0; i < 990; i++) {
      flow.startAfterCommit(flow.id() + "-" + i, "wire", nothing);
    }
    return delegate(flow, nothing);
  }

  @Workflow
  public static Nothing hurry(Flow flow, Nothing nothing) {
    return callOrAbort(flow, WIRE.within(Duration.ofSeconds(2)));
  }

  private static Nothing callOrAbort(Flow flow, Operation<Nothing, Nothing> operation) {
    try {
      return flow.call(operation, new Nothing());
    } catch (CallFailed e) {
      throw flow.abort(e.kind().name());
    }
  }
}
