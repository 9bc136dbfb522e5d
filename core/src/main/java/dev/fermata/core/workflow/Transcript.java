package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.Line;
import dev.fermata.core.schema.journal.TranscriptHead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that has reached a workflow from outside, in order: a line for each answer, timer, message
 * and match that may wait. See journal/transcript.md.
 *
 * <p>It is kept in memos, so it outlasts whatever cuts the journal. The lines beyond the journal's
 * end are the {@link OldLines}. {@link ReplyCheck} lets no reply reach a run that departs from
 * them, and {@link InputOrder} helps a run to follow them.
 *
 * <p>Invariant: the home gets a line no later than its event, unless all lines are answers. The
 * call table has the order of those, so most workflows store nothing here.
 */
final class Transcript {
  /**
   * The most lines and picks. After a rewind of a longer transcript, each new reply is in doubt.
   */
  static final int MAX_SIZE = 60_000;

  private final Interpreter interpreter;
  private final KnownCalls calls;
  private final JournalTail journal;
  private final Outputs outputs;
  private final ByteString secret;
  private final TranscriptHead.Builder head;
  private final StoredLines past;
  private final OldLines old;
  private final OutputOrder order;
  private final ToldEvents toldEvents;

  /** The stored lines of the events that are still to be replayed. */
  private final Deque<Line> toReplay = new ArrayDeque<>(0);

  /** The open calls and timers that no run before the last rewind had made. */
  private final Set<Long> newCalls;

  /** Whether the run still follows the old lines, as far as {@link InputOrder} has seen. */
  boolean isOnTrack = true;

  private boolean hasHead;
  private boolean storesLines;
  private boolean isLive;
  private int size;

  /** How many lines there were once the last old one had been repeated. */
  private int repeated;

  /** The first event that follows an output which has not been drained. */
  private long firstAfterUnsent = Long.MAX_VALUE;

  /** The journal must be at its checkpoint. */
  Transcript(Interpreter interpreter, KnownCalls calls, JournalTail journal, Outputs outputs) {
    this.interpreter = interpreter;
    this.calls = calls;
    this.journal = journal;
    this.outputs = outputs;
    secret = interpreter.start().getSecret();
    toldEvents = new ToldEvents(calls, secret);

    var memo = calls.hasMemos() ? calls.answerTo(keyOf("transcript", 0)) : null;
    hasHead = memo != null;
    head =
        memo == null
            ? TranscriptHead.newBuilder()
            : Stored.parse(TranscriptHead.parser(), memo.getBody().toByteArray()).toBuilder();
    storesLines = head.getPastLines() + head.getOldLines() > 0;
    newCalls = new LinkedHashSet<>(head.getNewCallsList());
    outputs.excused().addAll(head.getExcusedCallsList());
    order = new OutputOrder(head, outputs);
    if (calls.hasMemos() && calls.answerTo(keyOfAChangedReport()) != null) {
      head.setMisplacedAt(0);
    }
    past = new StoredLines(calls, secret, "past lines", head.getPastLines());
    old =
        new OldLines(
            new StoredLines(calls, secret, "old lines", head.getOldLines()),
            head.getLateChannelsList(),
            journal.length() < head.getEvents() ? cutAt(journal.length()) : null);

    // A replay writes its lines again, since a migration can change what a program reports.
    while (!past.isEmpty() && past.getLast().getEvent() >= journal.position()) {
      toReplay.addFirst(past.removeLast());
    }
    past.forEach(line -> size += 1 + line.getPicksCount());
  }

  OldLines old() {
    return old;
  }

  boolean isNew(ByteString call) {
    return newCalls.contains(Keys.number(call));
  }

  /** Whether the outside knows of a timeout that this run has not had, and will not repeat. */
  boolean lacksATimeout() {
    if (head.getLacksOlderTimers() && isLive && calls.unrepeatedFirings() == 0) {
      head.clearLacksOlderTimers();
    }
    return head.getLostTimeouts() > 0 || head.getLacksOlderTimers();
  }

  /** Whether the run is repeating what the outside has already seen the end of. */
  boolean isCatchingUp() {
    return isOnTrack && !old.isEmpty() && old.get(0).getTold();
  }

  /** Whether a wait may have ended empty since the rewind, while its reply was held back. */
  boolean mayHaveMissedAReply() {
    return (head.hasMissedAt() && old.hasReplies()) || holdsANewReply();
  }

  /**
   * Whether the run may neither send a new deed nor commit, since a reply has not found its wait.
   */
  boolean holdsAReply() {
    return old.hasReplies() || holdsANewReply();
  }

  /**
   * Whether a new reply may be for a call or report, or have missed a timeout, that this run has
   * not had, or has had in another place.
   */
  boolean isBehindFor(Line reply) {
    // A tuple that no wait was open for would have gone to one that had timed out, as a spare one.
    boolean isSpare = head.getHadEnded() && reply.getKind() == Line.Kind.MATCH;
    return (!isSpare && old.toldTimeouts() > 0) || lacksATimeout() || !order.isKept();
  }

  boolean hasCaughtUp() {
    return old.areAllHints() && !isBehindFor(Line.getDefaultInstance());
  }

  /**
   * Whether positions say which input is next. Just after a rewind they do not, since the old
   * inputs are older than the tuples that have replaced others.
   */
  boolean goesByPositions() {
    return head.getHasRested()
        || !(old.hasReplies()
            || interpreter.ledger().isInDebt()
            || isBehindFor(Line.getDefaultInstance()));
  }

  /** The run has had all inputs that have come so far. */
  void rest() {
    head.setHasRested(true);
  }

  /** Whether the run that the last rewind has cut off could not have had a new reply either. */
  boolean wasBehind() {
    return head.getWasBehind();
  }

  /** Whether the run that got furthest had returned or aborted. */
  boolean hadEnded() {
    return head.getHadEnded();
  }

  /** A new reply is kept from the waits, since they are to time out again. */
  void holdBack() {
    if (!head.hasHeldAt()) {
      head.setHeldAt(journal.position());
    }
  }

  /** Nothing is kept from the branches that listen now. */
  void listen() {
    if (interpreter.inputs().anyListens()) {
      passedTheHold();
    }
  }

  /** The run has got as far as a reply that was held back can have been meant for. */
  void passedTheHold() {
    if (head.hasHeldAt() && old.toldTimeouts() == 0) {
      head.clearWasListening();
    }
  }

  /** Adds the line of the next event, which is no old one. */
  void add(Line line) {
    order.noteOpenWaits(interpreter.tree().branches());
    if (OldLines.isTimeout(line) && head.getLostTimeouts() > 0) {
      head.setLostTimeouts(head.getLostTimeouts() - 1);
    }
    write(line, false);
  }

  /** Adds the line of the next event, in place of the old one with this index. */
  void repeat(int index, Line line) {
    var earlier = old.remove(index);
    if (old.isBinding(earlier)) {
      old.drop(index);
    }
    if (line.getKind() == Line.Kind.TIMER) {
      missed();
    }
    write(line, earlier.getTold());
    repeated = past.size();
  }

  /** Adds the line of an event that is replayed. */
  void replay(Line line) {
    boolean isTold = false;
    while (!toReplay.isEmpty() && toReplay.element().getEvent() <= journal.position()) {
      var stored = toReplay.remove();
      isTold |= stored.getEvent() == journal.position() && stored.getTold();
    }
    write(line, isTold);
  }

  /**
   * Whether a timed wait that has no time left is to wait all the same, as it does if its deadline
   * may stem from the clock. It then times out as it would have with time left, and so keeps its
   * place among the replies. The decision is an event.
   */
  boolean prolongs(Branch branch) {
    var recorded = journal.expected();
    boolean prolongs =
        recorded == null
            ? interpreter.inputs().hasReadTheClock
            : recorded.getVerb() == Event.Verb.RENAME
                && recorded.getBranch() == branch.number()
                && recorded.getName().isEmpty();
    if (prolongs) {
      journal.record(branch, Event.Verb.RENAME, 0, "", Event.getDefaultInstance());
    }
    return prolongs;
  }

  /** The run goes another way, so it forgets the old lines. */
  void depart() {
    // A trial is never paused, so it must leave the replies for the real run to stop at.
    if (!old.isEmpty() && !(holdsAReply() && interpreter.ledger().isOnTrial())) {
      head.setLostTimeouts(head.getLostTimeouts() + old.toldTimeouts());
      old.drop(old.size());
    }
  }

  void called(Branch branch, Intent call) {
    if (outputs.called(branch, call) && !calls.isRecorded(call.getCall())) {
      noteUnsent(!interpreter.isReplaying());
    }
  }

  /**
   * The run makes an old call after other outputs than before. Returns whether that is its place
   * from now on, as it is after a waiver, or if only a migration has changed the reports.
   */
  boolean moves() {
    boolean isMigrated =
        interpreter.ledger().isOnTrial() && !journal.hasGrown() && !head.hasMisplacedAt();
    if (isMigrated || head.getOrderWaived() || hasANewWaiver()) {
      return true;
    }
    if (!interpreter.isReplaying()) {
      order.misplacedAt(journal.position());
    }
    return false;
  }

  /**
   * Notes a wait that begins. If that puts the replies in doubt which have come since the rewind,
   * it returns the last of them.
   */
  @Nullable Line begins(Branch waiter) {
    if (!order.beginsOutOfPlace(waiter, interpreter.mailroom()::hasAMessageFor)
        || interpreter.isReplaying()
        || hasANewWaiver()
        || !old.areAllHints()
        || !order.lacksNothing()) {
      return null;
    }
    order.misplacedAt(journal.position());
    return past.reversed().stream()
        .filter(it -> it.getEvent() >= head.getRewoundTo() && !it.getTold() && old.isReply(it))
        .findFirst()
        .orElse(null);
  }

  /** A checkpoint has this branch at a wait. */
  void restored(Branch waiter) {
    order.noteOpenWait(waiter);
  }

  void reported(Branch branch, long change) {
    order.noteReports();
    outputs.reported(branch, change);
    order.noteReports();
    noteUnsent(isLive);
  }

  void answered(Intent call) {
    if (!newCalls.isEmpty()) {
      newCalls.remove(Keys.number(call.getCall()));
    }
  }

  /**
   * Notes the end of any match.
   *
   * @param finding null if its branch is cancelled
   */
  void ended(Branch branch, Wait.Matching match, @Nullable Finding finding) {
    if (outputs.hasUnheardCalls() && interpreter.inputs().couldHearAReply(match)) {
      outputs.listened();
    }
    if (finding != null && finding.getPicksCount() > 0) {
      order.served(branch);
    }
    if (finding != null
        && head.hasHeldAt()
        && hasAMessage(match, finding)
        && old.isEmpty()
        && interpreter.mailroom().undelivered().isEmpty()) {
      passedTheHold();
    }
    if (match.hasMailbox()
        && journal.hasGrown()
        && (finding == null || !hasAMessage(match, finding))) {
      missed();
    }
    if (finding == null && Inputs.listens(match) && match.involvesSpace() && followsATimer()) {
      note(Line.newBuilder().addAllMissed(Inputs.channelsOf(match)));
    }
  }

  /** Copies whose takes were dropped with their branch are spare again. */
  void returned(ChannelId channel, ByteString tuple, long copies) {
    var pick = Line.Pick.newBuilder().setChannel(Inputs.hashOf(channel)).setTaken(-copies);
    note(Line.newBuilder().addPicks(pick.setTuple(Inputs.hashOf(channel, tuple))));
  }

  /** Whether all that the run does now follows from a timer. */
  boolean followsATimer() {
    return !past.isEmpty()
        && (past.getLast().getKind() == Line.Kind.TIMER || past.getLast().getMissedCount() > 0);
  }

  /** Returns the key of a memo that stands for a conflict among what the workflow owes. */
  ByteString askForWaiver() {
    var key = keyOf("reply waiver", head.getWaivers());
    calls.updateMemo(key, ByteString.EMPTY);
    hasHead = true;
    return key;
  }

  /** The key of a memo by which a migration puts all replies in doubt until the next waiver. */
  ByteString keyOfAChangedReport() {
    return keyOf("changed report", head.getWaivers());
  }

  /** Acts on what the call table says, once the replay has shown which entries are this run's. */
  void goLive() {
    if (isLive) {
      return;
    }
    isLive = true;
    order.noteReports();

    if (!hasHead) {
      // An earlier release may have run it, which kept no transcript.
      head.setLacksOlderTimers(calls.unrepeatedFirings() > 0);
      hasHead = calls.hasUnusedTimers() || interpreter.mayHaveOlderRewinds;
      // Nothing is left of the reports that it has cut off, or of the first order of the calls.
      if (interpreter.mayHaveOlderRewinds
          && (interpreter.program().mayReport() || outputs.hasSeveralCalls())) {
        order.misplacedAt(0);
      }
      var _ = storesLines && toldEvents.advance(past, outputs.hash());
    } else if (hasANewWaiver()) {
      head.setWaivers(head.getWaivers() + 1)
          .clearLostTimeouts()
          .clearLacksOlderTimers()
          .clearHeldAt();
      old.drop(old.size());
      order.waive();
    }
  }

  private boolean hasANewWaiver() {
    return calls.isWaived(keyOf("reply waiver", head.getWaivers()));
  }

  /** An earlier release left only a memo on each channel where a wait had timed out. */
  void recallTimeoutsOn(ChannelId channel) {
    var memo = Keys.lasting(Keys.derive(secret, 0, "silence", channel.toByteString()));
    if (calls.answerTo(memo) != null && old.isEmpty()) {
      old.lateChannels().add(Inputs.hashOf(channel));
    }
  }

  /**
   * Records what has changed, for the drain that is under way.
   *
   * @param progress has the drain's calls
   */
  void drain(Progress.Builder progress, boolean takesACheckpoint) {
    goLive();
    for (int i = 0; !old.isEmpty() && i < progress.getIntentsCount(); i++) {
      newCalls.add(Keys.number(progress.getIntents(i).getCall()));
    }
    if (storesLines && toldEvents.advance(past, outputs.hash())) {
      toldEvents.tieToTheDrain();
    }
    firstAfterUnsent = Long.MAX_VALUE;
    head.setHadEnded(head.getHadEnded() && !old.isEmpty());
    head.setShownReports(outputs.reports());
    storesLines |= outputs.reports() != 0 && interpreter.observedBytes > 0;
    storesLines |= takesACheckpoint && !past.isEmpty();
    store();
  }

  /**
   * Records all that the next run must know.
   *
   * @param hasEnded whether this one has returned or aborted
   */
  void rewinding(boolean hasEnded) {
    goLive();
    // Nothing has come because of an output that never left, so the next run need not repeat it.
    while (old.isEmpty()
        && past.size() > repeated
        && past.getLast().getEvent() >= firstAfterUnsent) {
      past.removeLast();
    }
    for (int i = 0; hasEnded && i < past.size(); i++) {
      var line = past.get(i);
      if (line.getKind() == Line.Kind.MESSAGE && !interpreter.mailroom().hasTaken(line.getCall())) {
        past.set(i, line.toBuilder().setUnread(true).build());
      }
    }
    head.setHadEnded(old.isEmpty() ? hasEnded : head.getHadEnded()).clearHasRested();
    outputs.excuseSilentCalls(hasEnded && !interpreter.inputs().anyListens());
    hasHead |= !outputs.excused().isEmpty() || !interpreter.start().getKeepsTranscript();
    store();
  }

  /** Returns the memos that {@link #rewinding} would leave. A drain must follow. */
  List<Intent> memosIfRewound(boolean hasEnded) {
    goLive();
    var lines = List.copyOf(past);
    var before = head.build();
    var excused = List.copyOf(outputs.excused());
    rewinding(hasEnded);
    var memos = calls.undrainedMemos();

    past.restore(lines);
    head.clear().mergeFrom(before);
    outputs.excused().clear();
    outputs.excused().addAll(excused);
    return memos;
  }

  private void store() {
    boolean awaitsAReply = interpreter.inputs().anyListens() && outputs.hash() != 0;
    storesLines |= awaitsAReply || head.hasMisplacedAt();
    storesLines |= interpreter.inputs().anyListens() && !past.isEmpty();
    hasHead |= storesLines;
    if (!hasHead) {
      return;
    }

    if (storesLines) {
      past.store();
      old.store();
      head.setPastLines(past.size()).setOldLines(old.size()).setEvents(journal.length());
    }
    if (old.isEmpty()) {
      newCalls.clear();
      head.clearMissedAt();
    }
    if (firstAfterUnsent == Long.MAX_VALUE && old.isEmpty() && order.isKept()) {
      order.standsAt(awaitsAReply ? interpreter.tree().branches() : List.of());
    }
    if (old.isEmpty() || !old.get(0).getTurnedFalse()) {
      head.setWasBehind(!order.isKept());
    }
    if (old.isEmpty() && !holdsANewReply()) {
      head.clearHeldAt().setWasListening(interpreter.inputs().anyListens());
    }
    head.clearNewCalls().addAllNewCalls(newCalls);
    head.clearExcusedCalls().addAllExcusedCalls(outputs.excused());
    order.store();
    head.clearLateChannels().addAllLateChannels(old.lateChannels());
    calls.updateMemo(keyOf("transcript", 0), head.build().toByteString());
  }

  /** Takes the lines from this event on out of the past, and returns them, the latest first. */
  private List<Line> cutAt(long event) {
    long told = toldEvents.cutAt(event);
    var cut = new ArrayList<Line>();
    while (!past.isEmpty() && past.getLast().getEvent() >= event) {
      var line = past.removeLast().toBuilder();
      line.setTurnedFalse(line.getEvent() == event && line.getKind() == Line.Kind.MATCH);
      cut.add(line.setTold(line.getTold() || line.getEvent() < told).build());
    }

    if (head.getMissedAt() >= event) {
      head.clearMissedAt();
    }
    if (head.getHeldAt() >= event) {
      head.clearHeldAt();
    }
    if (head.hasFullAt()) {
      head.setLostTimeouts(Integer.MAX_VALUE / 2);
    }
    if (head.getFullAt() >= event) {
      head.clearFullAt();
    }
    head.setEvents(event).setRewoundTo(event).clearHasRested();
    order.cutAt(event);
    newCalls.clear();
    return cut;
  }

  /** Whether the outside knew of the last timer when a rewind cut it off. */
  boolean isLastTimerTold() {
    return past.reversed().stream()
        .filter(it -> it.getKind() == Line.Kind.TIMER)
        .limit(1)
        .anyMatch(Line::getTold);
  }

  /** That is so until the run is where the earlier one stood, and listens if that did. */
  private boolean holdsANewReply() {
    return head.hasHeldAt() && (head.getWasListening() || isBehindFor(Line.getDefaultInstance()));
  }

  private void missed() {
    if (old.hasReplies() && !head.hasMissedAt()) {
      head.setMissedAt(journal.position());
    }
  }

  private void noteUnsent(boolean isNew) {
    if (isNew) {
      firstAfterUnsent = Math.min(firstAfterUnsent, journal.position());
    }
  }

  private void note(Line.Builder note) {
    append(note.setKind(Line.Kind.NOTE).setEvent(journal.position() - 1).build());
  }

  private void write(Line line, boolean isTold) {
    append(line.toBuilder().setEvent(journal.position()).setTold(isTold).build());
  }

  private void append(Line line) {
    // Nothing can overtake data in the first event, and the call table has the order of answers.
    boolean isFirstData =
        line.getEvent() == 0 && line.getKind() == Line.Kind.MATCH && !old.isReply(line);
    storesLines |=
        !isFirstData && (line.getKind() != Line.Kind.ANSWER || interpreter.inputs().isInARace());
    if (head.hasFullAt() && head.getFullAt() <= line.getEvent()) {
      return;
    }

    size += 1 + line.getPicksCount();
    if (size + old.size() > MAX_SIZE) {
      head.setFullAt(line.getEvent());
    } else {
      past.add(line);
    }
  }

  private static boolean hasAMessage(Wait.Matching match, Finding finding) {
    return finding.getPicksList().stream()
        .anyMatch(it -> Mailroom.isMailbox(match.wants().get(it.getWant())));
  }

  private ByteString keyOf(String purpose, int number) {
    return Keys.lasting(secret, purpose, number);
  }
}
