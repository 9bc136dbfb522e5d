package dev.fermata.core.tuple;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Writes the canonical form. Stored tuples are looked up by these exact bytes, so the format is
 * fixed here and not left to a library that might change it. Fields must be given in the order of
 * their names.
 */
public final class JsonWriter {
  /** Beyond this many padding zeros, a number is written with an exponent. */
  static final int MAX_ZEROS = 20;

  /**
   * A bound far above any valid value. A value that repeats one long string could reach any size.
   */
  private static final int MAX_BYTES = 16 << 20;

  static final int DIGITS_IN_A_LONG = 18;

  private static final int MAX_SPARE_BYTES = 64 << 10;
  private static final byte[] NO_BUFFER = {};

  /** The buffer that a thread's last writer has left. A writer that takes it has it alone. */
  private static final class Spare {
    final char[] window = CharWindow.ofThisThread();
    byte[] buffer = NO_BUFFER;
  }

  private static final ThreadLocal<Spare> SPARE = ThreadLocal.withInitial(Spare::new);

  /** A field's name, spelled once for all the objects that have it. */
  public static final class Name {
    private final byte[] spelled;

    public Name(String name) {
      spelled = new JsonWriter().name(name).bytes().toByteArray();
    }
  }

  private final Spare spare = SPARE.get();
  private byte[] out;
  private int size;
  private int depth;

  /** The next field or item needs a comma before it. */
  private boolean afterValue;

  public JsonWriter() {
    out = spare.buffer;
    spare.buffer = NO_BUFFER;
  }

  static ByteString write(Json value, boolean withScale) {
    var writer = new JsonWriter();
    writer.value(value, withScale);
    return writer.bytes();
  }

  /** Throws if JSON of this size is too large. */
  public static void checkSize(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new Json.Malformed("This value is too large for JSON. Send a reference instead.");
    }
  }

  public void valueWithScale(Json value) {
    value(value, true);
  }

  private void value(Json value, boolean withScale) {
    switch (value) {
      case Json.Fields(var fields) -> {
        beginObject();
        fields.forEach((name, field) -> name(name).value(field, withScale));
        endObject();
      }
      case Json.Items(var items) -> {
        beginArray();
        items.forEach(item -> value(item, withScale));
        endArray();
      }
      case Json.Text(var text) -> text(text);
      case Json.Decimal _ when withScale && Json.Decimal.isNegativeZero(value) -> negativeZero();
      case Json.Decimal(var number) when withScale -> numberWithScale(number);
      case Json.Decimal(var number) -> number(number);
      case Json.Literal literal -> literal(literal);
    }
  }

  /** Ends this writer's use. */
  public ByteString bytes() {
    var bytes = ByteString.copyFrom(out, 0, size);
    if (out.length <= MAX_SPARE_BYTES) {
      spare.buffer = out;
    }
    out = NO_BUFFER;
    return bytes;
  }

  public void beginObject() {
    begin('{');
  }

  public void endObject() {
    end('}');
  }

  public void beginArray() {
    begin('[');
  }

  public void endArray() {
    end(']');
  }

  public JsonWriter name(String name) {
    text(name);
    colon();
    return this;
  }

  public void name(Name name) {
    separate();
    makeRoom(name.spelled.length);
    System.arraycopy(name.spelled, 0, out, size, name.spelled.length);
    size += name.spelled.length;
    afterValue = false;
  }

  void colon() {
    add(':');
    afterValue = false;
  }

  public void literal(Json.Literal literal) {
    word(
        switch (literal) {
          case TRUE -> "true";
          case FALSE -> "false";
          case NULL -> "null";
        });
  }

  public void number(long number) {
    word(Long.toString(number));
  }

  public void number(BigDecimal any) {
    var number = any.stripTrailingZeros();
    Limits.checkNumber(number);
    int scale = number.scale();
    if (scale <= 0 && number.precision() - scale <= DIGITS_IN_A_LONG) {
      number(any.setScale(0).longValue());
    } else if (scale >= -MAX_ZEROS && scale - number.precision() <= MAX_ZEROS) {
      word(number.toPlainString());
    } else {
      word(number.unscaledValue() + "e" + -scale);
    }
  }

  /** Writes a number so that it is read back with the same digits and the same scale. */
  public void numberWithScale(BigDecimal number) {
    Limits.checkNumber(number);
    Limits.checkNumber(number.stripTrailingZeros());
    int scale = number.scale();
    boolean plain = scale >= 0 && scale - number.precision() <= MAX_ZEROS;
    word(plain ? number.toPlainString() : number.unscaledValue() + "e" + -scale);
  }

  public void negativeZero() {
    word("-0.0");
  }

  public void text(String text) {
    text(text, 0, text.length());
  }

  void text(String text, int from, int to) {
    separate();
    add('"');
    makeRoom(to - from);
    int plain = from;
    for (int end = from; plain == end && end < to; ) {
      end = Math.min(to, plain + CharWindow.SIZE);
      plain += addWhilePlain(text, plain, end);
    }
    if (plain < to) {
      escape(Limits.wholeCharacters(text.substring(plain, to)).getBytes(UTF_8));
    }
    add('"');
  }

  /** Returns how many characters it has added. There must be room for all. */
  private int addWhilePlain(String text, int from, int to) {
    var chars = spare.window;
    var bytes = out;
    text.getChars(from, to, chars, 0);
    int count = 0;
    for (int first = size; count < to - from && isPlain(chars[count]); count++) {
      bytes[first + count] = (byte) chars[count];
    }
    size += count;
    return count;
  }

  private static boolean isPlain(char c) {
    return c >= ' ' && c < 0x80 && c != '"' && c != '\\';
  }

  private void escape(byte[] text) {
    for (byte b : text) {
      switch (b) {
        case '"' -> add("\\\"");
        case '\\' -> add("\\\\");
        case '\n' -> add("\\n");
        case '\r' -> add("\\r");
        case '\t' -> add("\\t");
        default -> {
          if (b >= 0 && b < ' ') {
            add("\\u00" + (b >> 4) + Character.forDigit(b & 0xf, 16));
          } else {
            add(b);
          }
        }
      }
    }
  }

  private void begin(char bracket) {
    if (++depth > Limits.MAX_DEPTH) {
      throw new Json.Malformed("JSON may be nested " + Limits.MAX_DEPTH + " deep at most.");
    }
    separate();
    add(bracket);
    afterValue = false;
  }

  private void end(char bracket) {
    depth--;
    add(bracket);
    afterValue = true;
  }

  private void word(String word) {
    separate();
    add(word);
  }

  private void separate() {
    if (afterValue) {
      add(',');
    }
    afterValue = true;
  }

  private void add(String ascii) {
    for (int i = 0; i < ascii.length(); i++) {
      add(ascii.charAt(i));
    }
  }

  private void add(int oneByte) {
    makeRoom(1);
    out[size++] = (byte) oneByte;
  }

  private void makeRoom(int more) {
    if (more > out.length - size) {
      checkSize((long) size + more);
      out = Arrays.copyOf(out, Math.clamp(2L * out.length, Math.max(128, size + more), MAX_BYTES));
    }
  }
}
