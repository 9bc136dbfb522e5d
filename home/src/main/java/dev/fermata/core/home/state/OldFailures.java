package dev.fermata.core.home.state;

import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Events;
import java.util.HashMap;
import java.util.List;

/**
 * Works out what {@link CallRetries} must know of the failures that format 8 has recorded: whether
 * a call has used up its attempts, and which event gave its failure to the program.
 */
public record OldFailures(WorkflowState workflow) {
  /** Changes nothing about a failure that has those notes. */
  public void convert() {
    var calls = workflow.calls();
    var unplaced =
        calls.answers.all().stream()
            .filter(it -> it.isUsedUp() ? it.seen && !it.delivery().hasGivenAt() : ranOut(it))
            .toList();
    for (var entry : unplaced) {
      entry.delivery().noteUsedUp(workflow.start().getWallMillis());
      calls.changed(entry);
    }
    place(unplaced.stream().filter(entry -> entry.seen).toList());
  }

  /** A failure that was posted is final, whatever attempts came before it. */
  private boolean ranOut(CallEntry entry) {
    if (!entry.hasFailed()
        || entry.delivery == null
        || !entry.delivery.couldRunOutOn(entry.answer().getStatus())) {
      return false;
    }
    var asPosted = workflow.calls().answerOf(entry).toBuilder().clearAfterUnknownOutcome();
    return !workflow.receipts.has(asPosted.build());
  }

  /** Of two events with the same digest the earlier counts, since a longer rewind is safe. */
  private void place(List<CallEntry> given) {
    var events = new HashMap<Integer, Long>();
    given.forEach(entry -> events.put(entry.call.hashCode(), Long.MAX_VALUE));
    for (long next = 0; !given.isEmpty() && next < workflow.journal().length(); ) {
      var segment = workflow.journal().segmentWith(next);
      var all = Stored.parse(Events.parser(), segment.getEvents().toByteArray()).getEventsList();
      for (var event : all.subList(0, segment.getCount())) {
        long number = next++;
        if (event.getVerb() == Event.Verb.CALL) {
          events.computeIfPresent(event.getDigest(), (_, known) -> Math.min(known, number));
        }
      }
    }
    for (var entry : given) {
      entry.delivery().setGivenAt(events.getOrDefault(entry.call.hashCode(), Long.MAX_VALUE));
    }
  }
}
