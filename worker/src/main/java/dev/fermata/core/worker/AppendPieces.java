package dev.fermata.core.worker;

import com.google.protobuf.CodedInputStream;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.workflow.CheckpointPieces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts an append that is too large into several: the journal, then the calls, then the checkpoint,
 * and last how the workflow waits or ends. Another worker can go on after any of them. It replays
 * the journal that is there, and so derives the rest again.
 */
final class AppendPieces {
  /** Room for the most that cannot be cut: a commit's tuples, its later calls and its result. */
  static final int MAX_BYTES = 14 << 20;

  /** An append is cut above this, and so is its journal. */
  private static final int CUT_BYTES = 8 << 20;

  private AppendPieces() {}

  static List<Append> of(Append whole) {
    if (whole.getSerializedSize() <= CUT_BYTES || !whole.hasProgress()) {
      return List.of(whole);
    }
    var progress = whole.getProgress();
    var blank = Progress.newBuilder().setTimersMayStop(progress.getTimersMayStop());
    if (progress.hasConversation()) {
      // If a later piece is lost, the journal then counts as cut.
      blank.setConversation(progress.getConversation());
    }
    if (progress.hasSnapshot()) {
      blank.setSnapshot(progress.getSnapshot());
    }
    var pieces = new ArrayList<Progress.Builder>();
    for (var segment : cut(progress.getSegment())) {
      pieces.add(blank.clone().setSegment(segment).setObserved(progress.getObserved()));
    }
    long end = progress.getSegment().getFrom() + progress.getSegment().getCount();
    blank.getSegmentBuilder().setFrom(end);

    // The journal rests on the memos, and on knowing which timers are cut off. A call must follow
    // all of the journal that led to it.
    var calls = progress.toBuilder().setSegment(blank.getSegment());
    calls.clearObserved().clearIntents().clearFacts().clearCheckpoint().clearOwed();
    pieces.getFirst().addAllGivenFailures(progress.getGivenFailuresList());
    calls.clearGivenFailures();
    for (var intent : progress.getIntentsList()) {
      boolean goesFirst = intent.getKind() == Intent.Kind.MEMO;
      (goesFirst ? pieces.getFirst() : calls).addIntents(intent);
    }
    for (var facts : progress.getFactsList()) {
      (facts.getCutOff() ? pieces.getFirst() : calls).addFacts(facts);
    }
    if (!calls.build().equals(blank.build())) {
      pieces.add(calls);
    }
    if (progress.hasCheckpoint()) {
      for (var piece : CheckpointPieces.of(progress.getCheckpoint())) {
        pieces.add(blank.clone().setCheckpoint(piece));
      }
    }

    var appends = new ArrayList<Append>();
    pieces.forEach(piece -> appends.add(Append.newBuilder().setProgress(piece).build()));
    appends.add(whole.toBuilder().setProgress(blank.addAllOwed(progress.getOwedList())).build());
    return appends;
  }

  /** Cuts between events. There is always a first segment, since an empty one can mean a rewind. */
  private static List<Segment> cut(Segment whole) {
    var bytes = whole.getEvents();
    var segments = new ArrayList<Segment>();
    var open = Segment.newBuilder().setFrom(whole.getFrom());
    var input = bytes.newCodedInput();
    int from = 0;
    for (int at = 0; at < bytes.size(); at = input.getTotalBytesRead()) {
      skipEvent(input);
      if (open.getCount() > 0 && input.getTotalBytesRead() - from > CUT_BYTES) {
        segments.add(open.setEvents(bytes.substring(from, at)).build());
        open = Segment.newBuilder().setFrom(open.getFrom() + open.getCount());
        from = at;
      }
      open.setCount(open.getCount() + 1);
    }
    segments.add(open.setEvents(bytes.substring(from)).build());
    return segments;
  }

  private static void skipEvent(CodedInputStream input) {
    try {
      input.skipField(input.readTag());
    } catch (IOException e) {
      throw new Invariants.Broken("a journal's segment cannot be read", e);
    }
  }
}
