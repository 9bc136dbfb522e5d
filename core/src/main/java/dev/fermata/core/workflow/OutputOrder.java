package dev.fermata.core.workflow;

import dev.fermata.core.schema.journal.TranscriptHead;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds whether a rewound run tells the outside what it has been told, in that order. The outside
 * replies in the order in which it was really asked, and to the last thing that it has heard. So
 * each old call and report, and each wait that was open at the rewind, must follow the very {@link
 * Outputs} that it had followed.
 *
 * <p>Its state is part of the {@link Transcript}'s head.
 */
final class OutputOrder {
  /** The upper half of a wait's number says what is awaited, and this half what had been said. */
  private static final long SAID = 0xffff_ffffL;

  private final TranscriptHead.Builder head;
  private final Outputs outputs;

  /** The sums of reports that earlier runs have shown, and that this one has not come to. */
  private final Set<Long> owedReports;

  private final NavigableSet<Long> owedWaits;

  OutputOrder(TranscriptHead.Builder head, Outputs outputs) {
    this.head = head;
    this.outputs = outputs;
    owedReports = new LinkedHashSet<>(head.getOwedReportsList());
    owedWaits = new TreeSet<>(head.getOwedWaitsList());
  }

  static int saidBy(Branch branch) {
    return Long.hashCode(branch.said());
  }

  boolean isKept() {
    return !head.hasMisplacedAt() && lacksNothing();
  }

  boolean lacksNothing() {
    noteReports();
    return owedReports.isEmpty() && !outputs.lacksACall();
  }

  /** Must precede and follow each change of the run's reports. */
  void noteReports() {
    owedReports.remove(outputs.reports());
  }

  void misplacedAt(long event) {
    if (!head.hasMisplacedAt()) {
      head.setMisplacedAt(event);
    }
  }

  /**
   * Notes a wait that begins. Returns whether it would be an owed one, but for added outputs.
   *
   * @param findsAReply says which of the matches that do not wait count as well
   */
  boolean beginsOutOfPlace(Branch branch, Predicate<Wait.Matching> findsAReply) {
    return !owedWaits.isEmpty()
        && (waits(branch)
            || (branch.waitingFor instanceof Wait.Matching it && findsAReply.test(it)))
        && standsInOutOfPlace(branch);
  }

  void noteOpenWait(Branch branch) {
    var _ = beginsOutOfPlace(branch, _ -> false);
  }

  /** A match that has got what an owed wait was for stands in for that, even if it did not wait. */
  void served(Branch branch) {
    var _ = beginsOutOfPlace(branch, _ -> true);
  }

  private boolean standsInOutOfPlace(Branch branch) {
    boolean isOutOfPlace = false;
    for (long wait : waitsOf(branch)) {
      var forTheSame = owedWaits.subSet(wait & ~SAID, true, wait | SAID, true);
      if (outputs.hash() == head.getOwedOutputs()) {
        forTheSame.clear();
      }
      isOutOfPlace |= !owedWaits.remove(wait) && !forTheSame.isEmpty();
    }
    return isOutOfPlace;
  }

  /** A wait may have begun before another branch made the last output. */
  void noteOpenWaits(Iterable<Branch> branches) {
    if (!owedWaits.isEmpty() && outputs.hash() == head.getOwedOutputs()) {
      branches.forEach(this::noteOpenWait);
    }
  }

  /** Notes where a run stands that has got further than all before it, if anybody listens. */
  void standsAt(Iterable<Branch> branches) {
    var open = new TreeSet<>(owedWaits.tailSet(0L));
    for (var branch : branches) {
      open.addAll(waits(branch) ? waitsOf(branch) : Set.of());
    }
    head.clearOpenWaits().addAllOpenWaits(open);
    if (owedWaits.tailSet(0L).isEmpty()) {
      head.setShownOutputs(open.isEmpty() ? 0 : outputs.hash());
    }
  }

  void cutAt(long event) {
    owedReports.add(head.getShownReports());
    owedWaits.clear();
    owedWaits.addAll(head.getOpenWaitsList());
    head.clearOrderWaived().setOwedOutputs(head.getShownOutputs());
    if (head.getMisplacedAt() > event) {
      head.clearMisplacedAt();
    }
  }

  void waive() {
    outputs.waive();
    owedReports.clear();
    owedWaits.clear();
    head.clearMisplacedAt().clearOpenWaits().setOrderWaived(true);
  }

  void store() {
    head.clearOwedReports().addAllOwedReports(owedReports);
    head.clearOwedWaits().addAllOwedWaits(owedWaits);
  }

  private static boolean waits(Branch branch) {
    return !(branch.waitingFor instanceof Wait.Matching match) || match.blocking();
  }

  /** A branch that waits for another may get a reply through that. Its number is negative. */
  private static Set<Long> waitsOf(Branch branch) {
    var waits = new LinkedHashSet<Long>(2);
    if (branch.waitingFor instanceof Wait.Matching match) {
      for (var want : match.wants()) {
        if (want.shared() || Mailroom.isMailbox(want)) {
          waits.add(numberOf(want.digest(), branch) & Long.MAX_VALUE);
        } else if (!Inputs.listens(match)) {
          waits.add(numberOf(want.digest(), branch) | Long.MIN_VALUE);
        }
      }
    } else if (branch.waitingFor instanceof Wait.Joining it && !it.members().isEmpty()) {
      waits.add(numberOf(Long.hashCode(it.members().getFirst().path), branch) | Long.MIN_VALUE);
    }
    return waits;
  }

  private static long numberOf(int awaited, Branch branch) {
    return (long) awaited << Integer.SIZE | (saidBy(branch) & SAID);
  }
}
