package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.LateTakes;
import dev.fermata.core.schema.journal.LateTakes.Take;
import dev.fermata.core.schema.journal.Silence;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@link LateTuples} keeps in the call table, where it outlives rewinds. */
final class LateMemos {
  /** Beyond so many takes of equal tuples, the oldest counts as being as late as the next. */
  private static final int MAX_TAKES = 64;

  /** With so many memos, a further tuple gets none. Silences always do. */
  private static final int MAX_MEMOS = 30_000;

  private final KnownCalls calls;
  private final ByteString secret;
  private final Map<ChannelId, List<Silence>> silences = new HashMap<>(0);

  LateMemos(KnownCalls calls, ByteString secret) {
    this.calls = calls;
    this.secret = secret;
  }

  /** One for each pattern on the channel that a wait of any run has timed out on. */
  List<Silence> silencesOn(ChannelId channel) {
    return calls.hasMemos() ? silences.computeIfAbsent(channel, this::load) : List.of();
  }

  List<Silence> silencesBrokenBy(ChannelId channel, ByteString tuple) {
    return silencesOn(channel).stream()
        .filter(it -> Patterns.matcher(it.getPattern()).test(tuple))
        .toList();
  }

  @Nullable Silence silenceOf(Pattern pattern) {
    var all = silencesOn(pattern.getChannel());
    return all.stream().filter(it -> it.getPattern().equals(pattern)).findAny().orElse(null);
  }

  void write(Silence silence) {
    var channel = silence.getPattern().getChannel();
    var all = silences.computeIfAbsent(channel, this::load);
    int index = all.indexOf(silenceOf(silence.getPattern()));
    if (index < 0) {
      index = all.size();
      all.add(silence);
    } else if (all.set(index, silence).equals(silence)) {
      return;
    }
    calls.replaceMemo(keyOf(channel, index), silence.toByteString());
  }

  List<Take> takesOf(ChannelId channel, ByteString tuple) {
    var memo = calls.answerTo(keyOf(channel, tuple));
    return memo == null
        ? List.of()
        : Stored.parse(LateTakes.parser(), memo.getBody().toByteArray()).getTakesList();
  }

  /** Whether a tuple without a memo may have been taken all the same. */
  boolean isFull() {
    return calls.lastingMemos() >= MAX_MEMOS;
  }

  void write(ChannelId channel, ByteString tuple, List<Take> takes) {
    var key = keyOf(channel, tuple);
    if (isFull() && calls.answerTo(key) == null) {
      return;
    }
    var kept = new ArrayList<Take>();
    for (var take : takes) {
      if (!kept.isEmpty() && continues(kept.getLast(), take)) {
        kept.add(joined(kept.removeLast(), take));
      } else if (take.getCopies() > 0) {
        kept.add(take);
      }
    }
    while (kept.size() > MAX_TAKES) {
      kept.addFirst(joined(kept.removeFirst(), kept.removeFirst()));
    }
    var memo = LateTakes.newBuilder().addAllTakes(kept).build();
    calls.replaceMemo(key, memo.toByteString());
  }

  /** How often an operator has waived a conflict over a late tuple. */
  int waivers() {
    int waivers = 0;
    while (calls.isWaived(keyOfWaiver(waivers))) {
      waivers++;
    }
    return waivers;
  }

  /** Returns the key of a memo that stands for such a conflict among what the workflow owes. */
  ByteString askForWaiver() {
    var key = keyOfWaiver(waivers());
    calls.replaceMemo(key, ByteString.EMPTY);
    return key;
  }

  /** Whether an operator has let deeds follow this timer's wait, though it passed over a tuple. */
  boolean isTimeoutWaived(long timer) {
    return calls.isWaived(keyOfTimeout(timer));
  }

  ByteString askForWaiverOfTimeout(long timer) {
    var key = keyOfTimeout(timer);
    calls.replaceMemo(key, ByteString.EMPTY);
    return key;
  }

  /** Whether a rewind has gone to the wait with this timer before, and has changed nothing. */
  boolean wasRewoundInVain(ByteString timer) {
    return calls.answerTo(keyOfRewind(timer)) != null;
  }

  void rewoundInVain(ByteString timer) {
    calls.replaceMemo(keyOfRewind(timer), ByteString.EMPTY);
  }

  /** The same, if the wait has passed over a copy that might have been the reply to a call. */
  boolean wasKeptInVain(ByteString timer) {
    return calls.answerTo(keyOfKeeping(timer)) != null;
  }

  void keptInVain(ByteString timer) {
    calls.replaceMemo(keyOfKeeping(timer), ByteString.EMPTY);
  }

  private static boolean continues(Take earlier, Take later) {
    var next = earlier.toBuilder().setBefore(earlier.getBefore() + earlier.getCopies());
    return next.setCopies(later.getCopies()).build().equals(later);
  }

  private static Take joined(Take earlier, Take later) {
    long copies = earlier.getCopies() + later.getCopies();
    return later.toBuilder().setBefore(earlier.getBefore()).setCopies(copies).build();
  }

  private List<Silence> load(ChannelId channel) {
    var all = new ArrayList<Silence>(0);
    for (var memo = calls.answerTo(keyOf(channel, 0));
        memo != null;
        memo = calls.answerTo(keyOf(channel, all.size()))) {
      all.add(Stored.parse(Silence.parser(), memo.getBody().toByteArray()));
    }
    return all;
  }

  private ByteString keyOf(ChannelId channel, int silence) {
    return Keys.lasting(Keys.derive(secret, silence, "silence", channel.toByteString()));
  }

  private ByteString keyOf(ChannelId channel, ByteString tuple) {
    var both = channel.toByteString().concat(tuple);
    return Keys.lasting(Keys.derive(secret, channel.getSerializedSize(), "takes", both));
  }

  private ByteString keyOfWaiver(int number) {
    return Keys.lasting(Keys.derive(secret, number, "waiver", ByteString.EMPTY));
  }

  private ByteString keyOfTimeout(long timer) {
    return Keys.derive(secret, timer, "passed over", ByteString.EMPTY);
  }

  private ByteString keyOfKeeping(ByteString timer) {
    return Keys.derive(secret, 0, "kept in vain", timer);
  }

  private ByteString keyOfRewind(ByteString timer) {
    return Keys.derive(secret, 0, "in vain", timer);
  }
}
