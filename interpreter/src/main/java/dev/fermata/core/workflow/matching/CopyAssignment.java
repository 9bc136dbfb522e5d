package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns one channel's copies to the wants of a join. Greedy assignment fails when a wildcard has
 * taken the only tuple that a later, narrower want could use. So this computes a maximum flow by
 * augmenting paths (Ford and Fulkerson): an earlier want gives way if it has another choice.
 */
final class CopyAssignment {
  /** One edge of an augmenting path: {@code want} takes a tuple that the next want gives up. */
  private record Link(int want, ByteString tuple, @Nullable Link previous) {}

  private final Map<Integer, Candidates> candidates = new HashMap<>();
  private final Map<ByteString, Long> known = new HashMap<>();
  private final Map<ByteString, Long> free = new HashMap<>();
  private final Map<ByteString, Map<Integer, Long>> holders = new HashMap<>();

  /**
   * Assigns copies to one more want.
   *
   * @return an empty set on success; otherwise the wants that together need more than their
   *     candidates have
   */
  Set<Integer> serve(int want, long copies, Candidates among) {
    candidates.put(want, among);
    among.counts().forEach(this::learn);
    for (var tuple : among.counts().keySet()) {
      copies -= shift(new Link(want, tuple, null), copies);
    }
    while (copies > 0) {
      var reached = new LinkedHashMap<Integer, @Nullable Link>();
      var chain = chainFrom(want, reached);
      if (chain == null) {
        return reached.keySet();
      }
      copies -= shift(chain, copies);
    }
    return Set.of();
  }

  long held(int want, ByteString tuple) {
    return holders.getOrDefault(tuple, Map.of()).getOrDefault(want, 0L);
  }

  /** Raises a tuple's known count. An earlier want may have counted only the staged copies. */
  private void learn(ByteString tuple, long count) {
    long more = count - known.getOrDefault(tuple, 0L);
    if (more > 0) {
      known.put(tuple, count);
      free.merge(tuple, more, Long::sum);
    }
  }

  private @Nullable Link chainFrom(int unserved, Map<Integer, @Nullable Link> reached) {
    var pending = new ArrayDeque<Integer>();
    reached.put(unserved, null);
    for (Integer want = unserved; want != null; want = pending.poll()) {
      for (var tuple : candidates.getOrDefault(want, new Candidates()).counts().keySet()) {
        var link = new Link(want, tuple, reached.get(want));
        if (free.getOrDefault(tuple, 0L) > 0) {
          return link;
        }
        for (var holder : holders.getOrDefault(tuple, Map.of()).entrySet()) {
          if (holder.getValue() > 0 && !reached.containsKey(holder.getKey())) {
            reached.put(holder.getKey(), link);
            pending.add(holder.getKey());
          }
        }
      }
    }
    return null;
  }

  /** Moves as many copies along the chain as it can carry, and says how many. */
  private long shift(Link last, long most) {
    long copies = Math.min(most, free.getOrDefault(last.tuple(), 0L));
    for (var link = last; link.previous() != null; link = link.previous()) {
      copies = Math.min(copies, held(link.want(), link.previous().tuple()));
    }
    free.merge(last.tuple(), -copies, Long::sum);
    for (var link = last; link != null && copies > 0; link = link.previous()) {
      hold(link.want(), link.tuple(), copies);
      if (link.previous() != null) {
        hold(link.want(), link.previous().tuple(), -copies);
      }
    }
    return copies;
  }

  private void hold(int want, ByteString tuple, long change) {
    holders.computeIfAbsent(tuple, _ -> new LinkedHashMap<>()).merge(want, change, Long::sum);
  }
}
