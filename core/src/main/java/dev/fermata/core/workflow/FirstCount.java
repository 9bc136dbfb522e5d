package dev.fermata.core.workflow;

import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.PassedOver;
import dev.fermata.core.workflow.matching.Want;

/**
 * Finds the event to which a migration rewinds. A count journals its number and not its tuples, so
 * a replay cannot tell whether the new code's record would accept them. It has to count again. So
 * it is with a match that a new constructor may decide otherwise.
 */
final class FirstCount {
  private final JournalTail journal;
  private final boolean hasCalled;
  private long firstSnapshot = Long.MAX_VALUE;
  private long event = Long.MAX_VALUE;

  FirstCount(JournalTail journal, History history) {
    this.journal = journal;
    hasCalled = history.getFactsList().stream().anyMatch(it -> it.getKind() != Intent.Kind.TIMER);
  }

  /** Sees each event of a replay. */
  void note(Branch branch, Event next) {
    if (next.getFinding().hasSnapshot()) {
      if (hasCalled) {
        return; // A service may know its figures, so a read-only workflow keeps its snapshot.
      }
      // Otherwise it takes a new one, since the old one may be long gone.
      firstSnapshot = Math.min(firstSnapshot, journal.position());
    }
    if (branch.waitingFor instanceof Wait.Matching matching
        && isInDoubt(matching, next.getFinding())) {
      event = Math.min(event, Math.min(firstSnapshot, journal.position()));
    }
  }

  private static boolean isInDoubt(Wait.Matching matching, Finding finding) {
    var first = matching.wants().getFirst();
    if (finding.getCount() > 0
        && first.verb() == Want.Verb.COUNT
        && !Patterns.isExact(first.pattern())) {
      return true;
    }
    var fit = new RecordFit(matching, new MalformedTuples());
    return !matching.asked().isEmpty() && PassedOver.mustLookAgain(finding, matching.wants(), fit);
  }

  /** The largest long if nothing has to be counted again. */
  long event() {
    return event;
  }
}
