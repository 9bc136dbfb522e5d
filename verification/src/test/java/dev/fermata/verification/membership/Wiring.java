package dev.fermata.verification.membership;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Makes one once call. */
public final class Wiring {
  public record Nothing() {}

  static final Operation<Nothing, Nothing> WIRE = Operation.of("bank", "wire", Nothing.class);

  private Wiring() {}

  @Workflow
  public static Nothing wire(Flow flow, Nothing nothing) {
    try {
      return flow.call(WIRE, nothing);
    } catch (CallFailed e) {
      throw flow.abort(e.kind().name());
    }
  }
}
