package dev.fermata.api;

import java.util.ArrayList;
import java.util.List;

/**
 * Takes and reads that happen in one step: all of a join, or one alternative of a choice.
 *
 * <pre>{@code
 * flow.await(left.take().and(right.take()));        // both chopsticks, or neither
 * flow.await(jobs.take().or(closingTime.read()));   // a job if there is one, else go home
 * }</pre>
 */
public sealed interface Match {
  /** The most takes and reads that one match may have, over all of its alternatives. */
  int MOST_PARTS = 10_000;

  /** So many copies of tuples that match. They may be copies of different tuples. */
  record Want<T extends Record>(Pattern<T> pattern, long copies, boolean taking) implements Match {
    @Override
    public List<List<Want<?>>> alternatives() {
      return List.of(List.of(this));
    }
  }

  /** Several joins, of which the first that can match is chosen. */
  record Choice(List<List<Want<?>>> alternatives) implements Match {}

  /** The joins to choose from, in order of preference. */
  List<List<Want<?>>> alternatives();

  /** Both, or neither. No copy serves twice, so the same channel twice needs two tuples. */
  default Match and(Match other) {
    var joins = new ArrayList<List<Want<?>>>();
    for (var mine : alternatives()) {
      for (var theirs : other.alternatives()) {
        var both = new ArrayList<>(mine);
        both.addAll(theirs);
        joins.add(List.copyOf(both));
        checkParts(joins.size() * both.size());
      }
    }
    return new Choice(List.copyOf(joins));
  }

  /** Whichever matches first, and this one if both do. */
  default Match or(Match other) {
    var either = new ArrayList<>(alternatives());
    either.addAll(other.alternatives());
    checkParts(either.stream().mapToInt(List::size).sum());
    return new Choice(List.copyOf(either));
  }

  private static void checkParts(int parts) {
    if (parts > MOST_PARTS) {
      throw new IllegalArgumentException("This match has too many parts. Split it up.");
    }
  }
}
