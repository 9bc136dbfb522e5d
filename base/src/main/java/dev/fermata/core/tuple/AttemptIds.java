package dev.fermata.core.tuple;

import dev.fermata.core.schema.AttemptId;
import java.util.Comparator;

/** The order of commit attempts: by home, then by the term and the counter of its leader. */
public final class AttemptIds {
  public static final Comparator<AttemptId> ORDER = AttemptIds::compare;

  private AttemptIds() {}

  /** Written out, since a chain of comparators costs six indirect calls on every commit's path. */
  private static int compare(AttemptId one, AttemptId other) {
    if (one.getHome() != other.getHome()) {
      return Integer.compare(one.getHome(), other.getHome());
    }
    return one.getTerm() != other.getTerm()
        ? Long.compare(one.getTerm(), other.getTerm())
        : Long.compare(one.getCounter(), other.getCounter());
  }

  /** The lowest id above this one. */
  public static AttemptId next(AttemptId attempt) {
    return attempt.toBuilder().setCounter(attempt.getCounter() + 1).build();
  }

  public static AttemptId later(AttemptId one, AttemptId other) {
    return ORDER.compare(one, other) >= 0 ? one : other;
  }
}
