package dev.fermata.verification.simulation.faults;

import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/** One fault, from when it is injected until it is undone. */
final class ActiveFault {
  final SimulatedCluster fleet;
  final SeededRandom random;
  final Computer victim;
  final long millis;

  private final long endsAtMicros;
  private final List<Runnable> undos = new ArrayList<>();
  private boolean ended;

  ActiveFault(SimulatedCluster fleet, SeededRandom random, Computer victim, long millis) {
    this.fleet = fleet;
    this.random = random;
    this.victim = victim;
    this.millis = millis;
    this.endsAtMicros = fleet.world.micros() + millis * 1_000;
  }

  long microsLeft() {
    return Math.max(1, endsAtMicros - fleet.world.micros());
  }

  /** Takes a further step some time before the fault ends. */
  void midway(Runnable step) {
    atEnd(fleet.world.scheduler.afterMicros(random.random().nextLong(microsLeft()), step)::cancel);
  }

  /** Takes a further step after this long, unless the fault has ended by then. */
  void after(long delayMillis, Runnable step) {
    if (!ended) {
      atEnd(fleet.world.scheduler.after(delayMillis, step)::cancel);
    }
  }

  void atEnd(Runnable undo) {
    undos.add(undo);
  }

  void end() {
    ended = true;
    undos.forEach(Runnable::run);
    undos.clear();
  }
}
