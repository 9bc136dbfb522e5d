package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Reclaim;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leases on one workflow's calls. A leased call is being sent like any other, but its {@link
 * Owner} is a lease and no process. The lease is known by the nonce of the reclaim that granted it,
 * and its end is handled as the loss of a sender.
 *
 * <p>Invariant: a lease ends in shard time, which never runs faster than real time, and one that
 * has ended is never renewed.
 */
public record Leases(CallTable table) {
  /** Begins the leases of a reclaim, or renews them if it is a repeat. Returns those in force. */
  public List<Intent> begin(List<Intent> given, long lease, long time) {
    return given.stream().filter(intent -> renew(intent.getCall(), lease, time)).toList();
  }

  /** Lets a lease begin anew, and returns false if it has ended. */
  public boolean renew(ByteString call, long lease, long time) {
    var entry = table.find(call);
    var holder = holderOf(entry, lease, time);
    if (entry == null || holder == null) {
      return false;
    }
    var renewed = holder.toBuilder();
    renewed.getLeaseBuilder().setEndsAt(time + holder.getLease().getMillis());
    entry.delivery().renewLease(renewed.build());
    table.changed(entry);
    return true;
  }

  /** The intent of a call while this lease on it lasts, or null. */
  public @Nullable Intent intentOf(ByteString call, long lease, long time) {
    var entry = table.find(call);
    return entry == null || holderOf(entry, lease, time) == null ? null : entry.delivery().intent();
  }

  /** Whether the lease that this reclaim names has a once call which no worker can have got. */
  public boolean holdsBackACall(Reclaim loss) {
    return table.unanswered().stream()
        .map(entry -> entry.delivery)
        .anyMatch(it -> it != null && loss.getLost().equals(it.owner()) && it.wasHeldFrom(loss));
  }

  /** Whether a worker has this call, or had it under a lease whose end is not yet recorded. */
  public boolean isOut(ByteString call) {
    var entry = table.find(call);
    var owner = entry == null || entry.delivery == null ? null : entry.delivery.owner();
    return owner != null && owner.hasLease();
  }

  /** Whether the call was cancelled or has timed out, so that a 202 for it comes too late. */
  public boolean isGivenUp(ByteString call) {
    var entry = table.find(call);
    return entry != null
        && entry.delivery != null
        && (entry.isCancelled() || entry.hasTimedOut())
        && !entry.delivery.terms().getHttp().getAcceptedIsAnswer();
  }

  /** An attempt at a call that no branch waits for. Only its own timeout can end it. */
  public record DetachedAttempt(ByteString call, long lease, long timeoutMillis) {}

  public List<DetachedAttempt> detachedAttempts() {
    if (!table.hasDetached() || !table.isSending()) {
      return List.of();
    }
    var attempts = new ArrayList<DetachedAttempt>(0);
    for (var entry : table.detached) {
      var owner = entry.delivery().owner();
      if (owner != null && owner.hasLease()) {
        long timeout = WorkflowTimings.detachedTimeoutMillis(entry.delivery().timeoutMillis());
        attempts.add(new DetachedAttempt(entry.call, entry.delivery().nonce(), timeout));
      }
    }
    return attempts;
  }

  /** The size of the request of a call that waits to be leased. */
  public int requestBytes(ByteString call) {
    var entry = table.find(call);
    return entry == null ? 0 : entry.delivery().intent().getRequest().size();
  }

  private static @Nullable Owner holderOf(@Nullable CallEntry entry, long lease, long time) {
    if (entry == null || entry.delivery == null || !entry.delivery.wasGivenBy(lease)) {
      return null;
    }
    var owner = entry.delivery.owner();
    return owner != null && owner.hasLease() && !hasEnded(owner, time) ? owner : null;
  }

  public static boolean hasEnded(Owner holder, long time) {
    return holder.getLease().hasEndsAt() && holder.getLease().getEndsAt() <= time;
  }
}
