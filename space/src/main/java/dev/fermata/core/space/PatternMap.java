package dev.fermata.core.space;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.Patterns.Subject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map whose keys are patterns of one channel, and which can also find the patterns that a tuple
 * matches. Patterns are indexed by their equality conditions. So thousands of patterns that each
 * name a different order id cost a tuple only one look-up.
 */
public final class PatternMap<V> {
  private record Filed<V>(ToLongFunction<Change> weight, V value) {}

  private final Map<ByteString, V> exact = new LinkedHashMap<>(4);

  /**
   * The patterns that are not exact, by the fields of their equality conditions and then by the
   * values of those.
   */
  private final Map<List<Subject>, Map<List<ByteString>, Map<Pattern, Filed<V>>>> others =
      new LinkedHashMap<>(2);

  public boolean isEmpty() {
    return exact.isEmpty() && others.isEmpty();
  }

  public @Nullable V get(Pattern pattern) {
    if (Patterns.isExact(pattern)) {
      return exact.get(pattern.getExact());
    }
    var byValues = others.getOrDefault(fields(pattern), Map.of());
    var filed = byValues.getOrDefault(values(pattern), Map.of()).get(pattern);
    return filed == null ? null : filed.value();
  }

  public void put(Pattern pattern, V value) {
    if (Patterns.isExact(pattern)) {
      exact.put(pattern.getExact(), value);
      return;
    }
    others
        .computeIfAbsent(fields(pattern), _ -> new LinkedHashMap<>())
        .computeIfAbsent(values(pattern), _ -> new LinkedHashMap<>(2))
        .put(pattern, new Filed<>(ChannelPart.weight(pattern), value));
  }

  public void remove(Pattern pattern) {
    if (Patterns.isExact(pattern)) {
      exact.remove(pattern.getExact());
      return;
    }
    var byValues = requireNonNull(others.get(fields(pattern)));
    var alike = requireNonNull(byValues.get(values(pattern)));
    alike.remove(pattern);
    if (alike.isEmpty()) {
      byValues.remove(values(pattern));
    }
    if (byValues.isEmpty()) {
      others.remove(fields(pattern));
    }
  }

  /**
   * For each pattern that matches a tuple of the part, maps the pattern's value to the net change
   * of its count.
   */
  public Map<V, Long> nets(ChannelPart channelPart) {
    return requireNonNull(nets(channelPart, Long.MAX_VALUE));
  }

  /**
   * Like {@link #nets(ChannelPart)}, but returns null after about {@code maxSteps} look-ups and
   * tests.
   */
  public @Nullable Map<V, Long> nets(ChannelPart channelPart, long maxSteps) {
    Map<V, Long> nets = Map.of();
    if (others.isEmpty() && exact.size() <= channelPart.changes().size()) {
      for (var own : exact.entrySet()) {
        nets = plus(nets, own.getValue(), channelPart.amountOf(own.getKey()));
      }
      return nets;
    }
    long steps = 0;
    for (var change : channelPart.changes()) {
      var own = exact.get(change.tuple());
      if (own != null) {
        nets = plus(nets, own, change.amount());
      }
      for (var filing : others.entrySet()) {
        var alike = filing.getValue().getOrDefault(values(change, filing.getKey()), Map.of());
        steps += filing.getKey().size() + alike.size();
        if (steps > maxSteps) {
          return null;
        }
        for (var filed : alike.values()) {
          nets = plus(nets, filed.value(), filed.weight().applyAsLong(change));
        }
      }
    }
    return nets;
  }

  private static <V> Map<V, Long> plus(Map<V, Long> nets, V value, long change) {
    return change == 0 ? nets : SmallMaps.with(nets, value, nets.getOrDefault(value, 0L) + change);
  }

  public void forEach(Consumer<V> action) {
    exact.values().forEach(action);
    for (var byValues : others.values()) {
      byValues.values().forEach(alike -> alike.values().forEach(it -> action.accept(it.value())));
    }
  }

  private static List<Subject> fields(Pattern pattern) {
    return equalities(pattern).map(Subject::of).toList();
  }

  private static List<ByteString> values(Pattern pattern) {
    return equalities(pattern).map(equality -> Json.canonical(equality.getEqual())).toList();
  }

  private static List<ByteString> values(Change change, List<Subject> fields) {
    var values = new ArrayList<ByteString>(fields.size());
    for (var field : fields) {
      var value = field.in(change.parsed());
      values.add(value == null ? ByteString.EMPTY : value);
    }
    return values;
  }

  private static Stream<Condition> equalities(Pattern pattern) {
    return pattern.getConditionsList().stream().filter(Condition::hasEqual);
  }
}
