package dev.fermata.stubs;

import org.jspecify.annotations.Nullable;

/**
 * How a service speaks HTTP, beside what its {@link Behaviour} decides.
 *
 * @param throttleRate how often a request gets 429, with a {@code Retry-After} of one second
 * @param downSupplier a supplier whose every request fails
 */
public record HttpBehaviour(
    int successStatus, int failureStatus, double throttleRate, @Nullable String downSupplier) {
  static final HttpBehaviour STANDARD = new HttpBehaviour(200, 500, 0, null);
  static final int RETRY_AFTER_SECONDS = 1;
}
