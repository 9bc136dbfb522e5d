package dev.fermata.core.worker;

import dev.fermata.core.route.Asking;
import dev.fermata.core.route.Groups;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SpaceRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run's looks at the space. Only its first for a pattern may be a {@link Hunches hunch}. */
final class Looks {
  private static final int MOST_HUNCHES = 8;

  private final Router router;
  private final Hunches hunches;
  private final List<Pattern> guessed = new ArrayList<>(2);

  /** Those that no check has confirmed or refuted yet. */
  private final List<Pattern> unproven = new ArrayList<>(2);

  private @Nullable Asking asking;

  Looks(Router router, Hunches hunches) {
    this.router = router;
    this.hunches = hunches;
  }

  /** Null if the shard must be asked. One without a leader is, or holds would wait for it. */
  @Nullable Found guess(Find find) {
    boolean allowed =
        guessed.size() < MOST_HUNCHES
            && !guessed.contains(find.getPattern())
            && !router.isLeaderless(Groups.ofShard(shardOf(find)));
    var hunch = allowed ? hunches.about(find) : null;
    if (hunch != null) {
      guessed.add(find.getPattern());
      unproven.add(find.getPattern());
    }
    return hunch;
  }

  void ask(Find find, Consumer<Found> then) {
    asking =
        router.askSpace(
            shardOf(find),
            SpaceRequest.newBuilder().setFind(find),
            0,
            response -> {
              asking = null;
              hunches.learn(find, response.getFound());
              then.accept(response.getFound());
            });
  }

  boolean restOnHunch() {
    return !unproven.isEmpty();
  }

  void confirmed() {
    unproven.clear();
  }

  /** These claims are false. Says whether all of them were only hunches. */
  boolean refuted(List<Claim> stale) {
    var wrong = stale.stream().map(Claim::getPattern).filter(unproven::contains).toList();
    unproven.removeAll(wrong);
    wrong.forEach(pattern -> hunches.doubt(pattern.getChannel().getName()));
    return wrong.size() == stale.size();
  }

  void stop() {
    if (asking != null) {
      asking.cancel();
    }
  }

  private int shardOf(Find find) {
    return router.shardOf(find.getPattern().getChannel().getKey());
  }
}
