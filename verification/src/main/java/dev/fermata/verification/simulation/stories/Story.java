package dev.fermata.verification.simulation.stories;

import dev.fermata.verification.simulation.world.World;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Each story has a range of seeds to itself, so a seed alone repeats any run. */
public enum Story {
  SUCCESSION(Succession::new),
  TRIGGER_DUTIES(TriggerDuties::new),
  POSTED_FLOOD(PostedFlood::new);

  private static final long RANGE = 1_000_000_000_000L;

  @SuppressWarnings("ImmutableEnumChecker") // It is a constructor.
  private final Function<World, Script> script;

  Story(Function<World, Script> script) {
    this.script = script;
  }

  public static Optional<Story> of(long seed) {
    return Stream.of(values()).filter(it -> it.firstSeed() / RANGE == seed / RANGE).findFirst();
  }

  /** How many seeds of each story go with so many of the random load. */
  public static long seedsBeside(long others) {
    return others / 32;
  }

  @SuppressWarnings("EnumOrdinal")
  public long firstSeed() {
    return (ordinal() + 1) * RANGE;
  }

  public Script in(World world) {
    return script.apply(world);
  }
}
