package dev.fermata.core.workflow;

import dev.fermata.core.schema.journal.Line;
import dev.fermata.core.schema.journal.TranscriptHead;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The channels whose tuples may be replies, though no pattern says so.
 *
 * <p>Invariant: the late ones do not change while there are {@link OldLines}, which count their
 * replies.
 */
final class ReplyChannels {
  /** A workflow that has had to wait on more channels may get a reply on any. */
  private static final int MAX_AWAITED = 1_024;

  private final TranscriptHead.Builder head;
  private final Set<Long> late;
  private final Set<Long> awaited;
  private final Set<Long> contended;

  ReplyChannels(TranscriptHead.Builder head) {
    this.head = head;
    late = new LinkedHashSet<>(head.getLateChannelsList());
    awaited = new LinkedHashSet<>(head.getAwaitedChannelsList());
    contended = new LinkedHashSet<>(head.getContendedChannelsList());
  }

  /** Whether a rewind has undone a timeout on it. */
  boolean isLate(long channel) {
    return late.contains(channel);
  }

  /**
   * Whether a take has had to wait on it after an output. It holds jobs or stock all the same if
   * such a tuple has since gone to somebody else.
   */
  boolean wasAwaited(long channel) {
    return (awaited.contains(channel) || awaited.size() > MAX_AWAITED)
        && !contended.contains(channel);
  }

  void timedOutOn(long channel) {
    late.add(channel);
  }

  void waitsOn(long channel) {
    if (awaited.size() <= MAX_AWAITED) {
      awaited.add(channel);
    }
  }

  void cut(List<Line> lines) {
    for (var line : lines) {
      // A rewind to a timeout's last read leaves its timer fired.
      if (!line.getTurnedFalse() || line.getAlternative() > 0) {
        late.addAll(line.getMissedList());
      }
      // A later alternative also turns false when an earlier one gets a tuple.
      if (line.getTurnedFalse() && line.getAlternative() == 1) {
        var channels = line.getPicksList().stream().map(Line.Pick::getChannel).distinct().toList();
        if (channels.size() == 1 && contended.size() < MAX_AWAITED) {
          contended.addAll(channels);
        }
      }
    }
  }

  void store() {
    head.clearLateChannels().addAllLateChannels(late);
    head.clearAwaitedChannels().addAllAwaitedChannels(awaited);
    head.clearContendedChannels().addAllContendedChannels(contended);
  }
}
