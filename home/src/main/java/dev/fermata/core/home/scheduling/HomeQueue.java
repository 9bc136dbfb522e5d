package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.RecentCount;
import dev.fermata.core.home.calls.HeldCalls;
import java.util.function.Supplier;

/**
 * Slows a type whose calls wait at their home, for their service's rate or limit or for its pull
 * workers. A call may wait there for half of its timeout.
 *
 * <p>A workflow may call long after its start, so the queue shows a flood too late. Each start is
 * therefore charged at once with the calls that it will make, and that debt is paid off at the
 * service's pace, as in a leaky bucket. The foreseen wait is the queue or the debt, whichever is
 * longer.
 */
final class HomeQueue implements Signal {
  private static final int STEPS_REMEMBERED = 32;

  private final String service;
  private final Supplier<HeldCalls> queue;
  private final RecentCount starts;
  private final long memoryMillis;

  private double allowedMillis;

  /** From a start to its call. */
  private double leadMillis;

  /**
   * The type's recent steps that have called, their calls, and the starts that have led to them.
   */
  private double steps;

  private double calls;
  private double causes;
  private double countedCauses;
  private long halvedAt;

  /** The mean of the calls that a commit leaves to be sent afterwards. */
  private double callsAfterACommit;

  /** The starts whose calls the service cannot have served yet, as of the last tick. */
  private double debt;

  private long chargedStarts;
  private long forgivenCalls;
  private long tickedAt;
  private long calledAt;

  /** Until then the queue has lately been long enough to show the service's pace. */
  private long saturatedUntil = Long.MIN_VALUE;

  HomeQueue(
      String service, Supplier<HeldCalls> queue, RecentCount starts, long memoryMillis, long now) {
    this.service = service;
    this.queue = queue;
    this.starts = starts;
    this.memoryMillis = memoryMillis;
    this.tickedAt = now;
    this.halvedAt = now;
    this.forgivenCalls = queue.get().passedOverCount();
  }

  /** One step of a workflow, which began so long ago, has made calls with a timeout. */
  void called(long now, int count, long timeoutMillis, long sinceStartMillis) {
    long lead = Math.min(sinceStartMillis, RecentCount.MILLIS / 2);
    if (calls == 0) {
      leadMillis = (double) lead;
      countedCauses = starts.countAt(now - lead);
      chargedStarts = (long) countedCauses;
    }
    leadMillis += ((double) lead - leadMillis) / AnswerDelay.SAMPLES;
    countCausesUntil(now - lead);
    allowedMillis = timeoutMillis / 2.0;
    steps++;
    calls += count;
    calledAt = now;
  }

  void committing(long callsAfterwards) {
    callsAfterACommit += (callsAfterwards - callsAfterACommit) / AnswerDelay.SAMPLES;
  }

  /** Returns whether it has nothing left to say. */
  boolean tick(long now) {
    forgiveCallsThatAreTooLate();
    // New calls will stand behind the queue. Those that would wait beyond their timeout cost
    // nothing.
    double cost = millisPerStart(now);
    double waitMillis = Math.max(queuedMillis(), debtAt(now) * cost);
    debt = cost == 0 ? 0 : Math.min(waitMillis, 2 * allowedMillis) / cost;
    chargedStarts = starts.count();
    tickedAt = now;
    countCausesUntil(now - (long) leadMillis - memoryMillis); // These will probably not call.
    // A change of the rate shows only after the lead, and must be remembered until well after it.
    long remembered = memoryMillis + (long) (4 * leadMillis);
    if (steps >= STEPS_REMEMBERED && now - halvedAt >= remembered) {
      steps /= 2;
      calls /= 2;
      causes /= 2;
      halvedAt = now;
    }
    if (queue.get().waitMillis() > allowedMillis / 4) {
      saturatedUntil = now + remembered;
    }
    return queue.get().isEmpty() && now - calledAt > RecentCount.MILLIS;
  }

  /** A call that will never be sent takes none of the service's time, so its start owes nothing. */
  private void forgiveCallsThatAreTooLate() {
    long passedOver = queue.get().passedOverCount();
    debt = Math.max(0, debt - Math.max(0, passedOver - forgivenCalls) * steps / calls);
    forgivenCalls = passedOver;
  }

  private void countCausesUntil(long millis) {
    double arrived = Math.max(countedCauses, starts.countAt(millis));
    causes += arrived - countedCauses;
    countedCauses = arrived;
  }

  private double debtAt(long now) {
    double paid = (now - tickedAt) / Math.max(Double.MIN_NORMAL, millisPerStart(now));
    return Math.max(0, debt + (starts.count() - chargedStarts) - paid);
  }

  private double millisPerStart(long now) {
    var held = queue.get();
    double measured = now < saturatedUntil ? held.millisPerCall() : 0;
    // Workflows of an earlier term call with no start, so a start counts for one step at most.
    double callsOfAStart = calls / Math.max(steps, causes) + callsAfterACommit;
    return Math.max(measured, held.leastMillisPerCall()) * callsOfAStart;
  }

  /** The calls in the queue are followed by after-commit calls, which take turns with them. */
  private double queuedMillis() {
    return queue.get().waitMillis() * (1 + Math.min(1, callsAfterACommit * steps / calls));
  }

  @Override
  public double rate(long now) {
    double cost = millisPerStart(now);
    double waitMillis = Math.max(queuedMillis(), debtAt(now) * cost);
    double part = Signal.partOfCapacity(waitMillis, allowedMillis);
    return part == 0 ? 0 : part / cost;
  }

  @Override
  public String reason() {
    return Signal.wouldTimeOut(
        "calls wait for the rate or the limit of '%s', or for its workers".formatted(service));
  }
}
