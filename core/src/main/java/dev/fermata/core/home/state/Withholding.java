package dev.fermata.core.home.state;

import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.service.IdempotencyKeys;
import java.time.Instant;

/** When a deed must wait for an operator, and what the operator is told. */
record Withholding(Intent intent, PastSends past) {
  private static final String KEY_EXPIRED = "key-expired";

  /** Whether this send could make a deed for the second time. A notice is harmless to repeat. */
  boolean isNeededFor(Grant grant) {
    if (intent.getQuestion() || !intent.getCancelledCall().isEmpty()) {
      return false;
    }
    return past.reliesOnKey(intent)
        ? past.hasKeyExpired(intent, grant.wallMillis())
        : grant.restored().test(intent.getService()) && !intent.getDetached();
  }

  String cause() {
    return past.reliesOnKey(intent)
        ? "it may have arrived at %s, and its service may have forgotten its key since"
            .formatted(Instant.ofEpochMilli(past.firstWallMillis()))
        : "the cluster that was backed up may have sent it";
  }

  Paused pause() {
    if (!past.reliesOnKey(intent)) {
      return Restores.pauseBefore(intent);
    }
    var detail =
        ("The deed %s/%s, with the key %s, is not sent again: %s. If the service has acted, answer"
                + " the call by hand. Then resume the workflow, which sends the call if it is still"
                + " open.")
            .formatted(
                intent.getService(),
                intent.getOperation(),
                IdempotencyKeys.of(intent),
                past.state().getLastError());
    return Paused.newBuilder().setReason(KEY_EXPIRED).setDetail(detail).build();
  }
}
