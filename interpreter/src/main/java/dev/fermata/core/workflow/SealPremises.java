package dev.fermata.core.workflow;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.schema.SealState;
import dev.fermata.core.schema.SealState.Premise;
import dev.fermata.core.schema.journal.Finding;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a sealed run has the data for which the earlier runs had asked for a reply. A
 * <em>premise</em> is a match or a peek that a removed output has followed. A run must repeat the
 * premises on each pattern one for one, and in their order. Only timeouts may move, since their
 * timers run again.
 *
 * <p>Invariant: every look that a removed output has followed is the exception, or is a premise, or
 * is still in the journal as it was, before {@code followed_until}. Where that cannot be kept, a
 * premise is added that no run can repeat.
 */
record SealPremises(SealState.Builder seal) {
  /** With more, none of them counts as repeated. */
  private static final int MAX = 64;

  /** No run repeats this one, so it stands for those that are not known. */
  private static final Premise UNKNOWN = Premise.getDefaultInstance();

  static Premise of(long event, Wait.Matching match, Finding finding) {
    boolean hasTimedOut = match.hasExpired() && finding.getAlternative() == 0;
    long place = Keys.mix(match.digest(), 0);
    return Premise.newBuilder()
        .setMatch(Seal.identityOf(match.digest(), finding.getAlternative()))
        .setPlace(hasTimedOut ? placeOfTimeouts(place) : place)
        .setRecurs(hasTimedOut)
        .setResult(Inputs.hashOf(match.digest(), finding))
        .setRepeatedUntil(event + 1)
        .build();
  }

  /**
   * Shortens a run's premises. Those at one place may be many, if they are alike or the exception.
   */
  static List<Premise> bounded(List<Premise> all) {
    var recurring = new HashSet<Long>();
    var premises =
        all.stream().filter(it -> !it.getRecurs() || recurring.add(it.getPlace())).toList();
    if (premises.size() <= MAX) {
      return premises;
    }
    var kept = new ArrayList<Premise>();
    var byPlace =
        premises.stream().collect(groupingBy(Premise::getPlace, LinkedHashMap::new, toList()));
    for (var looks : byPlace.values()) {
      var first = looks.getFirst();
      if (looks.stream().allMatch(it -> it.getResult() == first.getResult())) {
        kept.add(first.toBuilder().setRecurs(first.getRecurs() || looks.size() > 1).build());
      } else if (looks.size() > MAX) {
        looks.stream()
            .map(it -> UNKNOWN.toBuilder().setMatch(it.getMatch()).build())
            .distinct()
            .forEach(kept::add);
      } else {
        kept.addAll(looks);
      }
    }
    return kept.size() > 2 * MAX ? List.of(UNKNOWN) : kept;
  }

  /** Whether the run has found again all that the removed outputs had followed. */
  boolean areRepeated() {
    return seal.getDiffersAfter() == 0 && allRepeated(seal.getPremisesList());
  }

  /** Whether it has also had nothing else on its way to those outputs, and has said them again. */
  boolean isTheSameRun() {
    return areRepeated()
        && seal.getStraysAfter() == 0
        && seal.getUnsaidCount() > 0
        && allRepeated(seal.getUnsaidList());
  }

  /** Sees each new match and peek of the run. */
  void noteLook(Premise look) {
    var atItsPlace =
        seal.getPremisesBuilderList().stream()
            .filter(it -> it.getPlace() == look.getPlace())
            .toList();
    var due = atItsPlace.stream().filter(it -> it.getRepeatedUntil() == 0).findFirst();
    due.ifPresent(it -> it.setRepeatedUntil(look.getRepeatedUntil()));
    var expected =
        atItsPlace.stream()
            .filter(Premise.Builder::getRecurs)
            .collect(toCollection(ArrayList::new));
    due.ifPresent(expected::add);
    boolean differs =
        expected.isEmpty()
            ? seal.getPremisesList().stream()
                .anyMatch(it -> it.getPlace() == placeOfTimeouts(look.getPlace()))
            : expected.stream().anyMatch(it -> it.getResult() != look.getResult());
    if (differs && seal.getDiffersAfter() == 0) {
      seal.setDiffersAfter(look.getRepeatedUntil());
    }
    if (expected.isEmpty() && !allRepeated(seal.getUnsaidList()) && seal.getStraysAfter() == 0) {
      seal.setStraysAfter(look.getRepeatedUntil());
    }
  }

  /** Sees the hash of all outputs after each. */
  void noteOutput(long said, long events) {
    for (var unsaid : seal.getUnsaidBuilderList()) {
      if (unsaid.getResult() == said && unsaid.getRepeatedUntil() == 0) {
        unsaid.setRepeatedUntil(events);
      }
    }
  }

  /**
   * Notes a cut that removes outputs. A reply may be for this run too, whatever it has found.
   *
   * @param said the hash of all that the outside has heard from this run
   * @param terms null unless a false match has caused the cut
   */
  void noteRemovedOutputs(long length, long said, @Nullable RetryTerms terms) {
    if (seal.getDiffersAfter() > 0) {
      forgetAll();
    }
    var unsaid = new ArrayList<>(seal.getUnsaidList());
    unsaid.removeIf(it -> it.getRepeatedUntil() > 0); // This run's hash includes those.
    unsaid.add(Premise.newBuilder().setResult(said).build());
    seal.clearUnsaid().addAllUnsaid(distinct(unsaid));
    if (seal.getStraysAfter() > 0) {
      forbidTheSameRun();
    }
    add(terms);
    seal.setFollowedUntil(length);
  }

  /**
   * Notes any cut, after {@link #noteRemovedOutputs}. The next run must repeat what it has removed.
   */
  void noteCut(long length, @Nullable RetryTerms terms) {
    if (length < seal.getFollowedUntil()) {
      add(terms);
      seal.setFollowedUntil(length);
    }
    for (var list : List.of(seal.getPremisesBuilderList(), seal.getUnsaidBuilderList())) {
      list.stream()
          .filter(it -> it.getRepeatedUntil() > length)
          .forEach(Premise.Builder::clearRepeatedUntil);
    }
    seal.setDiffersAfter(seal.getDiffersAfter() > length ? 0 : seal.getDiffersAfter());
    seal.setStraysAfter(seal.getStraysAfter() > length ? 0 : seal.getStraysAfter());
  }

  /** A review has given this look another tuple. It has compared only this run's outputs. */
  void noteSwap(Premise look) {
    long until = look.getRepeatedUntil();
    if (!isTheException(look) && (until <= seal.getFollowedUntil() || isListed(look))) {
      forgetAll();
    }
  }

  private void add(@Nullable RetryTerms terms) {
    if (terms == null || terms.getPremisesCount() == 0) {
      forgetAll();
      return;
    }
    var all = new ArrayList<>(seal.getPremisesList());
    terms.getPremisesList().stream()
        .filter(it -> !isTheException(it) && !isListed(it))
        .forEach(all::add);
    // Those that this run has yet to reach come last, and keep their order.
    all.sort(
        comparingLong(it -> it.getRepeatedUntil() == 0 ? Long.MAX_VALUE : it.getRepeatedUntil()));
    seal.clearPremises().addAllPremises(all.size() > MAX ? List.of(UNKNOWN) : all);
    if (terms.getHasSeenTheTime()) {
      forbidTheSameRun();
    }
  }

  private void forgetAll() {
    seal.clearPremises().addPremises(UNKNOWN);
  }

  private void forbidTheSameRun() {
    seal.clearUnsaid().addUnsaid(UNKNOWN);
  }

  private boolean isTheException(Premise look) {
    return seal.hasCause() && look.getMatch() == seal.getCause().getMatch();
  }

  private boolean isListed(Premise look) {
    return seal.getPremisesList().stream()
        .filter(it -> it.getPlace() == look.getPlace() && it.getRepeatedUntil() > 0)
        .anyMatch(
            it ->
                it.getRecurs()
                    ? it.getRepeatedUntil() <= look.getRepeatedUntil()
                    : it.getRepeatedUntil() == look.getRepeatedUntil() && !look.getRecurs());
  }

  private static long placeOfTimeouts(long place) {
    return Keys.mix(place, 1);
  }

  private static List<Premise> distinct(List<Premise> unsaid) {
    return unsaid.size() > MAX ? List.of(UNKNOWN) : unsaid.stream().distinct().toList();
  }

  private static boolean allRepeated(List<Premise> premises) {
    return premises.stream().allMatch(it -> it.getRepeatedUntil() > 0);
  }
}
