package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.Gate;
import dev.fermata.core.home.calls.HeldCalls;
import dev.fermata.core.home.state.AwaitedPost;
import dev.fermata.core.port.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Holds back one type's starts at one home, while the calls of more workflows would use up their
 * timeouts in a queue: here, behind their service's rate or limit or a standby, or at a sender of
 * posts. Timeouts thus keep their meaning, and the wait falls on work that is not yet accepted.
 */
public final class StartGate implements Gate {
  private static final double SHUT = Double.POSITIVE_INFINITY;
  private static final String NO_CUT =
      "The standby's archive is not advancing, and 'fermata archive' says why. Send the same request again later.";

  private record Operation(String service, String name) {}

  private final Loop loop;
  private final LongSupplier cutDelayMillis;
  private final Function<String, HeldCalls> heldCalls;
  private final StartHistory history;
  private final Map<Operation, SenderQueue> senders = new HashMap<>();

  /** The services for which calls of this type are held, with the timeout of the latest. */
  private final Map<String, Long> heldFor = new LinkedHashMap<>();

  /** When the latest start was due. One that was let in late takes no time from the next. */
  private double lastDueMillis = Double.NEGATIVE_INFINITY;

  private long usedAt;
  private long heldAt;
  private boolean closed;

  StartGate(Loop loop, LongSupplier cutDelayMillis, Function<String, HeldCalls> heldCalls) {
    this.loop = loop;
    this.cutDelayMillis = cutDelayMillis;
    this.heldCalls = heldCalls;
    this.history = new StartHistory(loop.millis());
    this.usedAt = loop.millis();
  }

  @Override
  public boolean isOpen() {
    long now = loop.millis();
    usedAt = now;
    double gap = closed || isHopeless() ? 0 : gapMillis(now);
    return gap == 0 || (gap != SHUT && lastDueMillis + gap <= now);
  }

  @Override
  public void passed() {
    long now = loop.millis();
    history.add(now);
    double earliest = (double) now - 2 * loop.timings().admission().limitStepMillis;
    lastDueMillis = Math.clamp(lastDueMillis + gapMillis(now), earliest, (double) now);
  }

  /** What a client is told whose start has waited here in vain. Empty if nothing is held back. */
  public Optional<String> reason() {
    long now = loop.millis();
    return whyShut()
        .or(() -> explainHeldCalls(0))
        .or(
            () ->
                senders.entrySet().stream()
                    .filter(it -> it.getValue().gapMillis(now) > 0)
                    .map(it -> it.getKey().service)
                    .sorted()
                    .findFirst()
                    .map(it -> explain("the answers that '%s' posts are falling behind", it)));
  }

  /** Empty unless no start at all may pass. */
  Optional<String> whyShut() {
    return awaitsACut() ? Optional.of(NO_CUT) : explainHeldCalls(Double.MAX_VALUE);
  }

  /**
   * While a standby makes no cut, starts could not be acknowledged either, and their clients'
   * repeats would fill the log that the next cut must get through.
   */
  private boolean awaitsACut() {
    return cutDelayMillis.getAsLong() > loop.timings().admission().lateCutMillis;
  }

  /** Whether a cut is so late that starts pass only to be refused, since waiting has not helped. */
  boolean isHopeless() {
    long shutMillis = cutDelayMillis.getAsLong() - loop.timings().admission().lateCutMillis;
    return shutMillis > loop.timings().request().timeoutMillis;
  }

  void posted(AwaitedPost post, long ageMillis) {
    long now = loop.millis();
    usedAt = now;
    if (heldFor.containsKey(post.service()) && !heldCalls.apply(post.service()).isEmpty()) {
      return; // Its age includes its wait here.
    }
    senders
        .computeIfAbsent(
            new Operation(post.service(), post.operation()),
            _ -> new SenderQueue(loop.timings().admission(), history, now))
        .posted(now, ageMillis, post.timeoutMillis());
  }

  void held(String service, long timeoutMillis) {
    heldFor.put(service, timeoutMillis);
    heldAt = loop.millis();
  }

  /** The term is over, so the starts that wait here only have to be dropped. */
  void close() {
    closed = true;
    heldFor.clear();
  }

  /** Forgets what it has not heard of since then, and returns whether that is everything. */
  boolean forgetBefore(long millis) {
    senders.values().removeIf(sender -> sender.isUnusedSince(millis));
    // A call is counted as held only once the log has applied it.
    if (loop.millis() - heldAt > loop.timings().admission().doorWaitMillis) {
      heldFor.keySet().removeIf(service -> heldCalls.apply(service).isEmpty());
    }
    return usedAt < millis && heldFor.isEmpty();
  }

  private double gapMillis(long now) {
    double gap = awaitsACut() ? SHUT : 0;
    for (var sender : senders.values()) {
      gap = Math.max(gap, sender.gapMillis(now));
    }
    for (var service : heldFor.entrySet()) {
      gap = Math.max(gap, gapMillis(service));
    }
    return gap;
  }

  /**
   * A new call may wait for half of its timeout. From a quarter on, starts pass one by one, or all
   * that wait would rush in before the first of them had made its call.
   */
  private double gapMillis(Map.Entry<String, Long> serviceAndTimeout) {
    var calls = heldCalls.apply(serviceAndTimeout.getKey());
    double part = calls.waitMillis() / serviceAndTimeout.getValue();
    return part > 0.5 ? SHUT : part > 0.25 ? calls.millisPerCall() / 2 : 0;
  }

  private Optional<String> explainHeldCalls(double gapAbove) {
    return heldFor.entrySet().stream()
        .filter(it -> gapMillis(it) > gapAbove)
        .findFirst()
        .map(it -> explain("calls wait for the rate or the limit of '%s'", it.getKey()));
  }

  private static String explain(String why, String service) {
    return "More workflows of this type would time out, since %s. Send the same request again later."
        .formatted(why.replace("%s", service));
  }
}
