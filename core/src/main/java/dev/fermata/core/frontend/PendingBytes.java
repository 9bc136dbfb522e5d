package dev.fermata.core.frontend;

import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bodies that a lane holds while their homes have not answered. Each class has its own
 * bound for each shard, so neither starts nor a shard without a leader can keep answers out.
 */
final class PendingBytes {
  private record Account(Priority priority, int shard) {}

  private final LaneScheduler scheduler;
  private final Map<Account, Long> held = new HashMap<>();

  PendingBytes(LaneScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Counts a body in until its request ends, or refuses the request and returns false. */
  boolean hold(Priority priority, int shard, int bytes, ClientRequest<?> clientRequest) {
    var account = new Account(priority, shard);
    if (held.getOrDefault(account, 0L) >= scheduler.budgets().queueBytes() / 4) {
      scheduler.countRefusal(priority, Cause.PENDING_BYTES);
      clientRequest.refuseForOverload();
      return false;
    }
    held.merge(account, (long) bytes, Long::sum);
    clientRequest.atEnd(() -> held.merge(account, (long) -bytes, Long::sum));
    return true;
  }
}
