package dev.fermata.core.home.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/** Charges one service's calls in flight to the lane's memory, and says how many more will fit. */
final class CallMemory {
  /** Smaller requests are covered by {@link #CALL_BYTES}. */
  private static final int MIN_CHARGED_BYTES = 2 << 10;

  /** About the heap that a call in flight takes at its sender, with its connection. */
  private static final int CALL_BYTES = 3 << 10;

  /** Calls are charged in lots of this many, so a service may always have fewer in flight. */
  private static final int CALLS_IN_A_LOT = 64;

  private final MemoryBudget.Account account;

  /** The sizes of the large requests that are being sent. */
  private final Map<ByteString, Integer> charged = new HashMap<>();

  private long chargedLots;

  /** The next requests are expected to be as large. */
  private int lastRequestBytes;

  CallMemory(MemoryBudget budget) {
    account = budget.open(MemoryBudget.Use.REQUESTS_IN_FLIGHT);
  }

  /**
   * How many more calls fit. It is the largest long if they are small and there is any room.
   *
   * @param coming the calls that have been let through, and whose requests are not charged yet
   */
  long room(int coming) {
    if (lastRequestBytes < MIN_CHARGED_BYTES) {
      boolean holdsLittle = charged.isEmpty() && chargedLots == 0;
      return holdsLittle || account.room() > 0 ? Long.MAX_VALUE : 0;
    }
    return account.room() / lastRequestBytes + (charged.isEmpty() ? 1 : 0) - coming;
  }

  boolean hasOnlySmallRequests() {
    return charged.isEmpty() && lastRequestBytes < MIN_CHARGED_BYTES;
  }

  void setCalls(long calls) {
    long lots = calls / CALLS_IN_A_LOT;
    if (lots != chargedLots) {
      account.add((lots - chargedLots) * CALLS_IN_A_LOT * CALL_BYTES);
      chargedLots = lots;
    }
  }

  void expect(int requestBytes) {
    lastRequestBytes = Math.max(lastRequestBytes, requestBytes);
  }

  void charge(ByteString call, int requestBytes) {
    lastRequestBytes = requestBytes;
    if (requestBytes >= MIN_CHARGED_BYTES && charged.putIfAbsent(call, requestBytes) == null) {
      account.add(requestBytes);
    }
  }

  void release(ByteString call) {
    var bytes = charged.isEmpty() ? null : charged.remove(call);
    if (bytes != null) {
      account.add(-bytes);
    }
  }

  void close() {
    account.close();
  }
}
