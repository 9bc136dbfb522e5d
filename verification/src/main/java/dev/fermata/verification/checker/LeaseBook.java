package dev.fermata.verification.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Judges the leases that workers were given, from what the workers saw alone. A lease is surely in
 * force from when its worker got it, until its length has passed since the worker sent the claim or
 * the last heartbeat that was granted. Two such spans of one call must not overlap. Times are in
 * microseconds. It is not thread-safe.
 */
public final class LeaseBook {
  /** One lease of one call. */
  public final class Lease {
    private final String call;
    private final String id;
    private final long length;
    private final long from;
    private long until;
    private long endedAt = Long.MAX_VALUE;

    private Lease(String call, String id, long length, long askedAt, long from) {
      this.call = call;
      this.id = id;
      this.length = length;
      this.from = from;
      this.until = askedAt + length;
    }

    /** A heartbeat or a repeat of the claim, which was sent at this time, has been granted. */
    public void renewed(long askedAt) {
      until = Math.max(until, askedAt + length);
      judge(this);
    }

    /** Its worker is about to send a response that ends it. */
    public void giveUp(long now) {
      endedAt = Math.min(endedAt, now);
    }

    public boolean surelyLastsUntil(long time) {
      return time < end();
    }

    private long end() {
      return Math.min(until, endedAt);
    }

    @Override
    public String toString() {
      return "%s from %d to %d".formatted(id, from, end());
    }
  }

  private final Map<String, List<Lease>> byCall = new HashMap<>();
  private final Consumer<String> violation;

  public LeaseBook(Consumer<String> violation) {
    this.violation = violation;
  }

  /**
   * Notes a call that a worker has got.
   *
   * @param askedAt a time before which the lease cannot have begun
   */
  public Lease leased(String call, String id, boolean once, long length, long askedAt, long now) {
    var lease = new Lease(call, id, length, askedAt, now);
    var leases = byCall.computeIfAbsent(call, _ -> new ArrayList<>());
    if (once && !leases.isEmpty()) {
      violation.accept("the once call %s was leased again: %s, %s".formatted(call, leases, lease));
    }
    leases.add(lease);
    judge(lease);
    return lease;
  }

  private void judge(Lease lease) {
    for (var other : byCall.getOrDefault(lease.call, List.of())) {
      if (!other.id.equals(lease.id)
          && Math.max(other.from, lease.from) < Math.min(other.end(), lease.end())) {
        violation.accept(
            "%s had two leases at once: %s, and %s".formatted(lease.call, other, lease));
      }
    }
  }
}
