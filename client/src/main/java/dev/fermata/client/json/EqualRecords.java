package dev.fermata.client.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.Optional;

/** Compares stored tuples with a record as its constructors leave them, which no node can do. */
public final class EqualRecords {
  private EqualRecords() {}

  /** Whether a constructor or a deserializer may make an equal record of a different tuple. */
  public static boolean mayBeStoredOtherwise(Record record) {
    var type = record.getClass();
    return Constructors.unchangedIn(type).size() < Shape.of(type).members().size();
  }

  /** Fields that every tuple has which is read as this record. */
  public static JsonNode fieldsOfAllEqualTo(Record record) {
    var names = Shape.of(record.getClass());
    var written = JsonValues.toJson(record);
    var fields = JsonNodeFactory.instance.objectNode();
    for (var component : Constructors.unchangedIn(record.getClass())) {
      var name = names.nameOf(component.getName());
      if (written.hasNonNull(name)
          && OutlineWriter.isStoredAsWritten(
              record.getClass(), names.members().indexOf(component))) {
        fields.set(name, written.get(name));
      }
    }
    return fields;
  }

  /** Whether a node's take of the record finds this tuple, which is read as an equal one. */
  public static boolean isFoundByANode(Record record, JsonNode tuple) {
    var type = record.getClass();
    return Spellings.isFoundAsWritten(record, tuple)
        || (OutlineWriter.isComplete(type) && ValueReader.readsUnchanged(tuple, type));
  }

  /** A text that is the same for records which a take counts as equal. */
  public static String textOf(Record record) {
    return ValueWriter.canonical(JsonValues.toJson(record));
  }

  /** That text for the record that a tuple is read as, unless the tuple does not fit. */
  public static Optional<String> textOf(JsonNode tuple, Class<? extends Record> type) {
    try {
      return Optional.of(textOf(JsonValues.fromJson(tuple, type)));
    } catch (IllegalArgumentException malformed) {
      return Optional.empty();
    }
  }
}
