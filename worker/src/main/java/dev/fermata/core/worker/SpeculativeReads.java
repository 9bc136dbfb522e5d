package dev.fermata.core.worker;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.workflow.trial.FirstStep;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers a read of some copies of one exact tuple without asking its shard, on channels where
 * recent reads have always found enough. That is safe because every read is provisional: the
 * program's use of it becomes a claim, which is checked or prepared before any effect is visible.
 * See journal/fewer-hops.md.
 *
 * <p>It also remembers which tuples have just run out, since many workflows may still have claims
 * on them.
 */
final class SpeculativeReads {
  private static final int MAX_NAMES = 1_024;
  private static final int MAX_SHORTAGES = 64;

  /** By channel name, how many reads in a row have found enough. */
  private final Map<String, Integer> streaks = new HashMap<>();

  /** For the recent reads that found too few copies, how many they found. Oldest first. */
  private final SequencedMap<Pattern, Long> shortages = new LinkedHashMap<>();

  private final int longEnough;

  SpeculativeReads(int longEnough) {
    this.longEnough = longEnough;
  }

  /** Returns the shard's likely answer, or null if the shard must be asked. */
  @Nullable Found about(Find find) {
    if (!FirstStep.isForCopies(find) || streaks.getOrDefault(nameIn(find), 0) < longEnough) {
      return null;
    }
    return FirstStep.enoughFor(find);
  }

  void learn(Find find, Found found) {
    if (!FirstStep.isForCopies(find)) {
      return;
    }
    long copies = found.getRowsCount() == 0 ? 0 : found.getRows(0).getCount();
    if (copies < find.getCopies()) {
      doubt(nameIn(find));
      shortages.putLast(find.getPattern(), copies);
      if (shortages.size() > MAX_SHORTAGES) {
        shortages.pollFirstEntry();
      }
      return;
    }
    if (copies - found.getRows(0).getReserved() < find.getCopies()) {
      doubt(nameIn(find));
      return;
    }
    if (!shortages.isEmpty()) {
      shortages.remove(find.getPattern());
    }
    if (streaks.size() < MAX_NAMES || streaks.containsKey(nameIn(find))) {
      streaks.merge(nameIn(find), 1, (streak, one) -> Math.min(streak + one, longEnough));
    }
  }

  /** Whether one of the claims is probably false, going by the recent shortages. */
  boolean distrusts(List<Claim> claims) {
    return !shortages.isEmpty()
        && claims.stream()
            .anyMatch(
                claim ->
                    shortages.getOrDefault(claim.getPattern(), Long.MAX_VALUE) < claim.getMin());
  }

  /** Forgets the shortages of claims that a check has found true. */
  void trust(List<Claim> claims) {
    claims.forEach(claim -> shortages.remove(claim.getPattern()));
  }

  void doubt(String channelName) {
    streaks.remove(channelName);
  }

  private static String nameIn(Find find) {
    return find.getPattern().getChannel().getName();
  }
}
