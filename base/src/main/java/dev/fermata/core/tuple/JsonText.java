package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import dev.fermata.values.ValueLimits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * JSON that has been checked, with an index of its tokens. A reader goes to the values that it
 * needs, in any order, and nothing is built for the others.
 *
 * <p>A value is known by the number of its first token. A field is the token of its name, and its
 * value follows that. Each method that reads a value demands one of the right kind.
 */
public final class JsonText {
  /** The value that is the whole text. */
  public static final int ROOT = 0;

  /** Stands for the value of a field that is not there. It is read as null. */
  public static final int ABSENT = -1;

  public enum Kind {
    OBJECT,
    ARRAY,
    STRING,
    NUMBER,
    TRUE,
    FALSE,
    NULL
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int KIND_MASK = 7;

  /** Marks a string without escapes, and a whole number that surely fits a long. */
  private static final int PLAIN = 8;

  private static final int PLACE_SHIFT = 4;
  static final int MAX_LENGTH = Integer.MAX_VALUE >> PLACE_SHIFT;

  private final String text;

  /** Each has a kind and a place: a scalar's first character, or the token after a container. */
  private int[] tokens;

  private int count;
  private Map<Integer, String> flaws = Map.of();

  JsonText(String text) {
    this.text = text;
    this.tokens = new int[Math.min(4 + text.length() / 5, 128)];
  }

  /** Reads exactly one value from UTF-8, or throws {@link Json.Malformed}. */
  public static JsonText of(ByteString bytes) {
    return JsonScanner.scan(bytes, true);
  }

  /**
   * Reads what a service has answered. A string that is not Unicode, a number out of range and a
   * field that appears twice get a {@link #flaw}, and so matter only to whoever needs them.
   */
  public static JsonText ofAnswer(ByteString bytes) {
    return JsonScanner.scan(bytes, false);
  }

  public Kind kind(int value) {
    return value == ABSENT ? Kind.NULL : KINDS[tokens[value] & KIND_MASK];
  }

  /** Why this value of an answer cannot be read, or null if it can. */
  public @Nullable String flaw(int value) {
    return flaws.isEmpty() ? null : flaws.get(value);
  }

  /** The token that follows this value and all that is in it. */
  public int after(int value) {
    return (tokens[value] & KIND_MASK) <= Kind.ARRAY.ordinal() ? place(value) : value + 1;
  }

  /** How many items an array has. The first is the next token. */
  public int size(int array) {
    int size = 0;
    for (int item = array + 1; item < place(array); item = after(item)) {
      size++;
    }
    return size;
  }

  /** The value of a field, or {@link #ABSENT}, also if this is no object. */
  public int field(int object, String name) {
    if (kind(object) != Kind.OBJECT) {
      return ABSENT;
    }
    for (int field = object + 1; field < place(object); field = after(field + 1)) {
      if (spells(field, name)) {
        return field + 1;
      }
    }
    return ABSENT;
  }

  /** The name of a field that an object has beyond these, if there is one. */
  public @Nullable String fieldBesides(int object, List<String> known) {
    for (int field = object + 1; field < place(object); field = after(field + 1)) {
      if (!isAmong(field, known)) {
        return string(field);
      }
    }
    return null;
  }

  /** An object's fields, in the order of their names. */
  public List<Integer> fields(int object) {
    var fields = new ArrayList<Integer>(size(object) / 2);
    for (int field = object + 1; field < place(object); field = after(field + 1)) {
      fields.add(field);
    }
    fields.sort(this::compare);
    return fields;
  }

  public String string(int string) {
    int at = place(string);
    if (isPlain(string)) {
      return text.substring(at, text.indexOf('"', at));
    }
    var unescaped = new StringBuilder();
    for (char c = text.charAt(at++); c != '"'; c = text.charAt(at++)) {
      if (c != '\\') {
        unescaped.append(c);
      } else if (text.charAt(at) == 'u') {
        unescaped.append((char) HexFormat.fromHexDigits(text, at + 1, at + 5));
        at += 5;
      } else {
        unescaped.append("\"\\/\b\f\n\r\t".charAt(JsonScanner.ESCAPES.indexOf(text.charAt(at++))));
      }
    }
    return unescaped.toString();
  }

  /** Throws an {@link ArithmeticException} if it has a fraction, or is too large. */
  public long wholeNumber(int number) {
    return isPlain(number)
        ? Long.parseLong(text, place(number), endOfNumber(number), 10)
        : decimal(number).longValueExact();
  }

  /**
   * A number with its scale. One that exceeds the limits only by its trailing zeros loses those.
   */
  public BigDecimal decimal(int number) {
    if (isPlain(number)) {
      return BigDecimal.valueOf(wholeNumber(number));
    }
    try {
      var exact = new BigDecimal(text.substring(place(number), endOfNumber(number)));
      var stripped = exact.stripTrailingZeros();
      Limits.checkNumber(stripped);
      return ValueLimits.admits(exact) ? exact : stripped;
    } catch (NumberFormatException | ArithmeticException _) {
      throw new Json.Malformed("A number in the JSON is out of range. Send it as a string.");
    }
  }

  /** Only floating-point numbers distinguish it from 0. */
  public boolean isNegativeZero(int number) {
    return text.startsWith("-0.0", place(number)) && endOfNumber(number) == place(number) + 4;
  }

  public Json tree(int value) {
    return switch (kind(value)) {
      case OBJECT -> {
        var fields = new TreeMap<String, Json>();
        for (int field = value + 1; field < place(value); field = after(field + 1)) {
          fields.put(string(field), tree(field + 1));
        }
        yield new Json.Fields(fields);
      }
      case ARRAY -> {
        var items = new ArrayList<Json>();
        for (int item = value + 1; item < place(value); item = after(item)) {
          items.add(tree(item));
        }
        yield new Json.Items(items);
      }
      case STRING -> new Json.Text(string(value));
      case NUMBER ->
          isNegativeZero(value) ? Json.Decimal.NEGATIVE_ZERO : new Json.Decimal(decimal(value));
      case TRUE -> Json.Literal.TRUE;
      case FALSE -> Json.Literal.FALSE;
      case NULL -> Json.Literal.NULL;
    };
  }

  /** What {@link Json#withScale} gives for this value's tree. */
  public ByteString withScale(int value) {
    var out = new JsonWriter();
    write(value, out);
    return out.bytes();
  }

  /** The same for an object, less one of its fields. */
  public ByteString withScaleExcept(int object, String name) {
    var fields = fields(object);
    fields.removeIf(field -> spells(field, name));
    var out = new JsonWriter();
    write(fields, out);
    return out.bytes();
  }

  /** The value of a field, exactly as it was written. */
  public String sourceOfField(int value) {
    int from = text.indexOf(':', endOfString(place(value - 1))) + 1;
    int at = from;
    for (int depth = 0; depth > 0 || ",}".indexOf(text.charAt(at)) < 0; at++) {
      switch (text.charAt(at)) {
        case '"' -> at = endOfString(at + 1);
        case '{', '[' -> depth++;
        case '}', ']' -> depth--;
        default -> {}
      }
    }
    return text.substring(from, at).strip();
  }

  private int endOfString(int first) {
    int at = first;
    while (text.charAt(at) != '"') {
      at += text.charAt(at) == '\\' ? 2 : 1;
    }
    return at;
  }

  private void write(List<Integer> fields, JsonWriter out) {
    out.beginObject();
    for (int field : fields) {
      write(field, out);
      out.colon();
      write(field + 1, out);
    }
    out.endObject();
  }

  private void write(int value, JsonWriter out) {
    switch (kind(value)) {
      case OBJECT -> write(fields(value), out);
      case ARRAY -> {
        out.beginArray();
        for (int item = value + 1; item < place(value); item = after(item)) {
          write(item, out);
        }
        out.endArray();
      }
      case STRING, NUMBER, TRUE, FALSE, NULL -> {
        if (kind(value) == Kind.STRING && isPlain(value)) {
          out.text(text, place(value), text.indexOf('"', place(value)));
        } else if (kind(value) == Kind.NUMBER && isPlain(value)) {
          out.number(wholeNumber(value));
        } else {
          out.valueWithScale(tree(value));
        }
      }
    }
  }

  /** Orders two strings as {@link String#compareTo} does. */
  int compare(int string, int other) {
    if (!isPlain(string) || !isPlain(other)) {
      return string(string).compareTo(string(other));
    }
    for (int i = place(string), j = place(other); ; i++, j++) {
      int a = text.charAt(i) == '"' ? -1 : text.charAt(i);
      int b = text.charAt(j) == '"' ? -1 : text.charAt(j);
      if (a != b || a < 0) {
        return a - b;
      }
    }
  }

  boolean isAmong(int string, List<String> names) {
    for (int i = 0; i < names.size(); i++) {
      if (spells(string, names.get(i))) {
        return true;
      }
    }
    return false;
  }

  private boolean spells(int string, String wanted) {
    int at = place(string);
    return isPlain(string)
        ? (wanted.isEmpty() || text.charAt(at) == wanted.charAt(0))
            && text.startsWith(wanted, at)
            && text.indexOf('"', at) == at + wanted.length()
        : string(string).equals(wanted);
  }

  private int endOfNumber(int number) {
    int end = place(number);
    while (end < text.length() && isInNumber(text.charAt(end))) {
      end++;
    }
    return end;
  }

  private static boolean isInNumber(char c) {
    return (c >= '0' && c <= '9') || c == '-' || c == '.' || c == 'e' || c == 'E' || c == '+';
  }

  private boolean isPlain(int token) {
    return (tokens[token] & PLAIN) != 0;
  }

  private int place(int token) {
    return tokens[token] >> PLACE_SHIFT;
  }

  int add(Kind kind, boolean isPlain, int place) {
    if (count == tokens.length) {
      tokens = Arrays.copyOf(tokens, 2 * count);
    }
    tokens[count] = (place << PLACE_SHIFT) | (isPlain ? PLAIN : 0) | kind.ordinal();
    return count++;
  }

  void close(int container) {
    tokens[container] |= count << PLACE_SHIFT;
  }

  void addFlaw(int value, String why) {
    flaws = flaws.isEmpty() ? new HashMap<>() : flaws;
    flaws.put(value, why);
  }
}
