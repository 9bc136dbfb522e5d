package dev.fermata.core.home.calls;

import dev.fermata.core.port.timing.WorkflowTimings;

/**
 * Tracks the health of one service at one home. It combines a retry budget, as in Finagle and gRPC,
 * with a circuit breaker.
 *
 * <p>Each detached call, and each late retry, spends a token. Successes earn tokens, and time earns
 * a few. So however many calls wait, such attempts stay within a fixed multiple of the successful
 * ones, plus a small constant rate. The first few attempts of a call that a branch waits for are
 * urgent, and need no token while the service is up. Once it is down they need a token too, and
 * serve as probes until one succeeds.
 */
final class ServiceHealth {
  private static final int MAX_TOKENS = 200;

  /** Retries are not held back while at least one attempt in six succeeds. */
  private static final int TOKENS_PER_SUCCESS = 5;

  /**
   * A service is down only after this many failures and {@code serviceDownMillis}, so that neither
   * a short outage nor a few bad requests stop new calls.
   */
  private static final int FAILURES_UNTIL_DOWN = 20;

  /**
   * Failures of urgent calls mark a service as down only once some call has failed this often. A
   * service that needs three attempts for each call is still up.
   */
  private static final int FAILURES_OF_ONE_CALL = 5;

  private final WorkflowTimings timings;
  private long tokens = MAX_TOKENS;
  private long refilledAt;
  private int failuresInARow;
  private long failingSince;
  private boolean retriesDidNotHelp;
  private boolean down;
  private long nextProbeAt = Long.MIN_VALUE;
  private long probe;

  ServiceHealth(WorkflowTimings timings, long now) {
    this.timings = timings;
    refilledAt = now;
  }

  boolean isDown() {
    return down;
  }

  void succeeded() {
    tokens = Math.min(MAX_TOKENS, tokens + TOKENS_PER_SUCCESS);
    failuresInARow = 0;
    down = false;
  }

  /** The service has refused one request, which shows that it is up but earns no retries. */
  void refused() {
    failuresInARow = 0;
    down = false;
  }

  /**
   * An attempt has found the service unavailable.
   *
   * @param retriedUrgently a branch waits for the call, and it will be sent again
   */
  void failed(long now, boolean retriedUrgently, int failuresOfCall) {
    if (failuresInARow == 0) {
      failingSince = now;
      retriesDidNotHelp = false;
    }
    retriesDidNotHelp |= !retriedUrgently || failuresOfCall >= FAILURES_OF_ONE_CALL;
    failuresInARow = Math.min(failuresInARow + 1, FAILURES_UNTIL_DOWN);
    if (!down
        && retriesDidNotHelp
        && failuresInARow == FAILURES_UNTIL_DOWN
        && now - failingSince >= timings.serviceDownMillis) {
      down = true;
      tokens = 0;
      refilledAt = now;
    }
  }

  /**
   * Whether the new calls of the append with this nonce may probe a service that is down. Queued
   * calls alone would not do as probes, since they may be exactly the requests that always fail.
   */
  boolean admitsProbe(long nonce, long now) {
    if (now >= nextProbeAt) {
      nextProbeAt = now + timings.serviceProbeMillis;
      probe = nonce;
    }
    return probe == nonce;
  }

  /** How many queued calls of this kind may be sent now. */
  long allowance(boolean urgent, long now) {
    long earned = (now - refilledAt) / timings.serviceProbeMillis;
    refilledAt += earned * timings.serviceProbeMillis;
    tokens = Math.min(MAX_TOKENS, tokens + earned);
    return needsToken(urgent) ? tokens : Long.MAX_VALUE;
  }

  boolean needsToken(boolean urgent) {
    return !urgent || down;
  }

  void spend(int count) {
    tokens -= count;
  }
}
