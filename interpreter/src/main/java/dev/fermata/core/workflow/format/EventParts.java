package dev.fermata.core.workflow.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.journal.Event;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts a large event into parts, each of which fits an append, and joins them again. To the home
 * and in the journal's numbering, each part is an event.
 */
public final class EventParts {
  private static final int PART_BYTES = 4 << 20;

  /** An event, and how many of the journal's numbers it takes. */
  public record Whole(Event event, int parts) {}

  private EventParts() {}

  public static boolean isTooLarge(Event event) {
    return event.getSerializedSize() > PART_BYTES;
  }

  public static List<Event> split(Event event) {
    var bytes = event.toByteString();
    var parts = new ArrayList<Event>();
    for (int from = 0; from < bytes.size(); from += PART_BYTES) {
      int end = Math.min(from + PART_BYTES, bytes.size());
      var part = Event.newBuilder().setPart(bytes.substring(from, end));
      parts.add(part.setMoreParts(end < bytes.size()).build());
    }
    return parts;
  }

  /** Leaves out the parts of an event that a lost worker had not finished appending. */
  public static List<Event> withoutUnfinished(List<Event> events) {
    int end = events.size();
    while (end > 0 && events.get(end - 1).getMoreParts()) {
      end--;
    }
    return events.subList(0, end);
  }

  public static List<Whole> join(List<Event> events) {
    var wholes = new ArrayList<Whole>(events.size());
    var parts = new ArrayList<ByteString>();
    for (var event : events) {
      if (event.getPart().isEmpty()) {
        wholes.add(new Whole(event, 1));
        continue;
      }
      parts.add(event.getPart());
      if (!event.getMoreParts()) {
        wholes.add(new Whole(parse(ByteString.copyFrom(parts)), parts.size()));
        parts.clear();
      }
    }
    return wholes;
  }

  private static Event parse(ByteString bytes) {
    try {
      return Event.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new Invariants.Broken("the parts of an event cannot be read: " + e.getMessage());
    }
  }
}
