package dev.fermata.verification.simulation.world;

import dev.fermata.core.service.Prepares;
import dev.fermata.memory.Scheduler;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.History;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one run that is not part of the cluster: its clock, history, coverage counts and
 * failures.
 */
public final class World {
  public final long seed;
  public final Scheduler scheduler;

  private final @Nullable Consumer<String> trace;
  private final Map<CoveragePoint, Long> counts = new EnumMap<>(CoveragePoint.class);
  private final Map<CoveragePoint, Consumer<String>> callbacks = new EnumMap<>(CoveragePoint.class);
  private final List<String> failures = new ArrayList<>();
  private History history = new History();
  private long digest;
  private long clockJumpsMillis;
  private long lastLongWaitForACutAtMillis = Long.MIN_VALUE;

  /**
   * @param trace receives a line for every fault, request, command and event, if given. It changes
   *     nothing
   */
  public World(long seed, @Nullable Consumer<String> trace) {
    this.seed = seed;
    this.scheduler = new Scheduler(seed);
    this.trace = trace;
  }

  public void noteClockJump(long millis) {
    clockJumpsMillis += Math.abs(millis);
  }

  /** A bound on how far apart any two readings of wall clocks are, beyond the time between them. */
  public long clockJumpsMillis() {
    return clockJumpsMillis;
  }

  /** Notes that the archive has by now had no new cut for this long. */
  public void noteWaitForACut(long millis) {
    if (millis >= Prepares.VOTE_TIMEOUT.toMillis()) {
      lastLongWaitForACutAtMillis = scheduler.millis();
    }
  }

  /**
   * Whether a vote that timed out after this time can have waited for a cut, in a gap between cuts
   * that was as long as its whole timeout. That is never so without an archive.
   */
  public boolean mayHaveStarvedAVoteAfter(long millis) {
    return lastLongWaitForACutAtMillis >= millis - Prepares.VOTE_TIMEOUT.toMillis();
  }

  public long micros() {
    return scheduler.micros();
  }

  public History history() {
    return history;
  }

  /** What is recorded from now on is judged apart from all that came before. */
  public void beginAnotherHistory() {
    history = new History();
    callbacks.clear();
  }

  public void record(Event event) {
    record(history, event);
  }

  /** For an answer that may arrive after its cluster was given up, and another history began. */
  public void record(History itsHistory, Event event) {
    itsHistory.add(event);
    absorb(event.toString().hashCode());
    trace(() -> event);
  }

  /**
   * Counts a coverage point that a node has reached, and injects the fault that waits for it, if
   * any.
   */
  public void reach(CoveragePoint path, String node) {
    reach(path);
    var onceReached = callbacks.remove(path);
    if (onceReached != null) {
      onceReached.accept(node);
    }
  }

  public void reach(CoveragePoint path) {
    counts.merge(path, 1L, Long::sum);
  }

  /** Calls back from inside the next task that reaches this point, with the node that runs it. */
  public void onNext(CoveragePoint path, Consumer<String> onceReached) {
    callbacks.put(path, onceReached);
  }

  public void fail(Check check, String evidence) {
    failures.add("%s: at %d ms, %s".formatted(check, scheduler.millis(), evidence));
    trace(failures::getLast);
  }

  /** Lets time pass until the condition holds, the time is over or a check has failed. */
  public boolean runUntil(BooleanSupplier condition, long limitMillis) {
    return scheduler.runUntil(() -> hasFailed() || condition.getAsBoolean(), limitMillis);
  }

  public boolean hasFailed() {
    return !failures.isEmpty();
  }

  public List<String> failures() {
    return List.copyOf(failures);
  }

  public Map<CoveragePoint, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }

  /** Differs between two runs unless every packet and event came at the same time in both. */
  public long digest() {
    return digest;
  }

  public boolean isTraced() {
    return trace != null;
  }

  public void trace(Supplier<Object> news) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%10.3f %s", micros() / 1e3, news.get()));
    }
  }

  void absorb(long detail) {
    digest = Long.rotateLeft(digest ^ detail, 23) * 0x9e3779b97f4a7c15L + micros();
  }
}
