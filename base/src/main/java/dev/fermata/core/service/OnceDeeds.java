package dev.fermata.core.service;

import dev.fermata.api.Operation;
import dev.fermata.core.schema.Intent;

/**
 * The rule that a once call with side effects must be a POST or a PATCH. HTTP lets any proxy repeat
 * a request with an idempotent method (RFC 9110, section 9.2.2), and nginx and Squid do so by
 * default. No sender can promise that such a request arrives at most once.
 */
public final class OnceDeeds {
  private OnceDeeds() {}

  /** Whether a proxy may repeat a request with this method. The empty string stands for POST. */
  public static boolean isRepeatable(String method) {
    return !(method.isEmpty() || method.equals("POST") || method.equals("PATCH"));
  }

  public static boolean isRefused(Intent call) {
    return call.getKind() == Intent.Kind.ONCE
        && !call.getQuestion()
        && isRepeatable(call.getHttp().getMethod());
  }

  public static boolean isRefused(Operation<?, ?> operation) {
    return !operation.resent()
        && !operation.isQuestion()
        && isRepeatable(operation.options().method());
  }

  /** Says why a call with this method is refused, and what its author can do. */
  public static String explain(String method) {
    return ("An at-most-once call with side effects must be a POST or a PATCH, since a proxy may repeat a"
            + " %s. Add keyed() to the operation if it is safe to repeat, or question() if it"
            + " changes nothing.")
        .formatted(method);
  }
}
