package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets one request at a time build counters on a channel, oldest first. A channel keeps only so
 * many, so requests that built theirs side by side could evict each other's for ever.
 *
 * <p>A request joins the queues of all its channels at once, so the queues agree on one order and
 * cannot deadlock. Requests with the same patterns, such as the repeats of one, share a turn.
 */
final class CounterTurns {
  private static final class Turn {
    final List<ChannelId> channels;
    final Deque<Runnable> requests = new ArrayDeque<>();

    /** On how many of its channels it is not the first. */
    int behind;

    Turn(List<Pattern> patterns) {
      channels = patterns.stream().map(Pattern::getChannel).distinct().toList();
    }
  }

  private final Map<List<Pattern>, Turn> turns = new HashMap<>();
  private final Map<ChannelId, Deque<Turn>> queues = new HashMap<>();

  /** Whether a request would have to wait for the counters of other patterns. */
  boolean wouldWait(List<Pattern> patterns) {
    var turn = turns.get(patterns);
    return turn == null
        ? patterns.stream().anyMatch(pattern -> queues.containsKey(pattern.getChannel()))
        : turn.behind > 0;
  }

  /** Runs {@code begin} when it is this request's turn. It must later call {@link #leave}. */
  void enter(List<Pattern> patterns, Runnable begin) {
    var turn = turns.computeIfAbsent(patterns, this::enqueue);
    turn.requests.add(begin);
    if (turn.behind == 0 && turn.requests.size() == 1) {
      begin.run();
    }
  }

  void leave(List<Pattern> patterns) {
    var turn = requireNonNull(turns.get(patterns));
    turn.requests.removeFirst();
    if (!turn.requests.isEmpty()) {
      turn.requests.getFirst().run();
      return;
    }
    turns.remove(patterns);
    for (var channel : turn.channels) {
      var queue = requireNonNull(queues.get(channel));
      queue.removeFirst();
      if (queue.isEmpty()) {
        queues.remove(channel);
      } else if (--queue.getFirst().behind == 0) {
        queue.getFirst().requests.getFirst().run();
      }
    }
  }

  private Turn enqueue(List<Pattern> patterns) {
    var turn = new Turn(patterns);
    for (var channel : turn.channels) {
      var queue = queues.computeIfAbsent(channel, _ -> new ArrayDeque<>());
      turn.behind += queue.isEmpty() ? 0 : 1;
      queue.add(turn);
    }
    return turn;
  }
}
