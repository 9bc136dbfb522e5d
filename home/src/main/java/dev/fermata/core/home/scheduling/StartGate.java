package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.Gate;
import dev.fermata.core.admission.Pacer;
import dev.fermata.core.admission.RecentCount;
import dev.fermata.core.home.calls.HeldCalls;
import dev.fermata.core.home.state.AwaitedCall;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.BusyShards;
import dev.fermata.core.schema.Intent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Paces one type's starts at one home, at the lowest rate that any {@link Signal} gives. So the
 * wait falls on work that is not yet accepted, and the timeouts of accepted work keep their
 * meaning.
 */
final class StartGate implements Gate {
  private record Operation(String service, String name) {}

  private final Loop loop;
  private final LateCut standby;
  private final Function<String, HeldCalls> heldCalls;
  private final BusyShards busyShards;
  private final RecentCount starts;
  private final Pacer pacer;

  /** Those that may be limiting the rate. The other delays are only watched. */
  private final Set<Signal> signals = new LinkedHashSet<>();

  private final Map<String, HomeQueue> queues = new LinkedHashMap<>();
  private final Map<Operation, AnswerDelay> delays = new HashMap<>();

  /** By shard. */
  private final Map<Integer, Feed> feeds = new TreeMap<>();

  private long usedAt;

  /** A start that waits is asked about in each step of the lane's limit. */
  private long heldAt;

  private long heldSince;
  private boolean closed;

  StartGate(
      Loop loop, LateCut standby, Function<String, HeldCalls> heldCalls, BusyShards busyShards) {
    this.loop = loop;
    this.standby = standby;
    this.heldCalls = heldCalls;
    this.busyShards = busyShards;
    this.starts = new RecentCount(loop.millis());
    this.pacer = new Pacer(loop, 1);
    this.usedAt = loop.millis();
    signals.add(standby);
  }

  @Override
  public boolean isOpen() {
    usedAt = loop.millis();
    if (closed || standby.isHopeless() || pacer.isDue(gapMillis())) {
      return true;
    }
    var timings = loop.timings().admission();
    heldSince = usedAt - heldAt > 2 * timings.limitStepMillis ? usedAt : heldSince;
    heldAt = usedAt;
    if (heldAt - heldSince > timings.floodedWaitMillis) {
      signals.forEach(signal -> signal.startsStandInLine(heldAt));
    }
    return false;
  }

  @Override
  public void passed() {
    pacer.passed(gapMillis());
    starts.add(loop.millis());
  }

  @Override
  public Optional<String> reason() {
    return Optional.ofNullable(slowest()).map(Signal::reason);
  }

  /** Empty unless no start at all may pass. */
  Optional<String> whyShut() {
    return Double.isInfinite(gapMillis()) ? reason() : Optional.empty();
  }

  private double gapMillis() {
    var slowest = slowest();
    return slowest == null ? 0 : 1 / slowest.rate(loop.millis());
  }

  private @Nullable Signal slowest() {
    Signal slowest = null;
    double lowest = Signal.UNLIMITED;
    for (var signal : signals) {
      double rate = signal.rate(loop.millis());
      if (rate < lowest) {
        slowest = signal;
        lowest = rate;
      }
    }
    return slowest;
  }

  /**
   * @param commitsThere those of the home that have needed this shard since it has been busy
   */
  Feed feedOf(int shard, RecentCount commitsThere) {
    return feeds.computeIfAbsent(
        shard, _ -> new Feed(shard, loop, busyShards, this, starts, commitsThere));
  }

  /** See {@link HomeQueue#called}. */
  void called(String service, int count, long timeoutMillis, long leadMillis) {
    long now = loop.millis();
    long memory = loop.timings().admission().paceMemoryMillis;
    var queue =
        queues.computeIfAbsent(
            service,
            _ -> new HomeQueue(service, () -> heldCalls.apply(service), starts, memory, now));
    queue.called(now, count, timeoutMillis, leadMillis);
    signals.add(queue);
  }

  void committing(List<Intent> callsAfterwards) {
    queues.forEach(
        (service, queue) ->
            queue.committing(
                callsAfterwards.stream().filter(it -> it.getService().equals(service)).count()));
  }

  void answered(AwaitedCall call, long ageMillis, long leadMillis, boolean posted) {
    long now = loop.millis();
    usedAt = now;
    if (queues.containsKey(call.service()) && !heldCalls.apply(call.service()).isEmpty()) {
      return; // Its age includes its wait here.
    }
    var delay =
        delays.computeIfAbsent(
            new Operation(call.service(), call.operation()),
            it -> new AnswerDelay(it.service, loop.timings().admission(), starts, now));
    delay.answered(now, ageMillis, leadMillis, call.timeoutMillis(), posted);
    if (delay.mayLimit(now)) {
      signals.add(delay);
    }
  }

  /** The term is over, so the starts that wait here only have to be dropped. */
  void close() {
    closed = true;
    signals.clear();
  }

  boolean isClosed() {
    return closed;
  }

  /** Forgets what is over, and returns whether that is everything. */
  boolean tick() {
    long now = loop.millis();
    long longAgo = now - RecentCount.MILLIS;
    queues.values().removeIf(queue -> queue.tick(now) && signals.remove(queue));
    signals.removeIf(signal -> signal instanceof AnswerDelay delay && !delay.mayLimit(now));
    delays.values().removeIf(delay -> delay.isUnusedSince(longAgo));
    feeds.keySet().retainAll(busyShards.shards());
    return usedAt < longAgo && queues.isEmpty();
  }
}
