package dev.fermata.verification.checker;

import dev.fermata.verification.history.Event.Fault;
import java.util.List;

/**
 * The faults of a run, which explain some repeated calls and timeouts. Each counts for a while
 * after it has ended.
 */
record Faults(List<Fault> all, long lingerMicros) {

  boolean anyDuring(long from, long to) {
    return all.stream().anyMatch(fault -> overlaps(fault, from, to));
  }

  boolean anyFailureDuring(long from, long to) {
    return all.stream()
        .anyMatch(fault -> fault.kind() != Fault.Kind.STOP && overlaps(fault, from, to));
  }

  /** Whether one freeze could have held a worker up for all of this time. */
  boolean frozenThroughout(long from, long to) {
    return all.stream()
        .anyMatch(fault -> fault.kind() == Fault.Kind.FREEZE && overlaps(fault, to, from));
  }

  private boolean overlaps(Fault fault, long from, long to) {
    return fault.beganAt() <= to && from - lingerMicros <= fault.endedAt();
  }
}
