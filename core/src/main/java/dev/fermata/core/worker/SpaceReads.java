package dev.fermata.core.worker;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SpaceRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run's looks at the space. Only its first for a pattern may be a {@link SpeculativeReads
 * hunch}.
 */
final class SpaceReads {
  private static final int MAX_SPECULATIVE_READS = 8;

  private final Router router;
  private final SpeculativeReads speculativeReads;
  private final List<Pattern> guessed = new ArrayList<>(2);

  /** Those that no check has confirmed or refuted yet. */
  private final List<Pattern> unproven = new ArrayList<>(2);

  private @Nullable PendingRequest pending;

  SpaceReads(Router router, SpeculativeReads speculativeReads) {
    this.router = router;
    this.speculativeReads = speculativeReads;
  }

  /** Null if the shard must be asked. One without a leader is, or holds would wait for it. */
  @Nullable Found guess(Find find) {
    boolean allowed =
        guessed.size() < MAX_SPECULATIVE_READS
            && !guessed.contains(find.getPattern())
            && !router.isLeaderless(Groups.ofShard(shardOf(find)));
    var speculative = allowed ? speculativeReads.about(find) : null;
    if (speculative != null) {
      guessed.add(find.getPattern());
      unproven.add(find.getPattern());
      router.monitor().speculated();
    }
    return speculative;
  }

  void ask(Find find, Consumer<Found> then) {
    pending =
        router.askSpace(
            shardOf(find),
            SpaceRequest.newBuilder().setFind(find),
            0,
            response -> {
              pending = null;
              speculativeReads.learn(find, response.getFound());
              then.accept(response.getFound());
            });
  }

  boolean hasUncheckedSpeculation() {
    return !unproven.isEmpty();
  }

  void confirmed() {
    unproven.clear();
  }

  /** These claims are false. Says whether all of them were only hunches. */
  boolean refuted(List<Claim> stale) {
    var wrong = stale.stream().map(Claim::getPattern).filter(unproven::contains).toList();
    unproven.removeAll(wrong);
    wrong.forEach(_ -> router.monitor().speculatedWrongly());
    wrong.forEach(pattern -> speculativeReads.doubt(pattern.getChannel().getName()));
    return wrong.size() == stale.size();
  }

  void stop() {
    if (pending != null) {
      pending.cancel();
    }
  }

  private int shardOf(Find find) {
    return router.shardOf(find.getPattern().getChannel().getKey());
  }
}
