package dev.fermata.core.worker;

import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers a look for so many copies of one tuple without asking its shard, on channels where there
 * have lately always been enough. A look is provisional anyway: what the program makes of it
 * becomes a claim, which is checked or prepared before anything leaves. See journal/fewer-hops.md.
 */
final class Hunches {
  private static final int MOST_NAMES = 1_024;

  /** By channel name, how many looks in a row have found enough. */
  private final Map<String, Integer> streaks = new HashMap<>();

  private final int longEnough;

  Hunches(int longEnough) {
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
    if (found.getRowsCount() == 0 || found.getRows(0).getCount() < find.getCopies()) {
      doubt(nameIn(find));
    } else if (streaks.size() < MOST_NAMES || streaks.containsKey(nameIn(find))) {
      streaks.merge(nameIn(find), 1, (streak, one) -> Math.min(streak + one, longEnough));
    }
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
