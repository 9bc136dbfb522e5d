package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.AdmissionTimings;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where clients' starts wait, on the lane that received them, until their home has room. So neither
 * waiting nor a refusal costs much more than the HTTP exchange.
 *
 * <p>The door measures nothing. It keeps a window of starts in flight for each type and home, as in
 * credit-based flow control, and the home's answers make that wider or narrower. The flows that
 * clients name take turns at a window. A start waits for {@link AdmissionTimings#doorWaitMillis},
 * in order of arrival, which outlasts a burst, an election or cold code. Once one has been refused,
 * or its queue has helped to fill half of the room for waiting, the home is <i>flooded</i>: the
 * newest goes first, and the others are refused soon, as in Maurer's "Fail at Scale".
 *
 * <p>Invariant: each start is let in or refused, exactly once. See journal/admission.md.
 */
public final class Door {

  private static final int REQUEST_BYTES = 2 << 10;

  /**
   * A refusal costs an HTTP exchange, and may bring its start back at once. So only this many are
   * made early for each workflow that is let in, and clients that insist cannot use up the lane.
   */
  private static final int EARLY_REFUSALS_FOR_A_WORKFLOW = 4;

  /** A transaction costs half as much as a workflow, at most. */
  private static final int EARLY_REFUSALS_FOR_A_TRANSACTION = EARLY_REFUSALS_FOR_A_WORKFLOW / 2;

  /** A lane that is on time can afford more, so that the repeats of a flood soon end with it. */
  private static final int SPARE_REFUSALS_FOR_A_WORKFLOW = 2 * EARLY_REFUSALS_FOR_A_WORKFLOW;

  /** A client that waited for longer would hardly notice when the overload ends. */
  private static final int MAX_RETRY_AFTER_SECONDS = 10;

  /** The first width of a window is the resting limit of a lane, divided by this. */
  private static final int FIRST_WINDOWS_IN_A_LIMIT = 8;

  /** A client's start. */
  public interface Visitor {
    void letIn();

    /**
     * @param reason why its home has held such starts back while they have waited, or empty
     */
    void refuse(String reason, int retryAfterSeconds);
  }

  /** One namespace's way to one home. */
  public final class Way {
    private final Map<String, Window> byType = new HashMap<>();

    /** All of its windows, in the order of their turns. */
    private final List<Window> turns = new ArrayList<>();

    /**
     * The bodies of the open requests, by class. Each class and home has a bound of its own, so
     * neither starts nor a shard without a leader can crowd out answers.
     */
    private final long[] openBytes = new long[Priority.values().length];

    private Way() {}

    private boolean isIdle() {
      return Arrays.stream(openBytes).allMatch(bytes -> bytes == 0)
          && turns.stream().allMatch(it -> it.inFlight == 0 && it.waiting.isEmpty());
    }

    /** A window is kept for good, so the caller must bound the number of types. */
    public Window of(String type) {
      var window = byType.get(type);
      if (window == null) {
        window = new Window(this, null);
        byType.put(type, window);
      }
      return window;
    }

    /** Whether one more request of this class may be open. */
    public boolean hasBytesFor(Priority priority) {
      return openBytes[priority.ordinal()] < scheduler.budgets().queueBytes() / 4;
    }

    /** Counts an open request's body, or returns its bytes if the number is negative. */
    public void hold(Priority priority, int bytes) {
      boolean wasFull = !hasBytesFor(Priority.START);
      openBytes[priority.ordinal()] += bytes;
      if (wasFull && hasBytesFor(Priority.START)) {
        // The window that goes first may take all the room, so they take turns.
        var turn = List.copyOf(turns);
        Collections.rotate(turns, -1);
        turn.forEach(Window::letInMore);
      }
    }
  }

  /**
   * The starts of one type on their way to one home. Those that need a shard which that home finds
   * scarce have a window of their own, so that they hold up no others.
   */
  public final class Window {
    private final Way way;
    private final WaitingStarts waiting = new WaitingStarts();
    private String reason = "";

    /** The window for the type's other starts, which alone uses the next two fields. */
    private final Window usual;

    private List<Integer> scarceShards = List.of();
    private final Map<Integer, Window> byScarceShard = new HashMap<>(0);

    /** How many it has let in lately. The count is halved once a second. */
    private double letInLately;

    private long halvedAtMillis = loop.millis();
    private int width = firstWidth;
    private int inFlight;
    private int earlyRefusals;
    private long floodedUntil = Long.MIN_VALUE;
    private boolean lettingIn;
    private boolean isListed;

    private Window(Way way, @Nullable Window usual) {
      this.way = way;
      this.usual = usual == null ? this : usual;
      way.turns.add(this);
    }

    /** Notes what the home's latest answer has said. */
    public void noteScarce(List<Integer> shards) {
      usual.scarceShards = shards;
    }

    public List<Integer> scarceShards() {
      return scarceShards;
    }

    public Window forThoseThatNeed(List<Integer> shards) {
      for (int shard : scarceShards) {
        if (shards.contains(shard)) {
          return byScarceShard.computeIfAbsent(shard, _ -> new Window(way, this));
        }
      }
      return this;
    }

    /** Whether starts wait here for longer than a burst takes to get through. */
    public boolean isBackedUp() {
      return !waiting.isEmpty()
          && loop.millis() - waiting.oldest().sinceMillis > timings.startQueueMillis;
    }

    /** Whether a start would have to wait. */
    public boolean isFull() {
      return !waiting.isEmpty() || !hasRoom();
    }

    /**
     * Lets a start in when there is room, which may be at once, or refuses it.
     *
     * @param bytes what it is charged while it waits
     */
    public void enter(String flow, int bytes, Visitor visitor) {
      if (!isFull()) {
        visitor.letIn();
        return;
      }
      if (!isListed) {
        isListed = true;
        windows.add(this);
      }
      waiting.add(new WaitingStarts.Start(flow, visitor, bytes, loop.millis()));
      memory.add(bytes);
      waitingStarts++;
      while (memory.isSpent() && !memory.isEmpty()) {
        var longest = Collections.max(windows, LONGEST);
        longest.refuse(longest.waiting.removeOldestOfFattest(), Cause.QUEUE_FULL);
      }
      expireSoon();
    }

    /** Takes a place in the window, until the start is {@link #answered} or {@link #givenUp}. */
    public void sent(boolean isTransaction) {
      int earned = isTransaction ? EARLY_REFUSALS_FOR_A_TRANSACTION : EARLY_REFUSALS_FOR_A_WORKFLOW;
      earlyRefusals = Math.min(earlyRefusals + earned, waiting.size());
      if (!isTransaction && loop.lagMillis() <= timings.lateLaneMillis) {
        spareRefusals = Math.min(spareRefusals + SPARE_REFUSALS_FOR_A_WORKFLOW, waitingStarts);
      }
      forgetOldStarts();
      letInLately++;
      inFlight++;
      startsInFlight++;
    }

    /** Keeps a place for a start that was let in and cannot be sent yet, until {@link #givenUp}. */
    public void keepPlace() {
      inFlight++;
      startsInFlight++;
    }

    /**
     * A window that is at least half used grows, so it doubles in each round trip.
     *
     * @param reason why the home holds such starts back, or empty
     */
    public void answered(boolean homeHasEnough, String reason) {
      if (!reason.isEmpty() || waiting.isEmpty()) {
        this.reason = reason;
      }
      if (homeHasEnough) {
        width = Math.max(1, Math.min(width, inFlight) - 1);
      } else if (width <= 2 * inFlight || width < firstWidth) {
        width++;
      }
      givenUp();
    }

    public void givenUp() {
      inFlight--;
      startsInFlight--;
      letInMore();
    }

    private boolean hasRoom() {
      return inFlight < width && way.hasBytesFor(Priority.START);
    }

    private boolean isFlooded() {
      return loop.millis() < floodedUntil;
    }

    private void markFlooded() {
      floodedUntil = loop.millis() + timings.doorWaitMillis;
    }

    private void letInMore() {
      if (lettingIn) {
        return; // A start has ended while it was being let in.
      }
      lettingIn = true;
      while (!waiting.isEmpty() && hasRoom()) {
        var next = waiting.removeNext(isFlooded());
        memory.add(-next.bytes);
        waitingStarts--;
        next.visitor.letIn();
      }
      lettingIn = false;
    }

    /** Refuses the oldest start if its time is over, and returns whether it was. */
    private boolean expireOne() {
      boolean early = isFlooded() && (earlyRefusals + spareRefusals > 0 || isShortOfRoom());
      long maxMillis = early ? timings.floodedWaitMillis : timings.doorWaitMillis;
      if (waiting.isEmpty() || loop.millis() - waiting.oldest().sinceMillis < maxMillis) {
        return false;
      }
      markFlooded();
      if (earlyRefusals > 0) {
        earlyRefusals--;
      } else if (spareRefusals > 0) {
        spareRefusals--;
      }
      refuse(waiting.removeOldest(), Cause.QUEUE_DELAY);
      return true;
    }

    private void refuse(WaitingStarts.Start start, Cause cause) {
      memory.add(-start.bytes);
      waitingStarts--;
      scheduler.countRefusal(Priority.START, cause);
      start.visitor.refuse(reason, retryAfterSeconds());
    }

    /** Spreads the repeats of all that wait over so long that each could be refused early. */
    private int retryAfterSeconds() {
      forgetOldStarts();
      double refusalsInASecond =
          (EARLY_REFUSALS_FOR_A_WORKFLOW + SPARE_REFUSALS_FOR_A_WORKFLOW)
              * Math.max(1, letInLately);
      return (int)
          Math.clamp(Math.ceil(waiting.size() / refusalsInASecond), 1, MAX_RETRY_AFTER_SECONDS);
    }

    private void forgetOldStarts() {
      long seconds = (loop.millis() - halvedAtMillis) / 1_000;
      if (seconds > 0) {
        letInLately = Math.scalb(letInLately, (int) -Math.min(seconds, Long.SIZE));
        halvedAtMillis += seconds * 1_000;
      }
    }
  }

  private static final Comparator<Window> LONGEST =
      Comparator.comparingInt(it -> it.waiting.size());

  private final Loop loop;
  private final AdmissionTimings timings;
  private final LaneScheduler scheduler;
  private final MemoryBudget.Account memory;
  private final int firstWidth;

  /** Those at which starts wait, or have waited since the last sweep. */
  private final List<Window> windows = new ArrayList<>();

  /** By namespace and the number of the shard. */
  private final ByNamespace<List<Way>> ways =
      new ByNamespace<>(ArrayList::new, own -> own.stream().allMatch(Way::isIdle));

  private int waitingStarts;
  private int startsInFlight;

  /** A lane that is on time earns these for any of its windows, since it has time for all alike. */
  private int spareRefusals;

  private boolean timerIsSet;

  public Door(Loop loop, LaneScheduler scheduler) {
    this.loop = loop;
    this.timings = loop.timings().admission();
    this.scheduler = scheduler;
    this.memory = scheduler.memory().open(MemoryBudget.Use.WAITING_STARTS);
    this.firstWidth = Math.ceilDiv(scheduler.budgets().idleLimit(), FIRST_WINDOWS_IN_A_LIMIT);
  }

  /** About what a waiting start with a body of this size keeps in its node. */
  public static int bytesOf(int bodyBytes) {
    return REQUEST_BYTES + bodyBytes;
  }

  /** Whether any start waits here, or for its home's answer. */
  public boolean hasOpenStarts() {
    return waitingStarts + startsInFlight > 0;
  }

  public Way to(Namespace namespace, int home) {
    var own = ways.get(namespace);
    while (own.size() <= home) {
      own.add(new Way());
    }
    return own.get(home);
  }

  /** The last third is left to polls, replies and operators, which need the same connections. */
  private boolean isShortOfRoom() {
    var budget = scheduler.memory();
    return budget.used(MemoryBudget.Use.WAITING_STARTS)
        >= budget.share(MemoryBudget.Use.WAITING_STARTS) / 3 * 2;
  }

  private void expireSoon() {
    if (!timerIsSet && !memory.isEmpty()) {
      timerIsSet = true;
      loop.after(timings.doorSweepMillis, this::expire);
    }
  }

  /**
   * The first refusals of a flood are seconds' worth of starts, so they are made in time slices.
   */
  private void expire() {
    if (memory.isHalfSpent()) {
      int longest = Collections.max(windows, LONGEST).waiting.size();
      windows.stream().filter(it -> it.waiting.size() > longest / 2).forEach(Window::markFlooded);
    }
    long endMicros = loop.micros() + timings.timeSliceMicros;
    for (int i = 0; i < windows.size(); i++) {
      while (windows.get(i).expireOne()) {
        if (loop.micros() >= endMicros) {
          loop.after(0, this::expire);
          return;
        }
      }
    }
    windows.forEach(it -> it.isListed = !it.waiting.isEmpty());
    windows.removeIf(it -> !it.isListed);
    timerIsSet = false;
    expireSoon();
  }
}
