package dev.fermata.verification.simulation.faults;

import dev.fermata.core.port.Loop;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults, which overlap. Each run uses only some kinds, as in swarm testing (Groce et al.):
 * with all of them at once, the severe ones would keep the subtle ones from ever mattering.
 */
public final class FaultInjector {
  private static final long SHORTEST_MILLIS = 30;
  private static final long MAX_MILLIS = 6_000;

  /** These take several steps, each of which needs time to work. */
  private static final Set<Fault> LENGTHY =
      EnumSet.of(
          Fault.TWIN,
          Fault.NEW_CONTAINER,
          Fault.STOPPED_TWIN,
          Fault.ABSENCE,
          Fault.EVICTIONS,
          Fault.HUNG_DISK);

  /** Where a fault does most harm: on the node that has just taken a step of a protocol. */
  private static final List<CoveragePoint> MOMENTS =
      List.of(
          CoveragePoint.ATTEMPT,
          CoveragePoint.HOLD,
          CoveragePoint.DECISION,
          CoveragePoint.DECISION,
          CoveragePoint.SETTLEMENT,
          CoveragePoint.INTENT,
          CoveragePoint.ANSWER,
          CoveragePoint.MIGRATION,
          CoveragePoint.ELECTION,
          CoveragePoint.STATE_COPY,
          CoveragePoint.MOVE);

  private final World world;
  private final SimulatedCluster fleet;
  private final Clients clients;
  private final SeededRandom random;
  private final Disks disks;
  private final Machines machines;
  private final Operator operator;
  private final List<Fault> enabledFaults;
  private final long meanGapMillis;
  private final Set<Runnable> endings = new LinkedHashSet<>();
  private final Map<Fault, Long> hits = new EnumMap<>(Fault.class);
  private final Set<Computer> holed = new HashSet<>();
  private Loop.Timer nextFault = () -> {};
  private boolean over;

  public FaultInjector(SimulatedCluster fleet, Clients clients) {
    this.world = fleet.world;
    this.fleet = fleet;
    this.clients = clients;
    this.random = SeededRandom.of(world);
    this.disks = new Disks(fleet);
    this.machines = new Machines(fleet, disks);
    this.operator = new Operator(fleet, clients, disks);
    this.enabledFaults =
        random.shuffled(List.of(Fault.values())).subList(0, (int) random.scale(2, 16));
    this.meanGapMillis = random.scale(200, 1_200);
  }

  /** It may begin again after it has ended. */
  public void begin() {
    over = false;
    world.trace(() -> "faults begin: " + enabledFaults);
    disks.startBackups();
    next();
  }

  /**
   * Undoes every fault. Machines that are gone stay gone, clocks stay wrong, and links that broke
   * for good stay broken.
   */
  public void end() {
    over = true;
    nextFault.cancel();
    List.copyOf(endings).forEach(Runnable::run);
    operator.afterFaults();
    world.trace(() -> "the faults are over");
  }

  /** The faults that struck while clients were waiting for something. */
  public Map<Fault, Long> hits() {
    return Collections.unmodifiableMap(hits);
  }

  private void next() {
    var fault = random.pick(enabledFaults);
    if (random.chance(0.4) && !hits.isEmpty()) {
      world.onNext(
          random.pick(MOMENTS),
          node ->
              world.scheduler.afterMicros(
                  random.scale(1, 3_000), () -> strike(fault, fleet.get(node))));
    } else if (!strike(fault, aim()) && hits.isEmpty()) {
      strike(Fault.CRASH, aim());
    }
    long gapMicros = random.random().nextLong(2_000 * meanGapMillis);
    nextFault =
        world.scheduler.afterMicros(hits.isEmpty() ? gapMicros / 10 : gapMicros, this::next);
  }

  private Computer aim() {
    var leaders = fleet.leadersOf(random.between(0, fleet.lastGroup()));
    return random.pick(leaders.isEmpty() || random.chance(0.4) ? fleet.all() : leaders);
  }

  private boolean strike(Fault fault, Computer victim) {
    if (over || victim.isRetired()) {
      return false;
    }
    long millis =
        random.chance(0.5) ? random.between(700, 2_500) : random.scale(SHORTEST_MILLIS, MAX_MILLIS);
    return strike(fault, victim, LENGTHY.contains(fault) ? random.between(3_000, 7_000) : millis);
  }

  private boolean strike(Fault fault, Computer victim, long millis) {
    var active = new ActiveFault(fleet, random, victim, millis);
    var description = "%s at %s".formatted(fault, victim);
    world.trace(() -> "%s, for %d ms".formatted(description, millis));
    boolean struck = inject(fault, active);
    if (struck && !clients.allAnswered()) {
      hits.merge(fault, 1L, Long::sum);
    }
    endLater(active, kindOf(fault), description);
    return struck;
  }

  private boolean inject(Fault fault, ActiveFault active) {
    var victim = active.victim;
    return switch (fault) {
      case CRASH -> Crashes.stop(active, List.of(victim), Computer::crash);
      case POWER_CUT -> Crashes.stop(active, List.of(victim), Computer::cutPower);
      case BLACKOUT -> Crashes.stop(active, fleet.all(), Computer::cutPower);
      case OUTAGE -> Crashes.outage(active);
      case RESTART -> Crashes.restart(active);
      case PAUSE -> Crashes.pause(active, victim.loops());
      case STALL -> Crashes.stall(active);
      case THROTTLE -> Crashes.throttle(active);
      case OVERLOAD -> Crashes.overload(active);
      case CLOCK_JUMP -> Crashes.jumpClock(active);
      case ISOLATION -> Partitions.isolate(active, List.of(victim));
      case SPLIT -> Partitions.isolate(active, random.some(fleet.all()));
      case ONE_WAY -> Partitions.oneWay(active);
      case PARTIAL -> Partitions.partial(active);
      case BROKEN_LINK -> Partitions.breakLink(active, holed);
      case LEADER_CUT_OFF -> Partitions.cutOffLeader(active);
      case STALE_LEADER -> Crashes.freezeLeader(active);
      case LOSS -> Partitions.lose(active);
      case DELAY -> Partitions.delay(active);
      case DUPLICATION -> Partitions.duplicate(active);
      case REORDERING -> Partitions.reorder(active);
      case RESET -> Partitions.reset(active);
      case SLOW_DISK -> disks.slow(active);
      case HUNG_DISK -> disks.hang(active);
      case FAILED_SYNC -> disks.failSyncs(active);
      case WIPE -> disks.wipe(active);
      case ROLLBACK -> disks.rollBack(active);
      case CORRUPTION -> disks.corrupt(active);
      case STATE_ROT -> disks.rotState(active);
      case LOG_ROT -> disks.rotLog(active);
      case TRAP -> disks.trap(active);
      case RELOCATION -> machines.relocate(active);
      case TWIN -> machines.twin(active);
      case NEW_CONTAINER -> machines.newContainer(active);
      case STOPPED_TWIN -> machines.stoppedTwin(active);
      case ABSENCE -> machines.absence(active);
      case EVICTIONS -> machines.evictions(active);
      case VOLUME_MOVE -> machines.moveVolume(active);
      case TOKEN_STORE -> machines.evictionsWithABadStore(active);
      case ADDITION -> operator.add(random.chance(0.8));
      case DRAIN -> operator.drain(victim);
      case REPLACEMENT -> operator.replace(victim);
    };
  }

  /**
   * The kind as which the checker is told of a fault; null if the fault explains no repeat or
   * timeout.
   */
  private static Event.Fault.@Nullable Kind kindOf(Fault fault) {
    return switch (fault) {
      case OVERLOAD, CLOCK_JUMP, DUPLICATION, ADDITION, DRAIN -> null;
      case RESTART -> Event.Fault.Kind.STOP;
      case CRASH, POWER_CUT, BLACKOUT, OUTAGE, FAILED_SYNC -> Event.Fault.Kind.CRASH;
      case WIPE, ROLLBACK, CORRUPTION, STATE_ROT, LOG_ROT, REPLACEMENT -> Event.Fault.Kind.CRASH;
      case RELOCATION, TWIN, NEW_CONTAINER, STOPPED_TWIN, ABSENCE -> Event.Fault.Kind.CRASH;
      case EVICTIONS, VOLUME_MOVE, TOKEN_STORE -> Event.Fault.Kind.CRASH;
      case PAUSE,
          STALL,
          THROTTLE,
          DELAY,
          SLOW_DISK,
          HUNG_DISK,
          TRAP,
          LEADER_CUT_OFF,
          STALE_LEADER ->
          Event.Fault.Kind.FREEZE;
      case ISOLATION, SPLIT, ONE_WAY, PARTIAL, BROKEN_LINK, LOSS, REORDERING, RESET ->
          Event.Fault.Kind.FREEZE;
    };
  }

  private void endLater(ActiveFault active, Event.Fault.@Nullable Kind kind, String description) {
    long beganAt = world.micros();
    var ending =
        new Runnable() {
          @Override
          public void run() {
            if (endings.remove(this)) {
              active.end();
              if (kind != null) {
                world.record(new Event.Fault(kind, description, beganAt, world.micros()));
              }
            }
          }
        };
    endings.add(ending);
    world.scheduler.after(active.millis, ending);
  }
}
