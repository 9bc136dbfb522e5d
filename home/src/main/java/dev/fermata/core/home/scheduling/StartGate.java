package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.Gate;
import dev.fermata.core.admission.Pacer;
import dev.fermata.core.admission.RecentCount;
import dev.fermata.core.home.calls.HeldCalls;
import dev.fermata.core.home.state.AwaitedPost;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.BusyShards;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Holds back one type's starts at one home, while the calls of more workflows would use up their
 * timeouts in a queue: here, behind their service's rate or limit or a standby, or at a sender of
 * posts. Timeouts thus keep their meaning, and the wait falls on work that is not yet accepted. For
 * the same reason it paces the starts that {@link Feed feed} a busy shard.
 */
final class StartGate implements Gate {
  private static final double SHUT = Double.POSITIVE_INFINITY;
  private static final String NO_CUT =
      "The standby's archive is not advancing, and 'fermata archive' says why. Send the same request again later.";

  /** So many calls of one step to one service, and the shortest of their timeouts. */
  record Held(int calls, long timeoutMillis) {
    Held and(Held more) {
      return new Held(calls + more.calls, Math.min(timeoutMillis, more.timeoutMillis));
    }
  }

  private record Operation(String service, String name) {}

  private final Loop loop;
  private final LongSupplier cutDelayMillis;
  private final Function<String, HeldCalls> heldCalls;
  private final RecentCount history;
  private final Map<Operation, SenderQueue> senders = new HashMap<>();

  /** By service, the calls of this type that were held last. */
  private final Map<String, Held> heldFor = new LinkedHashMap<>();

  /** By shard. */
  private final Map<Integer, Feed> feeds = new TreeMap<>();

  private final BusyShards busyShards;
  private final Pacer pacer;

  private long usedAt;
  private long heldAt;
  private boolean closed;

  StartGate(
      Loop loop,
      LongSupplier cutDelayMillis,
      Function<String, HeldCalls> heldCalls,
      BusyShards busyShards) {
    this.busyShards = busyShards;
    this.pacer = new Pacer(loop, 1);
    this.loop = loop;
    this.cutDelayMillis = cutDelayMillis;
    this.heldCalls = heldCalls;
    this.history = new RecentCount(loop.millis());
    this.usedAt = loop.millis();
  }

  @Override
  public boolean isOpen() {
    long now = loop.millis();
    usedAt = now;
    return closed || isHopeless() || pacer.isDue(gapMillis(now));
  }

  @Override
  public void passed() {
    history.add(loop.millis());
    pacer.passed(gapMillis(loop.millis()));
  }

  @Override
  public Optional<String> reason() {
    return whyShut().or(() -> explainHeldCalls(0)).or(this::explainSenders);
  }

  private Optional<String> explainSenders() {
    return senders.entrySet().stream()
        .filter(it -> it.getValue().gapMillis(loop.millis()) > 0)
        .map(it -> it.getKey().service)
        .sorted()
        .findFirst()
        .map(it -> explain("the answers that '%s' posts are falling behind", it));
  }

  /**
   * @param commitsThere those of the home that have needed this shard since it has been busy
   */
  Feed feedOf(int shard, RecentCount commitsThere) {
    return feeds.computeIfAbsent(
        shard, _ -> new Feed(shard, loop, busyShards, this, history, commitsThere));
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

  void held(String service, Held calls) {
    heldFor.put(service, calls);
    heldAt = loop.millis();
  }

  /** The term is over, so the starts that wait here only have to be dropped. */
  void close() {
    closed = true;
    heldFor.clear();
  }

  boolean isClosed() {
    return closed;
  }

  /** Forgets what it has not heard of since then, and returns whether that is everything. */
  boolean forgetBefore(long millis) {
    senders.values().removeIf(sender -> sender.isUnusedSince(millis));
    feeds.keySet().retainAll(busyShards.shards());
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
   * A new call may wait for half of its timeout. The nearer the wait is to that, the closer the
   * starts keep to the rate at which their calls leave. Otherwise all that wait would rush in
   * before the first had made its calls.
   */
  private double gapMillis(Map.Entry<String, Held> service) {
    var queue = heldCalls.apply(service.getKey());
    var held = service.getValue();
    double part = queue.waitMillis() / held.timeoutMillis;
    return part > 0.5 ? SHUT : 2 * part * held.calls * queue.millisPerCall();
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
