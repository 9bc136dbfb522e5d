package dev.fermata.verification.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Changes fields of a message as some bytes say. A fuzzer's own edits of a message's bytes mostly
 * break its lengths, and so get no further than the parser.
 */
final class Mutator {
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          3L,
          -1L,
          -2L,
          9_999L,
          (1L << 31) - 1,
          1L << 31,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<String> TEXTS =
      List.of("", "n", "n1", "n3", "po1", "po2", "notes", "b", "\0", "x:1", "x".repeat(70_000));
  private static final List<String> BYTES =
      List.of("", "{", "{}", "1", "\"\"", "{\"n\":2}", "\n\0");

  private final ByteBuffer choices;

  Mutator(ByteBuffer choices) {
    this.choices = choices;
  }

  /** Makes up to three changes. */
  <M extends Message> M of(M message) {
    for (int changes = choose(4); changes > 0; changes--) {
      message = change(message);
    }
    return message;
  }

  @SuppressWarnings("unchecked") // A message's builder builds its own kind.
  private <M extends Message> M change(M message) {
    var present = List.copyOf(message.getAllFields().keySet());
    var nested = present.stream().filter(Mutator::isMessage).toList();
    var all = message.getDescriptorForType().getFields();
    var among = pick(List.of(nested, nested, present, all));
    if (all.isEmpty()) {
      return message;
    }
    var field = pick(among.isEmpty() ? all : among);
    var builder = message.toBuilder();
    if (choose(16) == 15) {
      builder.clearField(field);
    } else if (!field.isRepeated()) {
      builder.setField(field, value(field, message.getField(field)));
    } else if (message.getRepeatedFieldCount(field) == 0) {
      var blank = isMessage(field) ? builder.newBuilderForField(field).build() : null;
      builder.addRepeatedField(field, value(field, blank));
    } else if (choose(4) == 3) {
      builder.addRepeatedField(field, message.getRepeatedField(field, 0));
    } else {
      builder.setRepeatedField(field, 0, value(field, message.getRepeatedField(field, 0)));
    }
    return (M) builder.build();
  }

  private Object value(FieldDescriptor field, Object old) {
    return switch (field.getJavaType()) {
      case MESSAGE -> change((Message) old);
      case INT -> pick(NUMBERS).intValue();
      case LONG -> pick(NUMBERS);
      case FLOAT -> pick(NUMBERS).floatValue();
      case DOUBLE -> pick(NUMBERS).doubleValue();
      case BOOLEAN -> choose(2) == 1;
      case STRING -> pick(TEXTS);
      case BYTE_STRING -> ByteString.copyFromUtf8(pick(BYTES));
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(choose(8));
    };
  }

  private static boolean isMessage(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
  }

  private <T> T pick(List<T> options) {
    return options.get(choose(options.size()));
  }

  private int choose(int bound) {
    return choices.hasRemaining() ? Byte.toUnsignedInt(choices.get()) % bound : 0;
  }
}
