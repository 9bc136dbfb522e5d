package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.Line;
import java.util.List;

/**
 * How many of a journal's events the outside may know of: those up to the last timer that an output
 * has followed. It has a memo of its own, since it holds only once those outputs have left.
 */
final class ToldEvents {
  private final KnownCalls calls;
  private final ByteString secret;
  private long lastOutputs;

  ToldEvents(KnownCalls calls, ByteString secret) {
    this.calls = calls;
    this.secret = secret;
  }

  /** Notes the last timer that these outputs have followed, and returns whether that is news. */
  boolean advance(List<Line> lines, long outputs) {
    if (lastOutputs == outputs) {
      return false;
    }
    lastOutputs = outputs;

    long told = count();
    for (var line : lines.reversed()) {
      if (line.getEvent() < told) {
        break;
      } else if (line.getKind() == Line.Kind.TIMER && line.getOutputs() != outputs) {
        set(line.getEvent() + 1);
        return true;
      }
    }
    return false;
  }

  void tieToTheDrain() {
    calls.tieToTheDrain(key());
  }

  /** The journal now ends before this event. Returns the count as it was. */
  long cutAt(long event) {
    long told = count();
    if (told > event) {
      set(event);
    }
    return told;
  }

  private long count() {
    var memo = calls.answerTo(key());
    return memo == null ? 0 : Long.parseLong(memo.getBody().toStringUtf8());
  }

  private void set(long events) {
    calls.updateMemo(key(), ByteString.copyFromUtf8(Long.toString(events)));
  }

  private ByteString key() {
    return Keys.lasting(secret, "told", 0);
  }
}
