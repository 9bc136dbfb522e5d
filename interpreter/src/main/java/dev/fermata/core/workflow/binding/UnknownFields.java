package dev.fermata.core.workflow.binding;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Keeps the fields that taken tuples have and the program's records do not declare.
 *
 * <p>Tell it every tuple that was {@link #taken}, and then have it {@link #restore} every tuple
 * that is put. A record that is put just as it was taken, as a tuple or inside one, gets its stored
 * JSON back, once for each copy taken. Any other record of a class that had undeclared fields may
 * be a changed copy, to which those fields may or may not still apply. That is refused.
 */
public final class UnknownFields {
  /** Putting a tuple would lose a field that the program does not know. */
  public static final class WouldBeLost extends RuntimeException {
    private static final long serialVersionUID = 1;

    private WouldBeLost(String message) {
      super(message, null, false, false);
    }
  }

  /** A record as the program saw it. */
  private record Seen(Class<?> type, ByteString json) {}

  private record Taken(Json json, JsonType type, long copies) {}

  /** For each record seen, its stored forms and how many copies of each are not yet put back. */
  private final Map<Seen, Map<ByteString, Long>> originals = new HashMap<>();

  /** For each class that had undeclared fields itself, a description of where they were found. */
  private final Map<Class<?>, String> findings = new HashMap<>();

  private final List<Taken> unremembered = new ArrayList<>();
  private int remembered;

  /** Whether the tuple has a field, at any depth, that this record would lose. */
  public static boolean areIn(ByteString tuple, Class<?> record) {
    return areIn(tuple, JsonType.of(record));
  }

  private static boolean areIn(ByteString tuple, JsonType type) {
    var unknown = new UnknownFields();
    var _ = unknown.find("", Json.parse(tuple), type);
    return !unknown.isEmpty();
  }

  /** What a program puts if it reads the tuple as this record and does not change it. */
  public static ByteString without(ByteString tuple, Class<?> record) {
    var type = JsonType.of(record);
    try {
      return Encoder.encode(Decoder.TUPLE.decode(Json.parse(tuple), type), type);
    } catch (TypeMismatch | IllegalArgumentException _) {
      return ByteString.EMPTY; // The program cannot read it, or cannot write it again.
    }
  }

  /** Whether the tuple has just the fields that this record writes. */
  public static boolean isWrittenBy(ByteString tuple, Class<?> record) {
    return Json.parse(tuple) instanceof Json.Fields(var fields)
        && fields.keySet().equals(Set.copyOf(RecordShape.of(record).names()))
        && !areIn(tuple, record);
  }

  /** Whether no tuple that was taken has a field that could be lost. */
  public boolean isEmpty() {
    return findings.isEmpty();
  }

  public void taken(String channel, Class<?> record, ByteString tuple, long copies) {
    var json = Json.parse(tuple);
    var type = JsonType.of(record);
    var _ = find(channel, json, type);
    unremembered.add(new Taken(json, type, copies));
  }

  /** The tuples, with their counts, that are to be put in place of these copies. */
  public Map<ByteString, Long> restore(Class<?> record, ByteString tuple, long copies) {
    rememberAll();
    // Tuples that look the same to the program are all restored if it puts back all of them.
    var stored = originals.get(new Seen(record, tuple));
    if (stored != null && stored.values().stream().mapToLong(n -> n).sum() == copies) {
      var all = new LinkedHashMap<>(stored);
      stored.clear();
      return all;
    }
    return Map.of(restore(Json.parse(tuple), JsonType.of(record), copies).withScale(), copies);
  }

  /** Counts the copies of this tuple, and of the records in it, as put back. */
  public void putBack(Class<?> record, ByteString tuple, long copies) {
    unremembered.add(new Taken(Json.parse(tuple), JsonType.of(record), -copies));
  }

  /**
   * Whether this tuple, or a record in it, has no undeclared fields, while one that reads the same
   * and has some was taken and is not put back.
   */
  public boolean isLeftOut(Class<?> record, ByteString tuple) {
    rememberAll();
    var leftOut = new ArrayList<Json>();
    var _ = findLeftOut(Json.parse(tuple), JsonType.of(record), leftOut);
    return !leftOut.isEmpty();
  }

  private Json findLeftOut(Json json, JsonType type, List<Json> leftOut) {
    if (type instanceof RecordOf record && json instanceof Json.Fields) {
      var stored = originals.getOrDefault(new Seen(record.type(), json.withScale()), Map.of());
      if (stored.entrySet().stream()
          .anyMatch(it -> it.getValue() > 0 && areIn(it.getKey(), type))) {
        leftOut.add(json);
      }
    }
    return mapParts(json, type, (part, partType) -> findLeftOut(part, partType, leftOut));
  }

  private void rememberAll() {
    unremembered.forEach(each -> remember(each.json, each.type, each.copies));
    unremembered.clear();
  }

  private Json find(String channel, Json json, JsonType type) {
    if (type instanceof RecordOf record && json instanceof Json.Fields(var fields)) {
      var annotations = JsonAnnotations.of(record.type());
      var undeclared = record.shape().undeclared(fields);
      undeclared.removeIf(it -> fields.get(it) == Json.Literal.NULL || annotations.isRetired(it));
      if (!undeclared.isEmpty() && !findings.containsKey(record.type())) {
        findings.put(
            record.type(),
            "A tuple taken from '%s' has %.200s, which the record %s does not declare."
                .formatted(channel, undeclared, record.type().getSimpleName()));
      }
    }
    return mapParts(json, type, (part, partType) -> find(channel, part, partType));
  }

  /** Notes how the program saw each record that is, or contains, one of a class with findings. */
  private Json remember(Json json, JsonType type, long copies) {
    int before = remembered;
    var _ = mapParts(json, type, (part, partType) -> remember(part, partType, copies));
    if (type instanceof RecordOf record
        && json instanceof Json.Fields
        && (remembered > before || findings.containsKey(record.type()))) {
      remembered++;
      try {
        var value = Decoder.TUPLE.decode(json, type);
        var seen = new Seen(record.type(), Encoder.encode(value, type));
        originals
            .computeIfAbsent(seen, _ -> new LinkedHashMap<>())
            .merge(json.withScale(), copies, Math::addExact);
      } catch (TypeMismatch _) {
        // The program has never seen it as this record, so it cannot put it back unchanged.
      }
    }
    return json;
  }

  private Json restore(Json json, JsonType type, long copies) {
    if (type instanceof RecordOf record && json instanceof Json.Fields) {
      var stored = originals.getOrDefault(new Seen(record.type(), json.withScale()), Map.of());
      if (stored.size() == 1) {
        var original = stored.entrySet().iterator().next();
        if (original.getValue() >= copies) {
          original.setValue(original.getValue() - copies);
          return Json.parse(original.getKey());
        }
      }
      var finding = findings.get(record.type());
      if (finding != null) {
        throw new WouldBeLost(finding);
      }
    }
    return mapParts(json, type, (part, partType) -> restore(part, partType, copies));
  }

  /** The same JSON, with each part that the type describes replaced by what the function gives. */
  private Json mapParts(Json json, JsonType type, BiFunction<Json, JsonType, Json> function) {
    if (type instanceof OptionalOf(var item)) {
      return function.apply(json, item);
    }
    if (json instanceof Json.Items(var items)) {
      var item =
          switch (type) {
            case ListOf(var each) -> each;
            case SetOf(var each) -> each;
            default -> JsonType.UNKNOWN;
          };
      var mapped = new ArrayList<Json>(items);
      mapped.replaceAll(each -> function.apply(each, item));
      return new Json.Items(mapped);
    }
    if (!(json instanceof Json.Fields(var fields))) {
      return json;
    }
    var mapped = new TreeMap<>(fields);
    switch (type) {
      case MapOf(_, var value) -> mapped.replaceAll((_, each) -> function.apply(each, value));
      case RecordOf record -> {
        for (var component : record.shape().components) {
          var name = component.nameIn(fields);
          if (name != null) {
            mapped.compute(name, (_, each) -> function.apply(each, record.typeOf(component)));
          }
        }
      }
      case SealedOf sealed -> {
        var name = json.at(List.of(sealed.discriminator()));
        var others = new TreeMap<>(fields);
        others.remove(sealed.discriminator());
        for (var variant : sealed.records()) {
          if (new Json.Text(sealed.nameOf(variant.type())).equals(name)
              && function.apply(new Json.Fields(others), variant)
                  instanceof Json.Fields(var untagged)) {
            mapped = new TreeMap<>(untagged);
            mapped.put(sealed.discriminator(), name);
          }
        }
      }
      default -> {}
    }
    return new Json.Fields(mapped);
  }
}
