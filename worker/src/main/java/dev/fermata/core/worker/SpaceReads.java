package dev.fermata.core.worker;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run's reads of the space. Only the first read of each pattern may be {@link SpeculativeReads
 * speculative}.
 */
final class SpaceReads {
  /** Bounds how far a program runs on guesses alone, as one that reads until it finds nothing. */
  private static final int MAX_SPECULATIVE_READS = 256;

  final RefusedTakes refusedTakes = new RefusedTakes();

  private final Router router;
  private final SpeculativeReads speculativeReads;
  private final Set<Pattern> guessed = HashSet.newHashSet(2);

  /** The patterns of speculative reads that no check has confirmed or refuted yet. */
  private final List<Pattern> unproven = new ArrayList<>(2);

  private final Map<Find, PendingRequest> pending = new LinkedHashMap<>(0);
  private int unanswered;

  /**
   * Whether it has taken a tuple that its {@link Chain} has staged. The program has seen a value
   * then, so a wrong guess is reviewed like any false match.
   */
  private boolean hasUncheckedOffer;

  SpaceReads(Router router, SpeculativeReads speculativeReads) {
    this.router = router;
    this.speculativeReads = speculativeReads;
  }

  /**
   * Returns a speculative result, or null if the shard must be asked. A shard without a leader is
   * always asked, or the commit would keep holds elsewhere while it waited for that shard.
   */
  @Nullable Found guess(Find find, ConflictRetry retry) {
    if (find.getLinearizable() || find.getNeedsDates()) {
      return null;
    }
    var staged = retry.offer(find);
    if (staged != null) {
      hasUncheckedOffer = true;
      return staged;
    }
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

  /** Asks for all the pages at once, and gives them in the same order. */
  void ask(List<Find> finds, Consumer<List<Found>> then) {
    var pages = new Found[finds.size()];
    unanswered = pages.length;
    for (int i = 0; i < pages.length; i++) {
      int index = i;
      var find = finds.get(i);
      ask(
          find,
          response -> {
            pages[index] = response.getFound();
            if (--unanswered == 0) {
              then.accept(List.of(pages));
            }
          });
    }
  }

  /** Gives nothing if the shard finds the pattern too costly, since no check would tell later. */
  void peek(Find find, Consumer<Optional<Found>> then) {
    ask(
        find,
        response ->
            then.accept(
                response.getChecked().getTooCostly()
                    ? Optional.empty()
                    : Optional.of(response.getFound())));
  }

  private void ask(Find find, Consumer<SpaceResponse> then) {
    Consumer<SpaceResponse> answered =
        response -> {
          pending.remove(find);
          var refusal = response.getChecked();
          if (find.getLinearizable() && refusal.getHeldUp() && !refusal.getTooCostly()) {
            ask(find, then);
            return;
          }
          speculativeReads.learn(find, response.getFound());
          refusedTakes.saw(find, response.getFound());
          then.accept(response);
        };
    pending.put(
        find, router.askSpace(shardOf(find), SpaceRequest.newBuilder().setFind(find), 0, answered));
  }

  boolean hasUncheckedSpeculation() {
    return hasUncheckedOffer || !unproven.isEmpty();
  }

  void confirmed() {
    unproven.clear();
    hasUncheckedOffer = false;
  }

  /**
   * Records that these claims are false. Returns whether all of them came from speculative reads.
   */
  boolean refuted(List<Claim> stale) {
    var wrong = stale.stream().map(Claim::getPattern).filter(unproven::contains).toList();
    unproven.removeAll(wrong);
    wrong.forEach(_ -> router.monitor().speculatedWrongly());
    wrong.forEach(pattern -> speculativeReads.doubt(pattern.getChannel().getName()));
    return wrong.size() == stale.size();
  }

  void stop() {
    pending.values().forEach(PendingRequest::cancel);
  }

  private int shardOf(Find find) {
    return router.shardOf(find.getPattern().getChannel().getKey());
  }
}
