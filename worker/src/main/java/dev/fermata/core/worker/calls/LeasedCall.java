package dev.fermata.core.worker.calls;

import dev.fermata.core.schema.Intent;
import dev.fermata.core.service.IdempotencyKeys;

/**
 * A call that a worker has claimed.
 *
 * @param trace a W3C traceparent, or empty
 */
public record LeasedCall(String workflow, String trace, Intent intent, long lease) {
  /** A notice, a confirm or a release has a token of its own, since a worker must answer it. */
  public String token() {
    return new ReplyToken(workflow, intent.getCall()).text();
  }

  /** Its {@code Fermata-Call}. */
  public String name() {
    return IdempotencyKeys.of(IdempotencyKeys.subjectOf(intent));
  }

  /** Its {@code Idempotency-Key}. */
  public String key() {
    return IdempotencyKeys.of(intent);
  }
}
