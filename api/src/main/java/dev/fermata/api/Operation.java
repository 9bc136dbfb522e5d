package dev.fermata.api;

import java.time.Duration;

/**
 * Something that an outside service does: {@code POST BASE_URL/name}, where the deploy gives the
 * service's base URL. A recorded answer is never fetched again.
 *
 * @param resent whether it is a keyed call, rather than a once call
 * @param timeout zero for none
 */
public record Operation<Q extends Record, A extends Record>(
    String service, String name, Class<A> answer, boolean resent, Duration timeout) {

  /** A once call: never sent twice, and so {@link CallFailed.Kind#LOST} if its sender dies. */
  public static <Q extends Record, A extends Record> Operation<Q, A> of(
      String service, String name, Class<A> answer) {
    return new Operation<>(service, name, answer, false, Duration.ZERO);
  }

  /** For a service that honours {@code Idempotency-Key}: sent again after a loss, under one key. */
  public Operation<Q, A> keyed() {
    return new Operation<>(service, name, answer, true, timeout);
  }

  /** Fails as {@link CallFailed.Kind#TIMED_OUT} unless it is answered in this time. */
  public Operation<Q, A> within(Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException("A timeout must be positive, but is " + timeout + ".");
    }
    return new Operation<>(service, name, answer, resent, timeout);
  }

  /** Leaves out the class, whose hash code differs between JVMs. */
  @Override
  public int hashCode() {
    return 31 * service.hashCode() + name.hashCode();
  }
}
