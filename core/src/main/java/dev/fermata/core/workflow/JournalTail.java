package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.EventOrBuilder;
import dev.fermata.core.schema.journal.Events;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A workflow's events since its last checkpoint. During a replay, each event that the program
 * produces must equal the next recorded one. After the replay, new events are appended.
 */
final class JournalTail {
  private static final int BYTES_FOR_ONE_EVENT = 1_024;
  private static final byte[] NO_BYTES = {};
  private static final int INITIAL_BYTES = 128;

  private final long loadedLength;
  private long checkpointAt;

  /**
   * The drained events since the checkpoint. They are kept as bytes, since they are seldom read.
   */
  private ByteString stored = ByteString.EMPTY;

  /** The events not yet drained. They are bytes too, since they may stay for as long as a wait. */
  private byte[] fresh = NO_BYTES;

  private int freshBytes;
  private int freshEvents;
  private boolean freshFinding;
  private final ArrayDeque<EventParts.Whole> toReplay;
  private long position;
  private long length;
  private @Nullable BiConsumer<Branch, Event> observer;
  private long effort;
  private long wallMillis;

  /** The last time that was written into an event. An unchanged time is not written again. */
  private long stampedMillis;

  /**
   * @param events all events from the checkpoint on, which are to be replayed
   * @param drained how many of them the home already has
   */
  private JournalTail(long checkpointAt, List<Event> events, int drained) {

    this.checkpointAt = checkpointAt;
    stored = bytesOf(events.subList(0, drained));
    events.subList(drained, events.size()).forEach(this::addFresh);
    toReplay = new ArrayDeque<>(EventParts.join(events));
    position = checkpointAt;
    length = checkpointAt + events.size();
    loadedLength = length;
    events.forEach(event -> effort += effortOf(event));
  }

  static JournalTail of(History history) {
    long from = history.getCheckpoint().getAt();
    var events = new ArrayList<Event>();
    for (var segment : history.getSegmentsList()) {
      long number = segment.getFrom();
      // A rewind cuts a segment by lowering its count, and leaves its bytes alone.
      long end = Math.min(number + segment.getCount(), history.getUntil());
      for (var event : parse(segment.getEvents())) {
        if (number == from + events.size() && number < end) {
          events.add(event);
        }
        number++;
      }
    }
    Invariants.invariant(
        from + events.size() == history.getUntil(),
        "the journal of %s should run from %s to %s, but has %s events",
        history.getStart().getWorkflow(),
        from,
        history.getUntil(),
        events.size());
    var finished = EventParts.withoutUnfinished(events);

    return new JournalTail(from, finished, finished.size());
  }

  /** Returns this journal, cut before the given event, which must not precede the checkpoint. */
  JournalTail before(long event) {
    var events = new ArrayList<>(parse(stored));
    int drained = events.size();
    events.addAll(parse(ByteString.copyFrom(fresh, 0, freshBytes)));
    int kept = (int) Math.min(event - checkpointAt, events.size());
    return new JournalTail(checkpointAt, events.subList(0, kept), Math.min(drained, kept));
  }

  long length() {
    return length;
  }

  /** Counts the events since loading, including replayed ones. A large event counts as several. */
  long effort() {
    return effort;
  }

  /** Whether an event has been added since the load or the rewind. */
  boolean hasGrown() {
    return length > loadedLength;
  }

  long sinceCheckpoint() {
    return length - checkpointAt;
  }

  /** The number of the next event. */
  long position() {
    return position;
  }

  /** The event that is to be replayed next, if any. */
  @Nullable Event expected() {
    var next = toReplay.peek();
    return next == null ? null : next.event();
  }

  boolean hasOnlyJoinsToReplay() {
    return !toReplay.isEmpty()
        && toReplay.stream().allMatch(it -> it.event().getVerb() == Event.Verb.JOIN);
  }

  /** Sets the time that new events are recorded with. */
  void setTime(long wallMillis) {
    this.wallMillis = wallMillis;
  }

  long time() {
    return wallMillis;
  }

  /** Sets an observer that sees each event before it is recorded, while its branch still waits. */
  void beforeEach(BiConsumer<Branch, Event> observer) {
    this.observer = observer;
  }

  void record(Branch branch, Event.Builder builder) {
    var expected = expected();
    if (expected != null) {
      builder.setRecordedWallMillis(expected.getRecordedWallMillis());
    } else if (wallMillis != stampedMillis) {
      builder.setRecordedWallMillis(wallMillis);
      stampedMillis = wallMillis;
    }
    var event = builder.setBranch(branch.number()).build();
    if (observer != null) {
      observer.accept(branch, event);
    }
    if (expected == null) {
      Budget.EVENTS.check(length + 1, branch::location);
      for (var part : EventParts.split(event)) {
        addFresh(part);
        position = ++length;
      }
      effort += effortOf(event);
    } else if (!expected.equals(event)) {
      throw diverged(expected, describe(event, expected), branch.location());
    } else {
      position += toReplay.remove().parts();
    }
  }

  Stop diverged(Event recorded, String asked, Location where) {
    return new Stop(
        Stop.DIVERGED,
        """
        Cannot replay event %d: it recorded %s, but now %s (%s). Nothing was committed. Look for \
        something in the program that differs from run to run, and migrate to a fix, or cancel it."""
            .formatted(position(), describe(recorded), asked, where));
  }

  /** Encodes the event as the next element of an {@link Events} message. */
  private void addFresh(Event event) {
    int size = CodedOutputStream.computeMessageSize(Events.EVENTS_FIELD_NUMBER, event);
    if (size > fresh.length - freshBytes) {
      fresh =
          Arrays.copyOf(
              fresh, Math.max(INITIAL_BYTES, Math.max(2 * fresh.length, freshBytes + size)));
    }
    try {
      CodedOutputStream.newInstance(fresh, freshBytes, size)
          .writeMessage(Events.EVENTS_FIELD_NUMBER, event);
    } catch (IOException e) {
      throw new Invariants.Broken("an event is larger than it said: " + e.getMessage());
    }
    freshBytes += size;
    freshEvents++;
    freshFinding |= event.hasFinding() || !event.getPart().isEmpty();
  }

  void drainInto(Progress.Builder progress) {
    var bytes = ByteString.copyFrom(fresh, 0, freshBytes);
    progress
        .setSegment(
            Segment.newBuilder()
                .setFrom(length - freshEvents)
                .setCount(freshEvents)
                .setEvents(bytes))
        .setObserved(freshFinding);
    stored = stored.concat(bytes);
    fresh = NO_BYTES;
    freshBytes = freshEvents = 0;
    freshFinding = false;
  }

  /** Forgets the drained events, which a checkpoint now covers. */
  void checkpointed() {
    checkpointAt = length;
    stampedMillis = 0; // A reader that starts here must find a time in the next event.
    stored = ByteString.EMPTY;
  }

  private static long effortOf(Event event) {
    return 1L + event.getSerializedSize() / BYTES_FOR_ONE_EVENT;
  }

  private static String describe(Event asked, Event recorded) {
    boolean looksAlike = describe(asked).equals(describe(recorded));
    return "the program asks for " + describe(asked) + (looksAlike ? " with other values" : "");
  }

  static String describe(EventOrBuilder event) {
    return "%s(%s) in branch %d"
        .formatted(
            event.getVerb().name().toLowerCase(Locale.ROOT), event.getSubject(), event.getBranch());
  }

  private static ByteString bytesOf(List<Event> events) {
    return events.isEmpty()
        ? ByteString.EMPTY
        : Events.newBuilder().addAllEvents(events).build().toByteString();
  }

  private static List<Event> parse(ByteString bytes) {
    try {
      return Events.parseFrom(bytes).getEventsList();
    } catch (InvalidProtocolBufferException e) {
      throw new Invariants.Broken("a journal's segment cannot be read: " + e.getMessage());
    }
  }
}
