package dev.fermata.stubs;

import org.jspecify.annotations.Nullable;

/**
 * How a service treats its requests. The rates are chances for each request, from 0 to 1.
 *
 * @param latencyMillis from a request to its answer, unless the order's id names a {@link Due} time
 * @param denialRate how often a credit check or an approval says no
 * @param failureRate how often the answer is a 500
 * @param dropRate how often the connection is broken without an answer
 * @param termsBytes the size of a quote's terms
 * @param silentSupplier a supplier that takes requests and never answers
 */
public record Behaviour(
    Delivery delivery,
    long latencyMillis,
    double denialRate,
    double failureRate,
    double dropRate,
    int termsBytes,
    @Nullable String silentSupplier) {

  public static final Behaviour PROMPT = new Behaviour(Delivery.DIRECT, 0, 0, 0, 0, 16, null);

  /** How an answer gets to the cluster. */
  public enum Delivery {
    /** In the response. */
    DIRECT,
    /** A 202 at once, and the answer is posted later. */
    CALLBACK,
    /** A 202 at once, and the answer is posted at a random moment within the latency. */
    SCATTERED,
    /** A 202 at once, and the answer is posted when it is released or {@link Due}. */
    HELD
  }

  public Behaviour {
    if (delivery == null || latencyMillis < 0 || termsBytes < 0) {
      throw new IllegalArgumentException(
          "A behaviour needs a delivery (DIRECT, CALLBACK, SCATTERED or HELD), and no negative sizes.");
    }
  }

  public Behaviour by(Delivery how) {
    return new Behaviour(
        how, latencyMillis, denialRate, failureRate, dropRate, termsBytes, silentSupplier);
  }

  public Behaviour after(long millis) {
    return new Behaviour(
        delivery, millis, denialRate, failureRate, dropRate, termsBytes, silentSupplier);
  }

  public Behaviour denying(double rate) {
    return new Behaviour(
        delivery, latencyMillis, rate, failureRate, dropRate, termsBytes, silentSupplier);
  }

  public Behaviour failing(double rate) {
    return new Behaviour(
        delivery, latencyMillis, denialRate, rate, dropRate, termsBytes, silentSupplier);
  }

  public Behaviour dropping(double rate) {
    return new Behaviour(
        delivery, latencyMillis, denialRate, failureRate, rate, termsBytes, silentSupplier);
  }

  public Behaviour withTerms(int bytes) {
    return new Behaviour(
        delivery, latencyMillis, denialRate, failureRate, dropRate, bytes, silentSupplier);
  }

  public Behaviour silentAs(@Nullable String supplier) {
    return new Behaviour(
        delivery, latencyMillis, denialRate, failureRate, dropRate, termsBytes, supplier);
  }
}
