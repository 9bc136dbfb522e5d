package dev.fermata.verification.simulation;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Events;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.PutWatch;
import dev.fermata.verification.simulation.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges the journals in a backup or a recovery point: none has seen a commit above its position.
 * Only the tails can break that, since all the rest was there before the position was taken.
 */
record JournalCheck(World world, PutWatch puts, Position position) {
  void judge(List<ByteString> tails) {
    var appends =
        tails.stream()
            .map(it -> Stored.parse(Command.parser(), it.toByteArray()).getHome().getAppend())
            .toList();
    // The serial order judges a workflow that has ended.
    var ended =
        appends.stream()
            .filter(append -> append.getEnding().hasPosition())
            .map(Append::getWorkflow)
            .collect(toSet());
    appends.stream().filter(it -> !ended.contains(it.getWorkflow())).forEach(this::judge);
  }

  private void judge(Append append) {
    var bytes = append.getProgress().getSegment().getEvents().toByteArray();
    for (var event : Stored.parse(Events.parser(), bytes).getEventsList()) {
      var seen = seenBy(event);
      if (seen != null
          && !seen.equals(SerialOrder.UNKNOWN)
          && SerialOrder.isBefore(position, seen)) {
        world.fail(
            Check.EXACT_BACKUP,
            "in a backup at %s, %s has seen %s as of %s"
                .formatted(
                    SerialOrder.text(position),
                    append.getWorkflow(),
                    event.getSubject(),
                    SerialOrder.text(seen)));
      }
    }
  }

  private @Nullable Position seenBy(Event event) {
    return event.getVerb() == Event.Verb.PEEK
        ? puts.firstPutOf(event.getPeeked())
        : event.getFinding().getReadAt();
  }
}
