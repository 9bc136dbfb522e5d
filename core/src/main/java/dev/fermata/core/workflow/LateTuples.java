package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.LateTake;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.Withheld;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a rewind from giving a tuple to a wait that had timed out before it came. A wait is known
 * by its branch, its patterns and the number of timed waits for those before it. What happened to
 * it is kept in memos. See journal/timed-out-waits.md.
 *
 * <p>In a new run such a wait passes over the copies that other waits have taken since. While a
 * deed is owed it passes over all, since a tuple may be the reply to that deed.
 *
 * <p>Safety does not rest on this. A copy that is left at the end makes the wait's claim false, and
 * the rewind goes to its last read. That read passes over only what was taken, and if that is not
 * enough, the next one passes over nothing.
 */
final class LateTuples {
  private static final ByteString TIMED_OUT = ByteString.copyFromUtf8("timed out");
  private static final ByteString SERVED = ByteString.copyFromUtf8("served");

  /** A rewind has gone to its last read, which found only tuples that it had to pass over. */
  private static final ByteString REFUSED = ByteString.copyFromUtf8("refused");

  private final KnownCalls calls;
  private final Ledger ledger;
  private final JournalTail journal;
  private final OwnChannels channels;
  private final ByteString secret;

  /** The waits that have timed out since the last drain. Nothing outside knows of that yet. */
  private final List<ByteString> undrained = new ArrayList<>(0);

  private boolean mustDrain;

  LateTuples(
      KnownCalls calls,
      Ledger ledger,
      JournalTail journal,
      OwnChannels channels,
      ByteString secret) {
    this.calls = calls;
    this.ledger = ledger;
    this.journal = journal;
    this.channels = channels;
    this.secret = secret;
  }

  Withheld withheldFrom(Branch branch, Wait.Matching matching) {
    var earlier = matching.timer() == null ? null : calls.answerTo(keyOf(branch, matching));
    if (earlier == null || (earlier.getBody().equals(REFUSED) && isRewoundTo(matching))) {
      return Withheld.NOTHING;
    }
    if (!earlier.getBody().equals(SERVED) && ledger.isInDebt() && !isRewoundTo(matching)) {
      return Withheld.EVERYTHING;
    }
    long wait = identity(branch, matching);
    return new Withheld(
        (channel, tuple) -> {
          var take = lateTake(channel, tuple);
          return take.getWait() == wait ? 0 : take.getCopies() - channels.taken(channel, tuple);
        });
  }

  /** Notes the result of a new read, before it is journaled and its takes are staged. */
  void found(Branch branch, Wait.Matching matching, Finding finding, Withheld withheld) {
    if (finding.getAlternative() == 0 && matching.hasExpired()) {
      mustDrain |= withheld.hidAny();
      if (isRewoundTo(matching) && withheld.hidAny()) {
        // The spare copy may be one that was taken by a cancelled branch, or by an older run.
        calls.replaceMemo(keyOf(branch, matching), REFUSED);
      } else {
        undrained.add(keyOf(branch, matching));
      }
    } else if (matching.timer() != null && calls.answerTo(keyOf(branch, matching)) != null) {
      calls.replaceMemo(keyOf(branch, matching), SERVED);
    }
    for (var pick : finding.getPicksList()) {
      var want = matching.wants().get(pick.getWant());
      if (want.takes() && channels.hasTimedOutOn(want.channel())) {
        long needed = pick.getCopies() - channels.staged(want.channel(), pick.getTuple());
        var take =
            LateTake.newBuilder()
                .setWait(matching.timer() == null ? 0 : identity(branch, matching))
                .setCopies(Math.max(needed, channels.taken(want.channel(), pick.getTuple())));
        calls.replaceMemo(keyOf(want.channel(), pick.getTuple()), take.build().toByteString());
      }
    }
  }

  /**
   * Whether a wait has timed out beside a tuple that it passed over. The home must have that read
   * and its memo before the run ends. A rewind that loads the history would otherwise undo them,
   * and could come again for ever.
   */
  boolean mustDrain() {
    return mustDrain;
  }

  /** The workflow goes on past its timeouts, which a check has confirmed. */
  void drained() {
    undrained.forEach(wait -> calls.replaceMemo(wait, TIMED_OUT));
    undrained.clear();
    mustDrain = false;
  }

  private boolean isRewoundTo(Wait.Matching matching) {
    return matching.hasExpired() && !journal.hasGrown();
  }

  private LateTake lateTake(ChannelId channel, ByteString tuple) {
    var memo = calls.answerTo(keyOf(channel, tuple));
    return memo == null
        ? LateTake.getDefaultInstance()
        : Stored.parse(LateTake.parser(), memo.getBody().toByteArray());
  }

  private ByteString keyOf(Branch branch, Wait.Matching matching) {
    return Keys.derive(secret, identity(branch, matching), "timeout", ByteString.EMPTY);
  }

  private ByteString keyOf(ChannelId channel, ByteString tuple) {
    return Keys.derive(
        secret, channel.getSerializedSize(), "late", channel.toByteString().concat(tuple));
  }

  /** Counts a match that has ended, in a replay too. */
  static void ended(Branch branch, Wait.Matching matching) {
    if (matching.timer() != null && matching.involvesSpace()) {
      var _ = branch.occurrenceOf(patternsOf(matching));
    }
  }

  private static long identity(Branch branch, Wait.Matching matching) {
    long patterns = patternsOf(matching);
    return Keys.mix(Keys.mix(branch.path, branch.occurrencesOf(patterns)), patterns);
  }

  private static long patternsOf(Wait.Matching matching) {
    return Keys.mix(Event.Verb.EXPIRE_VALUE, matching.event().getDigest());
  }
}
