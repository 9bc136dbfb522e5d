package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * An open call with a timeout.
 *
 * @param madeAt in shard time
 * @param isPatient whether it is a vote whose timeout begins anew while it only waits for its turn
 */
public record AwaitedCall(
    String service, String operation, long madeAt, long timeoutMillis, boolean isPatient) {
  /** How many of these calls await an answer from their service, with or without a timeout. */
  public static int countIn(CallTable table) {
    int count = 0;
    for (var entry : table.open) {
      count += entry.delivery == null ? 0 : 1;
    }
    return count;
  }

  public static @Nullable AwaitedCall of(CallTable table, ByteString call) {
    var entry = table.find(call);
    if (entry == null || entry.delivery == null || !entry.isOpen() || entry.deadline == 0) {
      return null;
    }
    var intent = entry.delivery.intent;
    long timeout = intent.getTimeoutMillis();
    return new AwaitedCall(
        intent.getService(),
        intent.getOperation(),
        entry.deadline - timeout,
        timeout,
        intent.getPrepares().getPatient());
  }
}
