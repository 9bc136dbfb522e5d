package dev.fermata.core.frontend;

import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes of the requests that a lane has sent to homes and that are not answered yet.
 * There is a separate bound for each class and shard, so neither starts nor a shard without a
 * leader can crowd out answers.
 */
final class PendingBytes {
  private record Account(Priority priority, int shard) {}

  private final LaneScheduler scheduler;
  private final Map<Account, Long> held = new HashMap<>();

  PendingBytes(LaneScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Counts a body's bytes until its request completes. If the bound is reached, refuses the request
   * and returns false.
   */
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
