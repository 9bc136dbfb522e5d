package dev.fermata.examples.classics.probes;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import org.jspecify.annotations.Nullable;

/**
 * Where a test holds workflows, to let them go when it likes. It speaks as Tidewell does to its
 * approver, so that the same stub serves. The request holds nothing observed, so a rewind must not
 * send it again.
 */
public final class Gate {
  public record Knock(String order, String buyer, long listValue) {}

  public record Pass(String ref) {}

  /** A question, since it approves nothing. The late answer to a deed would count as a reply. */
  public static final Operation<Knock, Pass> APPROVE =
      Operation.of("approver", "approve", Pass.class).keyed().question();

  private Gate() {}

  /** The reference of the answer, or null if the workflow is not gated. */
  static @Nullable String pass(Flow flow, boolean gated) {
    return gated ? flow.call(APPROVE, knock(flow)).ref() : null;
  }

  static Knock knock(Flow flow) {
    return new Knock(flow.id(), "", 0);
  }
}
