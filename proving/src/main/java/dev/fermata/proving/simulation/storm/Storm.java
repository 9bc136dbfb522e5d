package dev.fermata.proving.simulation.storm;

import dev.fermata.core.port.Loop;
import dev.fermata.proving.history.Event;
import dev.fermata.proving.simulation.world.Clients;
import dev.fermata.proving.simulation.world.Computer;
import dev.fermata.proving.simulation.world.Dice;
import dev.fermata.proving.simulation.world.Fleet;
import dev.fermata.proving.simulation.world.Path;
import dev.fermata.proving.simulation.world.World;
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
 * Deals out faults, which overlap. Each storm uses only some kinds: with all of them at once, the
 * gross ones would keep the subtle ones from ever mattering.
 */
public final class Storm {
  private static final long SHORTEST_MILLIS = 30;
  private static final long LONGEST_MILLIS = 6_000;

  /** These take several steps, each of which needs time to work. */
  private static final Set<Fault> LENGTHY =
      EnumSet.of(Fault.TWIN, Fault.NEW_CONTAINER, Fault.STOPPED_TWIN, Fault.ABSENCE);

  /** Where a fault does most harm: on the node that has just taken a step of a protocol. */
  private static final List<Path> MOMENTS =
      List.of(
          Path.ATTEMPT,
          Path.HOLD,
          Path.DECISION,
          Path.DECISION,
          Path.SETTLEMENT,
          Path.INTENT,
          Path.ANSWER,
          Path.MIGRATION,
          Path.ELECTION,
          Path.STATE_COPY,
          Path.MOVE);

  private final World world;
  private final Fleet fleet;
  private final Clients clients;
  private final Dice dice;
  private final Disks disks;
  private final Machines machines;
  private final Operator operator;
  private final List<Fault> repertoire;
  private final long meanGapMillis;
  private final Set<Runnable> endings = new LinkedHashSet<>();
  private final Map<Fault, Long> hits = new EnumMap<>(Fault.class);
  private final Set<Computer> holed = new HashSet<>();
  private Loop.Timer nextFault = () -> {};
  private boolean over;

  public Storm(Fleet fleet, Clients clients) {
    this.world = fleet.world;
    this.fleet = fleet;
    this.clients = clients;
    this.dice = Dice.of(world);
    this.disks = new Disks(fleet);
    this.machines = new Machines(fleet, disks);
    this.operator = new Operator(fleet, clients, disks);
    this.repertoire = dice.shuffled(List.of(Fault.values())).subList(0, (int) dice.scale(2, 16));
    this.meanGapMillis = dice.scale(200, 1_200);
  }

  /** It may begin again after it has ended. */
  public void begin() {
    over = false;
    world.tell(() -> "a storm of " + repertoire);
    disks.attend();
    next();
  }

  /** Undoes every fault. Machines that are gone stay gone, clocks stay wrong and holes open. */
  public void end() {
    over = true;
    nextFault.cancel();
    List.copyOf(endings).forEach(Runnable::run);
    operator.afterStorm();
    world.tell(() -> "the storm is over");
  }

  /** The faults that struck while clients were waiting for something. */
  public Map<Fault, Long> hits() {
    return Collections.unmodifiableMap(hits);
  }

  private void next() {
    var fault = dice.pick(repertoire);
    if (dice.chance(0.4) && !hits.isEmpty()) {
      world.ambush(
          dice.pick(MOMENTS),
          node ->
              world.scheduler.afterMicros(
                  dice.scale(1, 3_000), () -> strike(fault, fleet.get(node))));
    } else if (!strike(fault, aim()) && hits.isEmpty()) {
      strike(Fault.CRASH, aim());
    }
    long gapMicros = dice.random().nextLong(2_000 * meanGapMillis);
    nextFault =
        world.scheduler.afterMicros(hits.isEmpty() ? gapMicros / 10 : gapMicros, this::next);
  }

  private Computer aim() {
    var leaders = fleet.leadersOf(dice.between(0, fleet.lastGroup()));
    return dice.pick(leaders.isEmpty() || dice.chance(0.4) ? fleet.all() : leaders);
  }

  private boolean strike(Fault fault, Computer victim) {
    if (over || victim.isRetired()) {
      return false;
    }
    long millis =
        dice.chance(0.5) ? dice.between(700, 2_500) : dice.scale(SHORTEST_MILLIS, LONGEST_MILLIS);
    return strike(fault, victim, LENGTHY.contains(fault) ? dice.between(3_000, 7_000) : millis);
  }

  private boolean strike(Fault fault, Computer victim, long millis) {
    var blow = new Blow(fleet, dice, victim, millis);
    var description = "%s at %s".formatted(fault, victim);
    world.tell(() -> "%s, for %d ms".formatted(description, millis));
    boolean struck = deal(fault, blow);
    if (struck && !clients.areContent()) {
      hits.merge(fault, 1L, Long::sum);
    }
    endLater(blow, kindOf(fault), description);
    return struck;
  }

  private boolean deal(Fault fault, Blow blow) {
    var victim = blow.victim;
    return switch (fault) {
      case CRASH -> Crashes.stop(blow, List.of(victim), Computer::crash);
      case POWER_CUT -> Crashes.stop(blow, List.of(victim), Computer::cutPower);
      case BLACKOUT -> Crashes.stop(blow, fleet.all(), Computer::cutPower);
      case OUTAGE -> Crashes.outage(blow);
      case RESTART -> Crashes.restart(blow);
      case PAUSE -> Crashes.pause(blow, victim.loops());
      case STALL -> Crashes.stall(blow);
      case THROTTLE -> Crashes.throttle(blow);
      case OVERLOAD -> Crashes.overload(blow);
      case CLOCK_JUMP -> Crashes.jumpClock(blow);
      case ISOLATION -> Cuts.isolate(blow, List.of(victim));
      case SPLIT -> Cuts.isolate(blow, dice.some(fleet.all()));
      case ONE_WAY -> Cuts.oneWay(blow);
      case PARTIAL -> Cuts.partial(blow);
      case HOLE -> Cuts.hole(blow, holed);
      case MUTINY -> Cuts.mutiny(blow);
      case ZOMBIE -> Crashes.zombie(blow);
      case LOSS -> Cuts.lose(blow);
      case DELAY -> Cuts.delay(blow);
      case DUPLICATION -> Cuts.duplicate(blow);
      case REORDERING -> Cuts.reorder(blow);
      case RESET -> Cuts.reset(blow);
      case SLOW_DISK -> disks.slow(blow);
      case FAILED_SYNC -> disks.failSyncs(blow);
      case WIPE -> disks.wipe(blow);
      case ROLLBACK -> disks.rollBack(blow);
      case CORRUPTION -> disks.corrupt(blow);
      case STATE_ROT -> disks.rotState(blow);
      case LOG_ROT -> disks.rotLog(blow);
      case TRAP -> disks.trap(blow);
      case RELOCATION -> machines.relocate(blow);
      case TWIN -> machines.twin(blow);
      case NEW_CONTAINER -> machines.newContainer(blow);
      case STOPPED_TWIN -> machines.stoppedTwin(blow);
      case ABSENCE -> machines.absence(blow);
      case ADDITION -> operator.add(dice.chance(0.8));
      case DRAIN -> operator.drain(victim);
      case REPLACEMENT -> operator.replace(victim);
    };
  }

  /** What the checker may excuse on account of a fault; null if nothing. */
  private static Event.Fault.@Nullable Kind kindOf(Fault fault) {
    return switch (fault) {
      case OVERLOAD, CLOCK_JUMP, DUPLICATION, ADDITION, DRAIN -> null;
      case CRASH, POWER_CUT, BLACKOUT, OUTAGE, RESTART, FAILED_SYNC -> Event.Fault.Kind.CRASH;
      case WIPE, ROLLBACK, CORRUPTION, STATE_ROT, LOG_ROT, REPLACEMENT -> Event.Fault.Kind.CRASH;
      case RELOCATION, TWIN, NEW_CONTAINER, STOPPED_TWIN, ABSENCE -> Event.Fault.Kind.CRASH;
      case PAUSE, STALL, THROTTLE, DELAY, SLOW_DISK, TRAP, MUTINY, ZOMBIE ->
          Event.Fault.Kind.FREEZE;
      case ISOLATION, SPLIT, ONE_WAY, PARTIAL, HOLE, LOSS, REORDERING, RESET ->
          Event.Fault.Kind.FREEZE;
    };
  }

  private void endLater(Blow blow, Event.Fault.@Nullable Kind kind, String description) {
    long beganAt = world.micros();
    var ending =
        new Runnable() {
          @Override
          public void run() {
            if (endings.remove(this)) {
              blow.end();
              if (kind != null) {
                world.record(new Event.Fault(kind, description, beganAt, world.micros()));
              }
            }
          }
        };
    endings.add(ending);
    world.scheduler.after(blow.millis, ending);
  }
}
