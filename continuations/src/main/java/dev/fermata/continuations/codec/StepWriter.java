package dev.fermata.continuations.codec;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes steps as bytes. Numbers are zigzag varints, and a shape's name is written only once. */
final class StepWriter implements Steps {
  private final int maxBytes;
  private final Map<String, Integer> shapeNumbers = new HashMap<>();
  private byte[] bytes;
  private int size;

  StepWriter(byte[] header, int maxBytes) {
    this.maxBytes = maxBytes;
    bytes = Arrays.copyOf(header, 512);
    size = header.length;
  }

  /** The bytes so far, followed by {@code room} zeros. */
  byte[] toBytes(int room) {
    return Arrays.copyOf(bytes, size + room);
  }

  @Override
  public void cached(@Nullable Object value) {
    if (value == null) {
      put(Tag.NULL.ordinal());
    } else {
      leaf(value);
    }
  }

  @Override
  public void leaf(Object value) {
    switch (value) {
      case Boolean truth -> put((truth ? Tag.TRUE : Tag.FALSE).ordinal());
      case Byte number -> step(Tag.BYTE, number);
      case Short number -> step(Tag.SHORT, number);
      case Character character -> step(Tag.CHAR, character);
      case Integer number -> step(Tag.INT, number);
      case Long number -> step(Tag.LONG, number);
      case Float number -> step(Tag.FLOAT, Float.floatToRawIntBits(number));
      case Double number -> step(Tag.DOUBLE, Double.doubleToRawLongBits(number));
      case String text -> {
        put(Tag.STRING.ordinal());
        text(text);
      }
      case byte[] array -> {
        step(Tag.BYTES, array.length);
        for (byte element : array) {
          put(element);
        }
      }
      case long[] array -> {
        step(Tag.LONGS, array.length);
        for (long element : array) {
          signed(element);
        }
      }
      default -> throw new IllegalArgumentException("not a leaf: " + value.getClass());
    }
  }

  @Override
  public void constant(int number) {
    step(Tag.CONSTANT, number);
  }

  @Override
  public void again(int number) {
    step(Tag.AGAIN, number);
  }

  @Override
  public void create(Shape shape, int parts) {
    step(Tag.CREATE, parts);
    shape(shape);
  }

  @Override
  public void fill(Shape shape, int parts) {
    step(Tag.FILL, parts);
    shape(shape);
  }

  @Override
  public void discard(int parts) {
    step(Tag.DISCARD, parts);
  }

  private void shape(Shape shape) {
    int fresh = shapeNumbers.size();
    int number = shapeNumbers.computeIfAbsent(shape.name(), _ -> fresh);
    unsigned(number);
    if (number == fresh) {
      text(shape.name());
    }
  }

  /** Char by char, because UTF-8 would change a string with half a surrogate pair. */
  private void text(String text) {
    signed(text.length());
    for (int i = 0; i < text.length(); i++) {
      unsigned(text.charAt(i));
    }
  }

  private void step(Tag tag, long operand) {
    put(tag.ordinal());
    signed(operand);
  }

  private void signed(long value) {
    unsigned((value << 1) ^ (value >> 63));
  }

  private void unsigned(long value) {
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      put((int) value | 0x80);
    }
    put((int) value);
  }

  private void put(int value) {
    if (size == bytes.length) {
      if (size >= maxBytes) {
        throw new UnsavableException(
            "No checkpoint was taken, since the branches hold over %d bytes. Keep less across waits."
                .formatted(maxBytes),
            true);
      }
      bytes = Arrays.copyOf(bytes, size * 2);
    }
    bytes[size++] = (byte) value;
  }
}
