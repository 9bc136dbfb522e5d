package dev.fermata.core.admission;

import java.util.Optional;

/**
 * Lets the owner of a flow hold it back, for a reason that the lane cannot see. The tasks wait in
 * the lane's scheduler, which asks again at least once in each step of its limit.
 */
public interface Gate {
  /** Whether one more may start now. */
  boolean isOpen();

  /** One has started. */
  void passed();

  /** What a client is told whose start has waited here in vain. Empty if nothing is held back. */
  default Optional<String> reason() {
    return Optional.empty();
  }
}
