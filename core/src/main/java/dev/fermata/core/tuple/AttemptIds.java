package dev.fermata.core.tuple;

import dev.fermata.core.schema.AttemptId;
import java.util.Comparator;

/** The order of commit attempts: by home, then by the term and the counter of its leader. */
public final class AttemptIds {
  public static final Comparator<AttemptId> ORDER =
      Comparator.comparingInt(AttemptId::getHome)
          .thenComparingLong(AttemptId::getTerm)
          .thenComparingLong(AttemptId::getCounter);

  private AttemptIds() {}

  /** The lowest id above this one. */
  public static AttemptId next(AttemptId attempt) {
    return attempt.toBuilder().setCounter(attempt.getCounter() + 1).build();
  }

  public static AttemptId later(AttemptId one, AttemptId other) {
    return ORDER.compare(one, other) >= 0 ? one : other;
  }
}
