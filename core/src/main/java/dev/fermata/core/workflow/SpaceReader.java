package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.Line;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.matching.Fit;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import dev.fermata.core.workflow.matching.Withheld;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One read of the space for a match. After a rewind it passes over the tuples that had not come
 * yet, or that later waits had. Each method returns null if the branch stays blocked.
 *
 * <p>Invariant: only a timed wait ends otherwise than all tuples would end it, since no other match
 * may claim less than it has seen.
 *
 * <p>Invariant: no input passes a blocked match on the word of a provisional read. A blocked match
 * claims nothing, so no check would find the tuple that it had missed.
 */
record SpaceReader(Interpreter interpreter, Branch branch, Wait.Matching match, Fit fit) {
  /** A match looks for its old tuples behind at most so many others, and so many of their bytes. */
  private static final int MAX_PASSED_TUPLES = 1_000;

  private static final int MAX_PASSED_BYTES = 4 << 20;

  @Nullable Finding anyTuples() throws PageWanted {
    return unlessBlocked(find(Withheld.NOTHING), Withheld.NOTHING);
  }

  /** Leaves the copies that old lines have taken. */
  @Nullable Finding newTuples() throws PageWanted {
    var withheld = copiesOfOldLines();
    var finding = find(withheld);
    return match.isBlockedBy(finding) || mayEndWith(finding)
        ? unlessBlocked(finding, withheld)
        : anyTuples();
  }

  /** Leaves the branch blocked, and notes whether a new tuple would have let it go on. */
  void peek() throws PageWanted {
    if (newTuples() != null) {
      interpreter.transcript().holdBack();
      branch.hasPassedOver = true;
      branch.blockedOn = List.of();
    }
  }

  /** When the last of the tuples came that the match would get. The branch learns nothing. */
  @Nullable Position arrival(boolean onlyNew) throws PageWanted {
    var finding = onlyNew ? newTuples() : anyTuples();
    if (finding == null) {
      return null;
    }
    var latest = Position.getDefaultInstance();
    for (var pick : finding.getPicksList()) {
      var want = match.wants().get(pick.getWant());
      if (want.shared()) {
        latest = SerialOrder.later(latest, channels().pageCache().cameAt(want, pick));
      }
    }
    return latest;
  }

  /** Finds what the line says, if that is still to be had. */
  @Nullable Finding asBefore(Line line) throws PageWanted {
    if (!line.getTurnedFalse() && (line.getAlternative() > 0 || isKnownTimeout(line))) {
      var finding = find(Withheld.NOTHING);
      if (!isLike(line, finding)) {
        finding =
            find(
                line.getPicksCount() == 0
                    ? Withheld.ALL
                    : new Withheld(new AllBut(line, channels())));
      }
      if (isLike(line, finding) && mayEndWith(finding)) {
        return finding;
      }
    }

    var finding = find(copiesOfOldLines());
    return mayEndWith(finding) ? finding : anyTuples();
  }

  /** Whether the line is that of a timeout which this run repeats, and which nothing can undo. */
  boolean isKnownTimeout(Line line) {
    return line.getAlternative() == 0
        && !line.getTurnedFalse()
        && interpreter.inputs().repeats(line, branch)
        && interpreter.transcript().isLastTimerTold();
  }

  private boolean isLike(Line line, Finding finding) {
    return Inputs.areAlike(line, interpreter.inputs().ofMatch(branch, match, finding));
  }

  private boolean mayEndWith(Finding finding) {
    return !match.isBlockedBy(finding)
        && !finding.getReserved()
        && (!finding.getOverlooks() || match.timer() != null);
  }

  private Withheld copiesOfOldLines() {
    var old = interpreter.transcript().old();
    return new Withheld((channel, tuple, _) -> old.copiesOf(Inputs.hashOf(channel, tuple)));
  }

  private Finding find(Withheld withheld) throws PageWanted {
    // A guessed reply would bind later runs, or pause this one.
    channels().pageCache().allowGuesses(!Inputs.listens(match) || !mayHearAReply());
    boolean wasBlocked = branch.wasBlocked;
    channels().pageCache().readLinearizably(wasBlocked && isAboutToBePassed());
    var finding = channels().match(match.wants(), fit, withheld);
    branch.wasBlocked |= match.isBlockedBy(finding);
    return !wasBlocked && branch.wasBlocked && isAboutToBePassed() ? find(withheld) : finding;
  }

  private boolean isAboutToBePassed() {
    return interpreter.calls().deliverable().first(_ -> true) != null
        || !interpreter.mailroom().undelivered().isEmpty()
        || interpreter.queues().onSpace().stream()
            .anyMatch(it -> it != branch && it.tuplesCameAt != null);
  }

  private @Nullable Finding unlessBlocked(Finding finding, Withheld withheld) throws PageWanted {
    if (finding.getReserved() && match.blocking() && interpreter.reservations().isWorthWaiting()) {
      branch.blockedOn = channels().blockedOnReserved(match.wants(), fit);
      branch.hasPassedOver = false;
      return null;
    }
    if (!match.isBlockedBy(finding)) {
      return finding;
    }
    branch.hasPassedOver = finding.getOverlooks();
    var overlooked = finding.getOverlooks() ? withheld : Withheld.NOTHING;
    branch.blockedOn = channels().blockedOn(finding, match.wants(), overlooked);
    return null;
  }

  private boolean mayHearAReply() {
    var old = interpreter.transcript().old();
    return old.toldTimeouts() > 0
        || !old.lateChannels().isEmpty()
        || match.wants().stream()
            .anyMatch(it -> interpreter.inputs().namesTheWorkflow(it.pattern()));
  }

  private OwnChannels channels() {
    return interpreter.channels();
  }

  /** Passes over all copies but those that a line has picked. */
  private static final class AllBut implements Withheld.Rule {
    private final OwnChannels channels;
    private final Map<Long, Long> picked = new HashMap<>();
    private final Set<Long> passed = new HashSet<>();
    private long passedBytes;

    AllBut(Line line, OwnChannels channels) {
      this.channels = channels;
      line.getPicksList().forEach(it -> picked.merge(it.getTuple(), it.getCopies(), Long::sum));
    }

    @Override
    public long among(ChannelId channel, ByteString tuple, long committed) {
      long hash = Inputs.hashOf(channel, tuple);
      // A new copy of a tuple that the run has taken has the age of the first, and so is in front.
      if (picked.containsKey(hash) || passed.contains(hash) || channels.taken(channel, tuple) > 0) {
        return committed - picked.getOrDefault(hash, 0L);
      } else if (passed.size() >= MAX_PASSED_TUPLES || passedBytes >= MAX_PASSED_BYTES) {
        return 0;
      }
      passed.add(hash);
      passedBytes += tuple.size();
      return committed;
    }
  }
}
