package dev.fermata.continuations.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Decodes what a {@link StepWriter} wrote, and passes the steps on. */
final class StepReader {
  private static final Tag[] TAGS = Tag.values();

  private final ByteBuffer in;
  private final Function<String, Shape> shapeNamed;
  private final Steps steps;
  private final List<Shape> shapes = new ArrayList<>();

  StepReader(ByteBuffer in, Function<String, Shape> shapeNamed, Steps steps) {
    this.in = in;
    this.shapeNamed = shapeNamed;
    this.steps = steps;
  }

  void readAll() {
    while (in.hasRemaining()) {
      switch (TAGS[in.get()]) {
        case NULL -> steps.cached(null);
        case FALSE -> value(false);
        case TRUE -> value(true);
        case BYTE -> value((byte) signed());
        case SHORT -> value((short) signed());
        case CHAR -> value((char) signed());
        case INT -> value((int) signed());
        case LONG -> value(signed());
        case FLOAT -> value(Float.intBitsToFloat((int) signed()));
        case DOUBLE -> value(Double.longBitsToDouble(signed()));
        case STRING -> value(text());
        case BYTES -> value(bytes());
        case LONGS -> value(longs());
        case CONSTANT -> steps.constant((int) signed());
        case AGAIN -> steps.again((int) signed());
        case DISCARD -> steps.discard((int) signed());
        case CREATE -> {
          int parts = (int) signed();
          steps.create(shape(), parts);
        }
        case FILL -> {
          int parts = (int) signed();
          steps.fill(shape(), parts);
        }
      }
    }
  }

  private void value(Object value) {
    if (Leaves.isCached(value)) {
      steps.cached(value);
    } else {
      steps.leaf(value);
    }
  }

  private Shape shape() {
    int number = (int) unsigned();
    if (number == shapes.size()) {
      shapes.add(shapeNamed.apply(text()));
    }
    return shapes.get(number);
  }

  private String text() {
    char[] chars = new char[length()];
    for (int i = 0; i < chars.length; i++) {
      chars[i] = (char) unsigned();
    }
    return new String(chars);
  }

  private byte[] bytes() {
    byte[] bytes = new byte[length()];
    in.get(bytes);
    return bytes;
  }

  private long[] longs() {
    long[] longs = new long[length()];
    Arrays.setAll(longs, _ -> signed());
    return longs;
  }

  private int length() {
    long length = signed();
    if (length < 0 || length > in.remaining()) {
      throw new IllegalArgumentException("a length of " + length + " runs past the end");
    }
    return (int) length;
  }

  private long signed() {
    long zigzag = unsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private long unsigned() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
