package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Events;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.format.EventParts;
import dev.fermata.core.workflow.format.EventWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A workflow's events since its last checkpoint. During a replay, each event that the program
 * produces must equal the next recorded one. After the replay, new events are appended.
 */
public final class JournalTail {
  private static final int BYTES_FOR_ONE_EVENT = 1_024;

  private final long loadedLength;
  private final long storedLength;
  private long checkpointAt;

  /**
   * The drained events since the checkpoint. They are kept as bytes, since they are seldom read.
   */
  private ByteString stored = ByteString.EMPTY;

  /** The events not yet drained. They are bytes too, since they may stay for as long as a wait. */
  private EventWriter fresh = new EventWriter();

  private boolean freshFinding;
  private final ArrayDeque<EventParts.Whole> toReplay;
  private long position;
  private long length;
  private @Nullable BiConsumer<Branch, Event> observer;
  private @Nullable BiPredicate<Branch, Event> mayReplace;
  private @Nullable Conversation gate;
  private long effort;
  private long wallMillis;

  /** The last time that was written into an event. An unchanged time is not written again. */
  private long stampedMillis;

  /**
   * @param events all events from the checkpoint on, which are to be replayed
   * @param drained how many of them the home already has
   * @param stored the bytes of those
   */
  private JournalTail(long checkpointAt, List<Event> events, int drained, ByteString stored) {
    this.checkpointAt = checkpointAt;
    this.stored = stored;
    events.subList(drained, events.size()).forEach(this::addFresh);
    toReplay = new ArrayDeque<>(EventParts.join(events));
    position = checkpointAt;
    length = checkpointAt + events.size();
    loadedLength = length;
    storedLength = checkpointAt + drained;
    events.forEach(event -> effort += effortOf(event));
  }

  public static JournalTail of(History history) {
    long from = history.getCheckpoint().getAt();
    var events = new ArrayList<Event>();
    var bytes = ByteString.EMPTY;
    int parsed = 0;
    for (var segment : history.getSegmentsList()) {
      long number = segment.getFrom();
      // A rewind cuts a segment by lowering its count, and leaves its bytes alone.
      long end = Math.min(number + segment.getCount(), history.getUntil());
      for (var event : parse(segment.getEvents())) {
        if (number == from + events.size() && number < end) {
          events.add(event);
        }
        number++;
        parsed++;
      }
      bytes = bytes.concat(segment.getEvents());
    }
    Invariants.invariant(
        from + events.size() == history.getUntil(),
        "the journal of %s should run from %s to %s, but has %s events",
        Namespace.localName(history.getStart().getWorkflow()),
        from,
        history.getUntil(),
        events.size());
    var finished = EventParts.withoutUnfinished(events);
    var stored = parsed == finished.size() ? bytes : bytesOf(finished);
    return new JournalTail(from, finished, finished.size(), stored);
  }

  /** Returns this journal, cut before the given event, which must not precede the checkpoint. */
  JournalTail before(long event) {
    var events = new ArrayList<>(parse(stored));
    int drained = events.size();
    events.addAll(parse(fresh.toByteString()));
    int kept = (int) Math.min(event - checkpointAt, events.size());
    var known = events.subList(0, Math.min(drained, kept));
    return new JournalTail(checkpointAt, events.subList(0, kept), known.size(), bytesOf(known));
  }

  /** All events since the checkpoint. */
  public List<Event> events() {
    var events = new ArrayList<>(parse(stored));
    events.addAll(parse(fresh.toByteString()));
    return events;
  }

  static Segment segmentOf(long from, List<Event> events) {
    return Segment.newBuilder()
        .setFrom(from)
        .setCount(events.size())
        .setEvents(bytesOf(events))
        .build();
  }

  /** The events that have not been drained. */
  Segment undrained() {
    return Segment.newBuilder()
        .setFrom(length - fresh.count())
        .setCount(fresh.count())
        .setEvents(fresh.toByteString())
        .build();
  }

  /**
   * Lets a review decide whether an event that differs from the recorded one takes its place. If
   * not, it must call {@link #dropTheRest}.
   */
  void onMismatch(BiPredicate<Branch, Event> mayReplace) {
    this.mayReplace = mayReplace;
  }

  /** Ends a review's replay early. */
  void dropTheRest() {
    toReplay.clear();
    length = position;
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

  /** Whether the home had all its events at the load or the rewind. */
  boolean wasAllStored() {
    return length == storedLength;
  }

  long sinceCheckpoint() {
    return length - checkpointAt;
  }

  /** The number of the next event. */
  public long position() {
    return position;
  }

  /** The event that is to be replayed next, if any. */
  public @Nullable Event expected() {
    var next = toReplay.peek();
    return next == null ? null : next.event();
  }

  public boolean hasOnlyJoinsToReplay() {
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
  public void beforeEach(BiConsumer<Branch, Event> observer) {
    this.observer = observer;
  }

  /** Sets the conversation that each event must pass. That may refuse it. */
  void passThrough(Conversation gate) {
    this.gate = gate;
  }

  void record(Branch branch, Wait wait, Event details) {
    record(branch, wait.verb(), wait.digest(), wait.subject(), details);
  }

  /**
   * @param details has the event's other fields. For most events it is empty
   */
  void record(Branch branch, Event.Verb verb, int digest, String subject, Event details) {
    Objects.requireNonNull(gate, "an event must pass the gate").pass(branch, verb);
    var expected = expected();
    long millis = expected != null ? expected.getRecordedWallMillis() : newTime();
    if (observer != null) {
      observer.accept(branch, whole(branch, verb, digest, subject, millis, details));
    }
    if (expected == null) {
      Budget.EVENTS.check(length + 1, branch);
      int before = fresh.count();
      if (EventParts.isTooLarge(details)) {
        EventParts.split(whole(branch, verb, digest, subject, millis, details)).forEach(fresh::add);
      } else {
        fresh.add(branch.number(), verb, digest, subject, millis, details);
      }
      freshFinding |= details.hasFinding();
      length += fresh.count() - before;
      position = length;
      effort += effortOf(details);
    } else if (expected.getBranch() == branch.number()
        && expected.getVerb() == verb
        && expected.getDigest() == digest
        && expected.getSubject().equals(subject)
        && hasDetails(expected, details)) {
      position += toReplay.remove().parts();
    } else {
      var asked = whole(branch, verb, digest, subject, millis, details);
      if (mayReplace == null) {
        throw diverged(expected, describe(asked, expected), branch.location());
      } else if (mayReplace.test(branch, asked)) {
        position += toReplay.remove().parts();
      }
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

  /** Returns the time for a new event, or 0 if the event before has the same. */
  private long newTime() {
    long millis = wallMillis == stampedMillis ? 0 : wallMillis;
    stampedMillis = wallMillis;
    return millis;
  }

  private static boolean hasDetails(Event event, Event details) {
    return event.hasFinding() == details.hasFinding()
        && event.getFinding().equals(details.getFinding())
        && event.getWallMillis() == details.getWallMillis()
        && event.getName().equals(details.getName())
        && event.getPeeked().equals(details.getPeeked())
        && event.getLost() == details.getLost();
  }

  private static Event whole(
      Branch branch, Event.Verb verb, int digest, String subject, long millis, Event details) {
    var event = details.toBuilder().setBranch(branch.number()).setVerb(verb).setDigest(digest);
    return event.setSubject(subject).setRecordedWallMillis(millis).build();
  }

  private void addFresh(Event event) {
    fresh.add(event);
    freshFinding |= event.hasFinding() || !event.getPart().isEmpty();
  }

  void drainInto(Progress.Builder progress) {
    var segment = undrained();
    progress.setSegment(segment).setObserved(freshFinding);
    stored = stored.concat(segment.getEvents());
    fresh = new EventWriter();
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

  private static String describe(Event event) {
    return describe(event.getVerb(), event.getSubject(), event.getBranch());
  }

  static String describe(Event.Verb verb, String subject, int branch) {
    return "%s(%s) in branch %d".formatted(verb.name().toLowerCase(Locale.ROOT), subject, branch);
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
