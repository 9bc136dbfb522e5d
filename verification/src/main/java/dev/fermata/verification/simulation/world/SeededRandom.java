package dev.fermata.verification.simulation.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random draws from the run's seed. */
public record SeededRandom(RandomGenerator random) {
  public static SeededRandom of(World world) {
    return new SeededRandom(world.scheduler.newRandom());
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both ends are possible. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Every order of magnitude in the range is as likely as any other. */
  public long scale(long least, long most) {
    return Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** Keeps each by the toss of a coin, but at least one. */
  public <T> List<T> some(List<T> options) {
    var kept = options.stream().filter(_ -> random.nextBoolean()).toList();
    return kept.isEmpty() ? List.of(pick(options)) : kept;
  }

  public <T> List<T> shuffled(List<T> options) {
    var shuffled = new ArrayList<>(options);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
