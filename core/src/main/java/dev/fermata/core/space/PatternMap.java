package dev.fermata.core.space;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Values kept under patterns of one channel, which can also be found from a tuple that they match.
 * Patterns are filed by the values that they want equal, so thousands that each name another order
 * cost a tuple one look-up.
 */
public final class PatternMap<V> {
  private record Filed<V>(Predicate<Change> selector, V value) {}

  private final Map<ByteString, V> exact = new HashMap<>(4);

  /** By the fields that must be equal, and then by their values. */
  private final Map<List<List<String>>, Map<List<ByteString>, Map<Pattern, Filed<V>>>> others =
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
        .computeIfAbsent(fields(pattern), _ -> new HashMap<>())
        .computeIfAbsent(values(pattern), _ -> new LinkedHashMap<>(2))
        .put(pattern, new Filed<>(ChannelPart.selector(pattern), value));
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

  /** For each pattern that matches a tuple of the stake, how the stake changes its count. */
  public Map<V, Long> nets(ChannelPart channelPart) {
    var nets = new LinkedHashMap<V, Long>(4);
    for (var change : channelPart.changes()) {
      forEachMatching(change, value -> nets.merge(value, change.amount(), Long::sum));
    }
    return nets;
  }

  private void forEachMatching(Change change, Consumer<V> action) {
    var own = exact.get(change.tuple());
    if (own != null) {
      action.accept(own);
    }
    others.forEach(
        (fields, byValues) -> {
          for (var filed : byValues.getOrDefault(values(change, fields), Map.of()).values()) {
            if (filed.selector().test(change)) {
              action.accept(filed.value());
            }
          }
        });
  }

  private static List<List<String>> fields(Pattern pattern) {
    return equalities(pattern).<List<String>>map(Condition::getPathList).toList();
  }

  private static List<ByteString> values(Pattern pattern) {
    return equalities(pattern).map(equality -> Json.canonical(equality.getEqual())).toList();
  }

  private static List<ByteString> values(Change change, List<List<String>> fields) {
    var values = new ArrayList<ByteString>(fields.size());
    for (var path : fields) {
      var value = change.parsed().at(path);
      values.add(value == null ? ByteString.EMPTY : value.canonical());
    }
    return values;
  }

  private static Stream<Condition> equalities(Pattern pattern) {
    return pattern.getConditionsList().stream().filter(Condition::hasEqual);
  }
}
