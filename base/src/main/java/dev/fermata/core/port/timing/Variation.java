package dev.fermata.core.port.timing;

/** Chooses the value of each timing that is not derived from another. */
public interface Variation {
  /** Keeps the production values. */
  Variation NONE = production -> production;

  /** Returns a positive value, in the unit of the production value. */
  long of(long production);

  /** Returns the load above which a mechanism is used. It may be 0, so that light loads use it. */
  default long ofThreshold(long production) {
    return production;
  }
}
