package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.binding.Encoding;
import dev.fermata.core.workflow.binding.UnknownFields;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The record types that a workflow has taken and put, by the name of the shared channel. At the
 * commit they show whether its puts would erase a field that only a newer program knows. The check
 * uses the net effects, so it depends neither on their order nor on cancelled branches.
 */
record ChannelTypes(Map<String, Set<Class<?>>> taken, Map<String, Set<Class<?>>> put) {
  private static final ByteString NO_FIELDS = ByteString.copyFromUtf8("{}");

  ChannelTypes() {
    this(new LinkedHashMap<>(2), new LinkedHashMap<>(2));
  }

  void takes(Channel<?> channel) {
    note(taken, channel);
  }

  void takes(String channel, Class<?> type) {
    taken.computeIfAbsent(channel, _ -> new LinkedHashSet<>(2)).add(type);
  }

  void puts(Channel<?> channel) {
    note(put, channel);
  }

  /**
   * Returns the deltas with their unknown fields restored. Throws {@link Stop} if that is unsafe.
   */
  List<Delta> keepUnknownFields(List<Delta> deltas, Encoding encoding) {
    if (put.isEmpty()) {
      return deltas;
    }
    var unknown = new UnknownFields(encoding);
    for (var delta : deltas) {
      if (delta.getChange() < 0 && !delta.getTuple().equals(NO_FIELDS)) {
        var name = delta.getChannel().getName();
        for (var type : taken.getOrDefault(name, Set.of())) {
          unknown.taken(name, type, delta.getTuple(), -delta.getChange());
        }
      }
    }
    return unknown.isEmpty() ? deltas : restore(deltas, unknown);
  }

  private List<Delta> restore(List<Delta> deltas, UnknownFields unknown) {
    var net = new LinkedHashMap<Delta, Long>();
    for (var delta : deltas) {
      var blank = delta.toBuilder().clearChange();
      restore(delta, unknown)
          .forEach((tuple, change) -> net.merge(blank.setTuple(tuple).build(), change, Long::sum));
    }
    var restored = new ArrayList<Delta>();
    net.forEach(
        (delta, change) -> {
          if (change != 0) {
            Limits.tuple(delta.getTuple());
            restored.add(delta.toBuilder().setChange(change).build());
          }
        });
    Budget.TUPLE_BYTES.check(restored.stream().mapToLong(it -> it.getTuple().size()).sum());
    return restored;
  }

  private Map<ByteString, Long> restore(Delta delta, UnknownFields unknown) {
    var name = delta.getChannel().getName();
    var unchanged = Map.of(delta.getTuple(), delta.getChange());
    try {
      for (var type :
          delta.getChange() > 0 ? put.getOrDefault(name, Set.of()) : Set.<Class<?>>of()) {
        var restored = unknown.restore(type, delta.getTuple(), delta.getChange());
        if (!restored.equals(unchanged)) {
          return restored;
        }
      }
      return unchanged;
    } catch (UnknownFields.WouldBeLost e) {
      throw new Stop(
          Stop.UNKNOWN_FIELD,
          """
          %s The workflow puts a changed one on '%s', which would lose that. Nothing was \
          committed. Deploy a program whose record has the field, or names it in @Retired."""
              .formatted(e.getMessage(), name));
    }
  }

  private static void note(Map<String, Set<Class<?>>> types, Channel<?> channel) {
    if (channel.shared()) {
      types.computeIfAbsent(channel.name(), _ -> new LinkedHashSet<>(2)).add(channel.type());
    }
  }
}
