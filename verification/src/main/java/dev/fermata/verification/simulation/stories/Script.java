package dev.fermata.verification.simulation.stories;

import dev.fermata.verification.simulation.faults.Fault;
import dev.fermata.verification.simulation.world.ClusterShape;
import java.util.Map;

/** One run of a {@link Story}. It tells its world of every failure. */
public interface Script extends Runnable {
  ClusterShape shape();

  /** How many commits it has checked. */
  long commits();

  Map<Fault, Long> hits();
}
