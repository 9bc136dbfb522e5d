package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.EarlierTake;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.Want;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Has a take that is made again after a rewind prefer the tuples that it had. A shard steers takers
 * apart in the order in which they come, so a crowd that is rewound would swap its tuples. A take
 * that was not steered has the oldest, finds those again, and needs no memo. But a new copy of a
 * tuple that was taken before is as old as that. So a take that follows an answer gets a memo too.
 *
 * <p>A take is known by its pattern, and by how many copies the run has taken from that channel.
 * This only avoids conflicts. Safety does not rest on it.
 */
final class EarlierTakes {
  /** An append must hold the memos of a whole slice beside its journal. */
  private static final int MAX_BYTES = 4 << 10;

  private final KnownCalls calls;
  private final OwnChannels channels;
  private final ByteString secret;

  /** Nothing rests on these until a drain, so a run that ends first stores none. */
  private final Map<ByteString, ByteString> undrained = new LinkedHashMap<>(0);

  EarlierTakes(KnownCalls calls, OwnChannels channels, ByteString secret) {
    this.calls = calls;
    this.channels = channels;
    this.secret = secret;
  }

  /** The tuples that the next take of this pattern had in an earlier run. */
  List<ByteString> of(Pattern pattern) {
    var memo = calls.answerTo(keyOf(pattern));
    return memo == null
        ? List.of()
        : Stored.parse(EarlierTake.parser(), memo.getBody().toByteArray()).getTuplesList();
  }

  /**
   * Notes the result of a new read, before its takes are staged.
   *
   * @param isLate whether the match follows something that has taken time
   */
  void found(List<Want> wants, Finding finding, boolean isLate) {
    var takes = new LinkedHashMap<Pattern, EarlierTake.Builder>(0);
    for (var pick : finding.getPicksList()) {
      var want = wants.get(pick.getWant());
      if (want.isSteerable()) {
        takes
            .computeIfAbsent(want.pattern(), _ -> EarlierTake.newBuilder())
            .addTuples(pick.getTuple());
      }
    }
    takes.forEach((pattern, take) -> note(pattern, take.build(), isLate));
  }

  void drained() {
    undrained.forEach(calls::replaceMemo);
    undrained.clear();
  }

  private void note(Pattern pattern, EarlierTake take, boolean isLate) {
    var earlier = of(pattern);
    boolean needed =
        earlier.isEmpty()
            ? channels.pageCache().wasSteered(pattern)
                || (isLate && channels.takenFrom(pattern.getChannel()) > 0)
            : !earlier.equals(take.getTuplesList());
    if (needed && take.getSerializedSize() <= MAX_BYTES) {
      undrained.put(keyOf(pattern), take.toByteString());
    }
  }

  private ByteString keyOf(Pattern pattern) {
    return Keys.derive(
        secret, channels.takenFrom(pattern.getChannel()), "took", pattern.toByteString());
  }
}
