package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.List;

/**
 * Tries a journaled finding on a match of several wants. An event's digest covers each want, but
 * neither how they are joined, nor what the private channels held.
 */
public record Alternatives(List<Want> wants, Finding finding) {
  /** Whether it serves one whole alternative at most, and shows a shortage in each before that. */
  public boolean explainTheFinding() {
    if (wants.size() == 1 || finding.getReserved()) {
      return true;
    }
    int chosen = finding.getAlternative();
    long[] picked = copiesByWant(finding.getPicksList());
    for (int i = 0; i < wants.size(); i++) {
      if (picked[i] != (wants.get(i).alternative() == chosen ? wants.get(i).copies() : 0)) {
        return false;
      }
    }

    int last = wants.getLast().alternative();
    int failed = chosen == 0 ? last : chosen - 1;
    long[] named = copiesByWant(finding.getFloorsList());
    var shortOnes =
        ofKnownWants(finding.getCeilingsList()).stream()
            .filter(it -> isTooFew(it.getCopies() - named[it.getWant()], wantOf(it)))
            .mapToInt(it -> wantOf(it).alternative());
    return chosen <= last && shortOnes.filter(it -> it <= failed).distinct().count() == failed;
  }

  /** Whether the private channels have what it picked from them, and lack what it missed. */
  public boolean holdPrivatelyIn(OwnChannels channels) {
    var picked = new HashMap<Pattern, Long>();
    for (var pick : ofKnownWants(finding.getPicksList())) {
      if (!wantOf(pick).shared()) {
        var tuple = Patterns.exactly(wantOf(pick).channel(), pick.getTuple());
        if (picked.merge(tuple, pick.getCopies(), Long::sum) > channels.privateCopies(tuple)) {
          return false;
        }
      }
    }
    return ofKnownWants(finding.getCeilingsList()).stream()
        .filter(it -> !wantOf(it).shared())
        .allMatch(it -> channels.privateCopies(wantOf(it).pattern()) <= it.getCopies());
  }

  /**
   * The equal wants of a join have one ceiling between them.
   *
   * @param copies leaves out the tuples that the finding names, which {@link PassedOver} judges
   */
  private boolean isTooFew(long copies, Want want) {
    var equal =
        wants.stream()
            .filter(it -> it.alternative() == want.alternative())
            .filter(it -> it.pattern().equals(want.pattern()));
    return copies < want.copies() || copies < equal.mapToLong(Want::copies).sum();
  }

  private long[] copiesByWant(List<SeenCopies> all) {
    long[] copies = new long[wants.size()];
    ofKnownWants(all).forEach(it -> copies[it.getWant()] += it.getCopies());
    return copies;
  }

  /** A match with fewer wants has another digest, and is caught by that. */
  private List<SeenCopies> ofKnownWants(List<SeenCopies> all) {
    return all.stream().filter(it -> it.getWant() < wants.size()).toList();
  }

  private Want wantOf(SeenCopies copies) {
    return wants.get(copies.getWant());
  }
}
