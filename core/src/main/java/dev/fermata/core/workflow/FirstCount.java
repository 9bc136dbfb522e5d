package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.PassedOver;
import dev.fermata.core.workflow.matching.Want;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the event to which a migration rewinds. A count journals its number and not its tuples, so
 * a replay cannot tell whether the new code's record would accept them. It has to count again. So
 * it is with a match that a new constructor may decide otherwise.
 */
final class FirstCount {
  private record Counted(String channel, Class<?> record) {}

  private final JournalTail journal;
  private final Set<Counted> atSnapshot = new LinkedHashSet<>();
  private long firstSnapshot = Long.MAX_VALUE;
  private long event = Long.MAX_VALUE;

  FirstCount(JournalTail journal) {
    this.journal = journal;
  }

  /** Sees each event of a replay. */
  void note(Branch branch, Event next) {
    if (next.getFinding().hasSnapshot()) {
      // A read-only workflow takes a new one, since the old one may be long gone.
      firstSnapshot = Math.min(firstSnapshot, journal.position());
    }
    if (branch.waitingFor instanceof Wait.Matching matching
        && isInDoubt(matching, next.getFinding())) {
      event = Math.min(event, Math.min(firstSnapshot, journal.position()));
      if (next.getFinding().hasSnapshot()) {
        for (var want : matching.asked()) {
          var channel = want.pattern().channel();
          atSnapshot.add(new Counted(channel.name(), channel.type()));
        }
      }
    }
  }

  private static boolean isInDoubt(Wait.Matching matching, Finding finding) {
    var first = matching.wants().getFirst();
    if (finding.getCount() > 0
        && first.verb() == Want.Verb.COUNT
        && !Patterns.isExact(first.pattern())) {
      return true;
    }
    var fit = new RecordFit(matching, new MalformedTuples(), ByteString.EMPTY);
    return !matching.asked().isEmpty() && PassedOver.mustLookAgain(finding, matching.wants(), fit);
  }

  /** The largest long if nothing has to be counted again. */
  long event() {
    return event;
  }

  /** Whether to count again is to take a new snapshot. */
  boolean dropsSnapshot() {
    return event == firstSnapshot && event < Long.MAX_VALUE;
  }

  /** Hashes the records by which a read-only workflow has counted, in the order of their use. */
  List<ByteString> countedRecords() {
    var hashes = new HashMap<Class<?>, ByteString>();
    return atSnapshot.stream()
        .map(it -> hashes.computeIfAbsent(it.record(), Program::hashOfCode))
        .toList();
  }
}
