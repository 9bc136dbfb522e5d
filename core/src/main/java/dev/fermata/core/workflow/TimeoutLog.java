package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Lateness;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The waits on the space whose timers have fired in this run, by channel and in order. */
final class TimeoutLog {
  /**
   * @param timer the number of its timer's key, which another run has only with the same past
   * @param deed the key of the latest deed that the wait followed
   * @param call {@link Branch#lastCall} at the wait
   */
  record Timeout(Pattern pattern, long timer, ByteString deed, long call, int branch) {}

  /** Some of the timeouts on one channel. */
  static final class Missed {
    private final List<Timeout> timeouts;

    /** The hashes of the first none, one, two and so on of their timers. */
    private final long[] hashes;

    private Missed(List<Timeout> timeouts) {
      this.timeouts = timeouts;
      hashes = new long[timeouts.size() + 1];
      for (int i = 0; i < timeouts.size(); i++) {
        hashes[i + 1] = hashes[i] + timeouts.get(i).timer();
      }
    }

    List<Timeout> all() {
      return timeouts;
    }

    /** Names these timeouts in a memo. */
    Lateness.Builder named() {
      return Lateness.newBuilder().setTimeouts(timeouts.size()).setTimers(hashes[timeouts.size()]);
    }

    boolean areFewerThan(Lateness memo) {
      return timeouts.size() < memo.getTimeouts();
    }

    /** Whether the very timeouts that the memo names are among these: no rewind has undone them. */
    boolean include(Lateness memo) {
      return !areFewerThan(memo) && hashes[memo.getTimeouts()] == memo.getTimers();
    }
  }

  private final Map<ChannelId, List<Timeout>> byChannel = new LinkedHashMap<>(0);

  void add(Timeout timeout) {
    byChannel.computeIfAbsent(timeout.pattern().getChannel(), _ -> new ArrayList<>()).add(timeout);
  }

  boolean anyOn(ChannelId channel) {
    return !byChannel.isEmpty() && byChannel.containsKey(channel);
  }

  /** The timeouts of the waits that this tuple could have served. */
  Missed by(ChannelId channel, ByteString tuple) {
    var matches = new HashMap<Pattern, Boolean>();
    return select(
        channel, it -> matches.computeIfAbsent(it, _ -> Patterns.matcher(it).test(tuple)));
  }

  Missed of(Pattern pattern) {
    return select(pattern.getChannel(), pattern::equals);
  }

  List<Pattern> patterns() {
    return byChannel.isEmpty()
        ? List.of()
        : save().stream().map(Timeout::pattern).distinct().toList();
  }

  List<Timeout> save() {
    return byChannel.values().stream().flatMap(List::stream).toList();
  }

  private Missed select(ChannelId channel, Predicate<Pattern> test) {
    var all = byChannel.getOrDefault(channel, List.of());
    return new Missed(all.stream().filter(it -> test.test(it.pattern())).toList());
  }
}
