package dev.fermata.core.worker;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers a look for so many copies of one tuple without asking its shard, on channels where there
 * have lately always been enough. A look is provisional anyway: what the program makes of it
 * becomes a claim, which is checked or prepared before anything leaves. See journal/fewer-hops.md.
 *
 * <p>It also remembers what has just run out, since a crowd may still have claims on that.
 */
final class SpeculativeReads {
  private static final int MAX_NAMES = 1_024;
  private static final int MAX_SHORTAGES = 64;

  /** By channel name, how many looks in a row have found enough. */
  private final Map<String, Integer> streaks = new HashMap<>();

  /** How many copies the latest looks found, where that was too few. Oldest first. */
  private final SequencedMap<Pattern, Long> shortages = new LinkedHashMap<>();

  private final int longEnough;

  SpeculativeReads(int longEnough) {
    this.longEnough = longEnough;
  }

  /** What the shard is likely to say, or null if it must be asked. */
  @Nullable Found about(Find find) {
    if (!isForCopies(find) || streaks.getOrDefault(nameIn(find), 0) < longEnough) {
      return null;
    }
    var enough = Row.newBuilder().setTuple(find.getPattern().getExact()).setCount(find.getCopies());
    // As after steering, the rows say nothing of how many more there are.
    return Found.newBuilder().addRows(enough).setSteered(true).build();
  }

  void learn(Find find, Found found) {
    if (!isForCopies(find)) {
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
    if (!shortages.isEmpty()) {
      shortages.remove(find.getPattern());
    }
    if (streaks.size() < MAX_NAMES || streaks.containsKey(nameIn(find))) {
      streaks.merge(nameIn(find), 1, (streak, one) -> Math.min(streak + one, longEnough));
    }
  }

  /** Whether one of these is probably false by now. */
  boolean distrusts(List<Claim> claims) {
    return !shortages.isEmpty()
        && claims.stream()
            .anyMatch(
                claim ->
                    shortages.getOrDefault(claim.getPattern(), Long.MAX_VALUE) < claim.getMin());
  }

  /** A check has found these true. */
  void trust(List<Claim> claims) {
    claims.forEach(claim -> shortages.remove(claim.getPattern()));
  }

  void doubt(String channelName) {
    streaks.remove(channelName);
  }

  private static boolean isForCopies(Find find) {
    return Patterns.isExact(find.getPattern()) && find.getCopies() > 0 && find.getAfter().isEmpty();
  }

  private static String nameIn(Find find) {
    return find.getPattern().getChannel().getName();
  }
}
