package dev.fermata.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Writes the canonical form. Stored tuples are looked up by these exact bytes, so the format is
 * fixed here and not left to a library that might change it. Fields must be given in the order of
 * their names.
 */
public class CanonicalWriter {
  /** Beyond this many padding zeros, a number is written with an exponent. */
  public static final int MAX_ZEROS = 20;

  /**
   * A bound far above any valid value. A value that repeats one long string could reach any size.
   */
  private static final int MAX_BYTES = 16 << 20;

  /** Any number with so many digits fits a long. */
  public static final int DIGITS_IN_A_LONG = 18;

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

    /** Spells a name. */
    public Name(String name) {
      spelled = new CanonicalWriter().name(name).finish();
    }
  }

  private final Spare spare = SPARE.get();
  private byte[] out;
  private int size;
  private int depth;

  /** The next field or item needs a comma before it. */
  private boolean afterValue;

  /** Creates a writer for one value, on one thread. */
  public CanonicalWriter() {
    out = spare.buffer;
    spare.buffer = NO_BUFFER;
  }

  /** What is thrown for a value that is beyond a limit. */
  protected IllegalArgumentException refusal(String why) {
    return new IllegalArgumentException(why);
  }

  /** Throws if JSON of this size is too large. */
  void checkSize(long bytes) {
    if (bytes > MAX_BYTES) {
      throw refusal("This value is too large for JSON. Send a reference instead.");
    }
  }

  /** Ends this writer's use. */
  public byte[] finish() {
    var bytes = Arrays.copyOf(out, size);
    if (out.length <= MAX_SPARE_BYTES) {
      spare.buffer = out;
    }
    out = NO_BUFFER;
    return bytes;
  }

  /** Opens an object. */
  public void beginObject() {
    begin('{');
  }

  /** Closes an object. */
  public void endObject() {
    end('}');
  }

  /** Opens an array. */
  public void beginArray() {
    begin('[');
  }

  /** Closes an array. */
  public void endArray() {
    end(']');
  }

  /** Writes a field's name, which its value must follow. */
  public CanonicalWriter name(String name) {
    text(name);
    colon();
    return this;
  }

  /** The same for a name that is spelled already. */
  public void name(Name name) {
    copy(name.spelled);
    afterValue = false;
  }

  /** Makes the last text a field's name. */
  public void colon() {
    add(':');
    afterValue = false;
  }

  /** Writes a boolean. */
  public void truth(boolean truth) {
    word(truth ? "true" : "false");
  }

  /** Writes null. */
  public void nothing() {
    word("null");
  }

  /** Writes a whole number. */
  public void number(long number) {
    word(Long.toString(number));
  }

  /** Writes a number without its trailing zeros. */
  public void number(BigDecimal any) {
    var number = any.stripTrailingZeros();
    checkNumber(number);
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
    checkNumber(number);
    checkNumber(number.stripTrailingZeros());
    int scale = number.scale();
    boolean plain = scale >= 0 && scale - number.precision() <= MAX_ZEROS;
    word(plain ? number.toPlainString() : number.unscaledValue() + "e" + -scale);
  }

  private void checkNumber(BigDecimal number) {
    if (!ValueLimits.admits(number)) {
      throw refusal(ValueLimits.RULE_FOR_NUMBERS);
    }
  }

  /** Adds a value that another writer has written. */
  void copy(byte[] json) {
    separate();
    makeRoom(json.length);
    System.arraycopy(json, 0, out, size, json.length);
    size += json.length;
  }

  /** The same, but without its numbers' scales, so that equal values are equal bytes. */
  public void copyWithoutScale(byte[] json) {
    separate();
    boolean inString = false;
    for (int at = 0; at < json.length; ) {
      int from = at;
      byte first = json[at++];
      if (inString || !beginsNumber(first)) {
        add(first);
        inString ^= first == '"';
        if (first == '\\') {
          add(json[at++]);
        }
        continue;
      }
      while (at < json.length && (beginsNumber(json[at]) || json[at] == '.' || json[at] == 'e')) {
        at++;
      }
      afterValue = false;
      number(new BigDecimal(new String(json, from, at - from, UTF_8)));
    }
    afterValue = true;
  }

  static boolean beginsNumber(byte first) {
    return first == '-' || (first >= '0' && first <= '9');
  }

  /** Writes the one number that a {@code BigDecimal} cannot hold. */
  public void negativeZero() {
    word("-0.0");
  }

  /** Writes a string. */
  public void text(String text) {
    text(text, 0, text.length());
  }

  /** Writes a part of a string. */
  public void text(String text, int from, int to) {
    separate();
    add('"');
    makeRoom(to - from);
    int plain = from;
    for (int end = from; plain == end && end < to; ) {
      end = Math.min(to, plain + CharWindow.SIZE);
      plain += addWhilePlain(text, plain, end);
    }
    if (plain < to) {
      var rest = text.substring(plain, to);
      if (!ValueLimits.hasWholeCharacters(rest)) {
        throw refusal(ValueLimits.HALF_A_CHARACTER);
      }
      escape(rest.getBytes(UTF_8));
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
    if (++depth > ValueLimits.MAX_DEPTH) {
      throw refusal("JSON may be nested " + ValueLimits.MAX_DEPTH + " deep at most.");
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
      out =
          Arrays.copyOf(
              out, Math.max(Math.min(2 * out.length, MAX_BYTES), Math.max(128, size + more)));
    }
  }
}
