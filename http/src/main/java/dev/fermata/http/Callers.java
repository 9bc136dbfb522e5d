package dev.fermata.http;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;

/** Whose a server's connections are. Each belongs to the first caller who was known on it. */
final class Callers {
  private final Map<Object, SequencedSet<Channel>> byCaller = new HashMap<>();
  private final Map<Channel, Object> callerOf = new HashMap<>();

  boolean isEmpty() {
    return callerOf.isEmpty();
  }

  void add(Object caller, Channel channel) {
    if (callerOf.putIfAbsent(channel, caller) == null) {
      byCaller.computeIfAbsent(caller, _ -> new LinkedHashSet<>()).add(channel);
      var _ = channel.closeFuture().addListener(_ -> remove(channel));
    }
  }

  /** Closes the oldest connection of whoever has most, unless this caller would then have more. */
  boolean makeRoomFor(Object caller) {
    if (isEmpty()) {
      return false;
    }
    var most = Collections.max(byCaller.values(), Comparator.comparingInt(Set::size));
    var own = byCaller.get(caller);
    if (most.size() < (own == null ? 0 : own.size()) + 2) {
      return false;
    }
    var victim = most.getFirst();
    remove(victim);
    Netty.closeAtOnce(victim);
    return true;
  }

  private void remove(Channel channel) {
    var caller = callerOf.remove(channel);
    if (caller != null) {
      var own = Objects.requireNonNull(byCaller.get(caller));
      own.remove(channel);
      if (own.isEmpty()) {
        byCaller.remove(caller);
      }
    }
  }
}
