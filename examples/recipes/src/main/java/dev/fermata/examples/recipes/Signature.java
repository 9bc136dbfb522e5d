package dev.fermata.examples.recipes;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A webhook: the service accepts the call, and posts its answer days later. */
public final class Signature {
  public record Document(String title, String signer) {}

  public record Signed(String certificate) {}

  static final Operation<Document, Signed> SIGN =
      Operation.of("notary", "requests", Signed.class)
          .keyed()
          .within(Duration.ofDays(7))
          .onCancel("withdrawals");

  @Workflow
  public static Signed sign(Flow flow, Document document) {
    try {
      return flow.call(SIGN, document);
    } catch (CallFailed e) {
      throw flow.abort(e.kind() == CallFailed.Kind.TIMED_OUT ? "not-signed-in-time" : "declined");
    }
  }

  private Signature() {}
}
