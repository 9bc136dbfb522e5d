package dev.fermata.core.snapshot;

import dev.fermata.core.port.Loop;
import dev.fermata.core.route.Outcome;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks at the whole space as it is at one position. */
public final class Snapshots {
  /** Hands out positions. */
  public interface Sequencer {
    void next(Consumer<Position> then);
  }

  /** One page. */
  public record Reading(Position position, List<List<Row>> results, @Nullable String next) {}

  public Snapshots(Router router, Loop loop, Sequencer sequencer) {}

  public void check(List<Claim> claims, BiConsumer<Position, List<Claim>> stale) {}

  public void read(
      List<Query> queries, int limit, @Nullable String after, Consumer<Outcome<Reading>> then) {}
}
