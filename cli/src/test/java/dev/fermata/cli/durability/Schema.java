package dev.fermata.cli.durability;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.schema.journal.Events;
import dev.fermata.replication.schema.Envelope;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What each number means in the messages that nodes store and send. */
final class Schema {
  private final SortedMap<String, String> meanings = new TreeMap<>();

  private Schema() {}

  /** Prints the file {@code schema.tsv} for the release that is on the class path. */
  static void main() {
    ofThisBuild().forEach((number, meaning) -> System.out.println(number + "\t" + meaning));
  }

  /** From such a text as "fermata.Hello 2" to one such as "string from". */
  static SortedMap<String, String> ofThisBuild() {
    var schema = new Schema();
    // The files of these import all the others, but for that of the sandbox, which is one build's.
    Stream.of(
            Packet.getDescriptor(),
            StoredTuple.getDescriptor(),
            Events.getDescriptor(),
            Envelope.getDescriptor())
        .forEach(it -> schema.add(it.getFile()));
    return schema.meanings;
  }

  private void add(FileDescriptor file) {
    file.getDependencies().forEach(this::add);
    file.getMessageTypes().forEach(this::add);
    file.getEnumTypes().forEach(this::add);
  }

  private void add(Descriptor message) {
    for (var field : message.getFields()) {
      meanings.put(message.getFullName() + " " + field.getNumber(), meaningOf(field));
    }
    message.getNestedTypes().forEach(this::add);
    message.getEnumTypes().forEach(this::add);
  }

  private void add(EnumDescriptor type) {
    type.getValues()
        .forEach(it -> meanings.put(type.getFullName() + " " + it.getNumber(), it.getName()));
  }

  private static String meaningOf(FieldDescriptor field) {
    var type = field.getType().name().toLowerCase(Locale.ROOT);
    return (field.isRepeated() ? "repeated " : "") + type + " " + field.getName();
  }
}
