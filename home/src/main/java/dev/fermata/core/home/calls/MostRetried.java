package dev.fermata.core.home.calls;

import static java.util.Comparator.comparingInt;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.CallQueue.Retry;
import dev.fermata.core.home.state.CallQueue.Section;
import java.util.ArrayList;
import java.util.List;

/**
 * The few waiting calls of one service that have failed most often. They get up to half of the
 * service's retry budget.
 *
 * <p>The call queue alone gives each call one attempt in turn. If a service needs many attempts for
 * every call, the first success would then come only after the whole backlog had had that many. The
 * other half of the budget stays with the queue, so calls that always fail cannot starve the rest.
 */
final class MostRetried {
  private static final int MAX_CALLS = 16;

  /** A call that has failed more often is assumed to fail always, and makes room for others. */
  private static final int MAX_FAILURES = 32;

  /** Those with the most failures come first. */
  private final List<Retry> retries = new ArrayList<>();

  /** For each section of the queue, how many of its tokens these calls have yet to match. */
  private final int[] shares = new int[Section.values().length];

  void add(Retry retry) {
    if (retry.failures() <= MAX_FAILURES) {
      retries.add(retry);
      retries.sort(comparingInt(Retry::failures).reversed());
      if (retries.size() > MAX_CALLS) {
        retries.removeLast();
      }
    }
  }

  void remove(ByteString call) {
    if (!retries.isEmpty()) {
      retries.removeIf(retry -> retry.call().getCall().equals(call));
    }
  }

  void queueSpent(Section turn, int tokens) {
    shares[turn.ordinal()] = Math.min(MAX_CALLS, shares[turn.ordinal()] + tokens);
  }

  /**
   * The due calls that may use this section's turn, with the most failures first. They are those of
   * that section, so that no other section gets less. Held calls are served before all others, so
   * any retry may use their turn.
   */
  List<Retry> dueIn(Section turn, long now) {
    return retries.stream()
        .filter(retry -> retry.due() <= now && (retry.section() == turn || turn == Section.HELD))
        .toList();
  }

  /** Counts one token against these calls' share. Returns false if that is used up. */
  boolean trySpend(Section turn) {
    if (shares[turn.ordinal()] == 0) {
      return false;
    }
    shares[turn.ordinal()]--;
    return true;
  }
}
