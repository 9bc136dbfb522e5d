package dev.fermata.core.workflow.trial;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Branch;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Keys;
import dev.fermata.core.workflow.MalformedTuples;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.RecordFit;
import dev.fermata.core.workflow.Wait;
import dev.fermata.core.workflow.matching.PassedOver;
import dev.fermata.core.workflow.matching.Want;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the event from which a migrated workflow must read the space again.
 *
 * <p>Besides the committed tuples, a finding rests on <em>premises</em> that no journal has: the
 * patterns as the program's types make them, and the workflow's own tuples that match those. Where
 * the new program has other premises than the old, it is mostly for the claims to show whether the
 * finding still holds. But nothing checks an absence again that was seen at a timeout or at a
 * snapshot, so that is in doubt.
 *
 * <p>So is a finding that says too little for another record: a count, which names no tuples, and a
 * match that a new constructor may decide otherwise. The code of its records is among its premises,
 * so it stands if those are the same.
 *
 * <p>Premises that the old program cannot tell count as other ones.
 */
final class Premises {
  private static final long NEVER = Long.MAX_VALUE;

  private final Execution execution;
  private final MigrationBaseline old;
  private final List<Long> hashes = new ArrayList<>();
  private final Map<Class<?>, Long> hashesOfCode = new HashMap<>();

  private long firstSnapshot = NEVER;
  private long firstInDoubt = NEVER;
  private long firstChanged = NEVER;
  private String changedChannel = "";

  /** Whether a finding is in doubt that the old program has not replayed. */
  private boolean hasUnknownPremises;

  /**
   * @param old has no premises beyond the events that the old program could replay
   */
  Premises(Execution execution, MigrationBaseline old) {
    this.execution = execution;
    this.old = old;
  }

  /** Sees each event of a replay. */
  void note(Branch branch, Event next) {
    if (!next.hasFinding() || !(branch.waitingFor instanceof Wait.Matching match)) {
      return;
    }
    var finding = next.getFinding();
    long event = execution.journal().position();
    if (finding.hasSnapshot()) {
      firstSnapshot = Math.min(firstSnapshot, event);
    }

    int index = hashes.size();
    boolean saysTooLittle = saysTooLittle(match, finding);
    hashes.add(hashOf(match, finding) + (saysTooLittle ? hashOfRecords(match) : 0));
    boolean isKnown = index < old.getPremisesCount();
    boolean changed = isKnown && old.getPremises(index) != hashes.getLast();
    // A read-only workflow takes a new snapshot if it may, since the old one may be long gone.
    if ((saysTooLittle && finding.hasSnapshot())
        || ((changed || !isKnown) && (saysTooLittle || isUnclaimedAbsence(match, finding)))) {
      hasUnknownPremises |= !isKnown;
      firstInDoubt = Math.min(firstInDoubt, Math.min(firstSnapshot, event));
    }
    if (changed && firstInDoubt <= event && firstChanged == NEVER) {
      firstChanged = event;
      changedChannel = match.subject();
    }
  }

  /** The event before which the journal must be cut, or the largest long. */
  long firstInDoubt() {
    return firstInDoubt;
  }

  /** The first match from there on that has other premises, or the largest long. */
  long firstChanged() {
    return firstChanged;
  }

  String changedChannel() {
    return changedChannel;
  }

  /** Whether to read again is to take a new snapshot. */
  boolean dropsSnapshot() {
    return firstInDoubt <= firstSnapshot && firstSnapshot < NEVER;
  }

  /** Whether this program would find at the snapshot all that the old one has found. */
  boolean readsSnapshotAlike() {
    return firstChanged == NEVER && !hasUnknownPremises;
  }

  void addTo(MigrationBaseline.Builder baseline) {
    baseline.addAllPremises(hashes);
  }

  private long hashOfRecords(Wait.Matching match) {
    return match.asked().stream()
        .map(want -> want.pattern().channel().type())
        .mapToLong(it -> hashesOfCode.computeIfAbsent(it, _ -> Keys.number(Program.hashOfCode(it))))
        .reduce(0, Keys::mix);
  }

  private long hashOf(Wait.Matching match, Finding finding) {
    if (finding.hasSnapshot() && finding.getCeilingsCount() == 0) {
      return 0; // It rests on its picks alone, and a trial tries those.
    }
    long hash = 0;
    for (var want : match.wants()) {
      if (want.shared()) {
        hash = Keys.mix(hash, Keys.hash(want.pattern().toByteString()));
        hash = Keys.mix(hash, execution.channels().staged(want.pattern()));
      }
    }
    return hash;
  }

  private static boolean isUnclaimedAbsence(Wait.Matching match, Finding finding) {
    return finding.getCeilingsCount() > 0
        && (finding.hasSnapshot() || finding.getOverlooks() || match.hasExpired());
  }

  private static boolean saysTooLittle(Wait.Matching match, Finding finding) {
    var first = match.wants().getFirst();
    if (finding.getCount() > 0
        && first.verb() == Want.Verb.COUNT
        && !Patterns.isExact(first.pattern())) {
      return true;
    }
    var fit = new RecordFit(match, new MalformedTuples(), ByteString.EMPTY);
    return !match.asked().isEmpty() && PassedOver.mustLookAgain(finding, match.wants(), fit);
  }
}
