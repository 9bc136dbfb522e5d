package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Patterns;
import java.util.List;
import java.util.function.Predicate;

/** Tries the tuples that a recorded match passed over as malformed on another program's records. */
public final class PassedOver {
  private PassedOver() {}

  /**
   * Whether the match would now find something else. A floor that names a tuple is that of a
   * malformed one, unless several wants were short together. Then all their tuples are named, so
   * those that fit are shared out again.
   */
  public static boolean wouldNowCount(Finding finding, List<Want> wants, Fit fit) {
    return finding.getCeilingsList().stream()
            .anyMatch(
                it -> it.getWant() < wants.size() && nowPasses(it, wants.get(it.getWant()), fit))
        || finding.getFloorsList().stream()
            .filter(floor -> floor.getWant() < wants.size() && fits(floor, fit))
            .map(SeenCopies::getWant)
            .distinct()
            .map(want -> shortWith(wants.get(want), finding, wants))
            .distinct()
            .anyMatch(rivals -> rivals.size() < 2 || canAllBeServed(rivals, finding, wants, fit));
  }

  /**
   * Whether the finding says too little for these records. Their constructors may make a match of a
   * tuple that it never fetched, or no longer of one that it picked.
   */
  public static boolean mustLookAgain(Finding finding, List<Want> wants, Fit fit) {
    if (wants.getFirst().verb() == Want.Verb.READ_EVERY_KEY && fit.filterOf(0) != null) {
      return true; // Its finding does not say which tuples the old constructor has refused.
    }
    if (wants.getFirst().verb() == Want.Verb.READ_EVERY_KEY
        && finding.getPicksList().stream()
            .map(SeenCopies::getTuple)
            .anyMatch(new ProgramOrder(wants.getFirst(), fit)::comesTooEarly)) {
      return true; // Nor does it say whether any tuples came after those.
    }
    if (wants.getFirst().verb() == Want.Verb.READ_FIRST
        && !new FirstTuples(wants.getFirst(), fit).explains(finding)) {
      return true;
    }
    for (var ceiling : finding.getCeilingsList()) {
      var filter = ceiling.getWant() < wants.size() ? fit.filterOf(ceiling.getWant()) : null;
      var fetched = ceiling.getScope().getConditionsList();
      if (filter != null
          && !(ceiling.hasScope() && filter.coarse().getConditionsList().containsAll(fetched))) {
        return true;
      }
    }
    return !picksMatch(finding, wants, fit);
  }

  /** Whether the committed tuples that the finding has picked match these wants. */
  public static boolean picksMatch(Finding finding, List<Want> wants, Fit fit) {
    for (var pick : finding.getPicksList()) {
      int index = pick.getWant();
      if (index < wants.size()
          && wants.get(index).shared()
          && !matcherOf(index, wants.get(index), fit).test(pick.getTuple())) {
        return false;
      }
    }
    return true;
  }

  /** Whether a tuple that the old record's filter refused matches now. */
  private static boolean nowPasses(SeenCopies ceiling, Want want, Fit fit) {
    if (!ceiling.hasScope()) {
      return false;
    }
    var passes = matcherOf(ceiling.getWant(), want, fit);
    return ceiling.getScope().getExceptList().stream()
        .map(Row::getTuple)
        .anyMatch(tuple -> passes.test(tuple) && fit.test(ceiling.getWant(), tuple));
  }

  private static Predicate<ByteString> matcherOf(int index, Want want, Fit fit) {
    var filter = fit.filterOf(index);
    return filter == null ? Patterns.matcher(want.pattern()) : filter.passes();
  }

  /** Returns the wants of the same alternative and channel that had too few tuples. */
  private static List<Integer> shortWith(Want want, Finding finding, List<Want> wants) {
    return finding.getCeilingsList().stream()
        .map(SeenCopies::getWant)
        .filter(it -> it < wants.size() && wants.get(it).alternative() == want.alternative())
        .filter(it -> wants.get(it).channel().equals(want.channel()))
        .distinct()
        .toList();
  }

  private static boolean canAllBeServed(
      List<Integer> rivals, Finding finding, List<Want> wants, Fit fit) {
    var assignment = new CopyAssignment();
    for (int rival : rivals) {
      var among = new Candidates();
      finding.getFloorsList().stream()
          .filter(floor -> floor.getWant() == rival && fits(floor, fit))
          .forEach(floor -> among.add(floor.getTuple(), floor.getCopies()));
      if (!assignment.serve(rival, wants.get(rival).copies(), among).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static boolean fits(SeenCopies floor, Fit fit) {
    return !floor.getTuple().isEmpty() && fit.test(floor.getWant(), floor.getTuple());
  }
}
