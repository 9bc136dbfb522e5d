package dev.fermata.core.tuple;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.JsonText.Kind;
import dev.fermata.values.CharWindow;
import dev.fermata.values.ValueLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CodingErrorAction;
import java.util.HexFormat;
import java.util.List;

/**
 * Finds the tokens of a {@link JsonText} by the grammar of RFC 8259, and refuses whatever has no
 * single clear meaning. Jackson only words syntax errors: setting up one of its parsers costs more
 * than scanning a usual tuple.
 */
final class JsonScanner {
  /** What may follow a backslash, besides u. */
  static final String ESCAPES = "\"\\/bfnrt";

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** What a decoder makes of bytes that are not UTF-8. */
  private static final char REPLACEMENT = '\uFFFD';

  /** Takes the place of bytes that are not UTF-8, and so spoils the string that they are in. */
  private static final String HALF_A_PAIR = "\uD800";

  /** Converting a number takes time with the square of its length. */
  private static final int MAX_WRITTEN_DIGITS = 1_000;

  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          // Field names come from clients, and must not accumulate in a long-lived symbol table.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(ValueLimits.MAX_DEPTH)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private final String text;
  private final boolean refusesFlaws;
  private final JsonText json;
  private int at;

  /** Holds the characters from {@code windowAt} to below {@code windowEnd}. It only moves on. */
  private final char[] window = CharWindow.ofThisThread();

  private int windowAt;
  private int windowEnd;

  /** The character at that place. At the end it is one that is nowhere allowed. */
  private char next;

  private JsonScanner(String text, boolean refusesFlaws) {
    this.text = text;
    this.refusesFlaws = refusesFlaws;
    this.json = new JsonText(text);
    moveTo(0);
  }

  static JsonText scan(ByteString bytes, boolean refusesFlaws) {
    if (bytes.size() > JsonText.MAX_LENGTH) {
      throw new Json.Malformed("The JSON is too long.");
    }
    var text = bytes.toStringUtf8();
    if (text.indexOf(REPLACEMENT) >= 0 && !bytes.isValidUtf8()) {
      if (refusesFlaws) {
        throw new Json.Malformed("The JSON is not valid UTF-8.");
      }
      text = withInvalidBytes(bytes);
    }
    var scanner =
        new JsonScanner(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text, refusesFlaws);
    scanner.value(0);
    scanner.skipSpace();
    scanner.require(scanner.at == scanner.text.length());
    return scanner.json;
  }

  /** Scans a stored tuple, which has been checked, only until it has passed these fields. */
  static JsonText scanUntil(ByteString tuple, List<String> names) {
    var scanner = new JsonScanner(tuple.toStringUtf8(), true);
    var json = scanner.json;
    scanner.require(scanner.skipsToken('{'));
    int object = json.add(Kind.OBJECT, false, 0);
    for (int left = names.size(); left > 0 && !scanner.skipsToken('}'); ) {
      var _ = scanner.skips(',');
      left -= json.isAmong(scanner.field(1), names) ? 1 : 0;
    }
    json.close(object);
    return json;
  }

  private static String withInvalidBytes(ByteString bytes) {
    var decoder =
        UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith(HALF_A_PAIR);
    try {
      return decoder.decode(bytes.asReadOnlyByteBuffer()).toString();
    } catch (CharacterCodingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void value(int depth) {
    skipSpace();
    switch (next) {
      case '{' -> object(depth + 1);
      case '[' -> array(depth + 1);
      case '"' -> string();
      case 't' -> literal("true", Kind.TRUE);
      case 'f' -> literal("false", Kind.FALSE);
      case 'n' -> literal("null", Kind.NULL);
      default -> number();
    }
  }

  private void object(int depth) {
    require(depth <= ValueLimits.MAX_DEPTH && skips('{'));
    int object = json.add(Kind.OBJECT, false, 0);
    boolean ascending = true;
    for (int last = JsonText.ABSENT; !skipsToken('}'); ) {
      require(last == JsonText.ABSENT || skips(','));
      int name = field(depth);
      if (json.flaw(name) != null) {
        flaw(name + 1, ValueLimits.HALF_A_CHARACTER);
      }
      ascending = ascending && (last == JsonText.ABSENT || json.compare(last, name) < 0);
      last = name;
    }
    json.close(object);
    if (!ascending) {
      findRepeatedFields(object);
    }
  }

  /** Returns the token of its name. */
  private int field(int depth) {
    int name = string();
    require(skipsToken(':'));
    value(depth);
    return name;
  }

  private void findRepeatedFields(int object) {
    var fields = json.fields(object);
    for (int i = 1; i < fields.size(); i++) {
      int first = fields.get(i - 1);
      if (json.compare(first, fields.get(i)) == 0 && json.flaw(first) == null) {
        var why = "The field \"" + json.string(first) + "\" appears twice in one JSON object.";
        flaw(first + 1, why);
      }
    }
  }

  private void array(int depth) {
    require(depth <= ValueLimits.MAX_DEPTH && skips('['));
    int array = json.add(Kind.ARRAY, false, 0);
    for (boolean isFirst = true; !skipsToken(']'); isFirst = false) {
      require(isFirst || skips(','));
      value(depth);
    }
    json.close(array);
  }

  private int string() {
    require(skipsToken('"'));
    int first = at;
    boolean hasEscapes = false;
    boolean hasSurrogates = false;
    for (char c = nextSpecial(); c != '"'; c = nextSpecial()) {
      require(c >= ' ');
      if (c == '\\') {
        hasEscapes = true;
        hasSurrogates |= skipEscape();
      } else {
        hasSurrogates = true;
      }
    }
    int string = json.add(Kind.STRING, !hasEscapes, first);
    if (hasSurrogates && !ValueLimits.hasWholeCharacters(json.string(string))) {
      flaw(string, ValueLimits.HALF_A_CHARACTER);
    }
    return string;
  }

  /** Goes past the next character of a string that needs a closer look, and returns it. */
  private char nextSpecial() {
    for (; at < text.length(); moveTo(windowEnd)) {
      var chars = window;
      for (int i = at - windowAt, end = windowEnd - windowAt; i < end; i++) {
        char c = chars[i];
        if (c < ' ' || c == '"' || c == '\\' || Character.isSurrogate(c)) {
          moveTo(windowAt + i + 1);
          return c;
        }
      }
    }
    throw syntaxError();
  }

  /** Returns whether it stands for a surrogate. */
  private boolean skipEscape() {
    if (!skips('u')) {
      require(ESCAPES.indexOf(next) >= 0);
      moveTo(at + 1);
      return false;
    }
    for (int end = at + 4; at < end; moveTo(at + 1)) {
      require(HexFormat.isHexDigit(next));
    }
    return Character.isSurrogate((char) HexFormat.fromHexDigits(text, at - 4, at));
  }

  private void number() {
    int first = at;
    var _ = skips('-');
    int whole = skips('0') ? 1 : digits();
    int fraction = skips('.') ? digits() : 0;
    int exponent = 0;
    if (skips('e') || skips('E')) {
      var _ = skips('+') || skips('-');
      exponent = digits();
    }
    if (whole + fraction + exponent > MAX_WRITTEN_DIGITS) {
      throw new Json.Malformed("A number in the JSON is too long. Send it as a string.");
    }
    boolean isPlain = whole <= JsonWriter.DIGITS_IN_A_LONG && fraction + exponent == 0;
    int number = json.add(Kind.NUMBER, isPlain, first);
    if (exponent > 0 || whole + fraction > ValueLimits.MAX_DIGITS) {
      try {
        var _ = json.decimal(number);
      } catch (Json.Malformed outOfRange) {
        flaw(number, String.valueOf(outOfRange.getMessage()));
      }
    }
  }

  private int digits() {
    int first = at;
    while (next >= '0' && next <= '9') {
      moveTo(at + 1);
    }
    require(at > first);
    return at - first;
  }

  private void literal(String word, Kind kind) {
    require(text.startsWith(word, at));
    var _ = json.add(kind, false, at);
    moveTo(at + word.length());
  }

  private boolean skipsToken(char expected) {
    skipSpace();
    return skips(expected);
  }

  private boolean skips(char expected) {
    boolean isThere = next == expected;
    if (isThere) {
      moveTo(at + 1);
    }
    return isThere;
  }

  private void skipSpace() {
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      moveTo(at + 1);
    }
  }

  private void moveTo(int place) {
    at = place;
    next = place < windowEnd || moveWindow() ? window[place - windowAt] : '\0';
  }

  /** Returns false at the end of the text. */
  private boolean moveWindow() {
    windowAt = at;
    windowEnd = Math.min(text.length(), at + CharWindow.SIZE);
    text.getChars(windowAt, windowEnd, window, 0);
    return at < windowEnd;
  }

  private void flaw(int value, String why) {
    if (refusesFlaws) {
      throw new Json.Malformed(why);
    }
    json.addFlaw(value, why);
  }

  private void require(boolean holds) {
    if (!holds) {
      throw syntaxError();
    }
  }

  private Json.Malformed syntaxError() {
    try (var parser = PARSERS.createParser(text)) {
      do {
        if (parser.nextToken() == null) {
          return new Json.Malformed("The JSON ends where a value should be.");
        }
        parser.finishToken();
      } while (!parser.getParsingContext().inRoot());
      return new Json.Malformed(
          parser.nextToken() == null
              ? "The JSON is malformed at character " + at + "."
              : "The JSON goes on after its value has ended. Send only one.");
    } catch (JsonProcessingException e) {
      var where = e.getLocation() == null ? "" : " at character " + e.getLocation().getCharOffset();
      return new Json.Malformed("The JSON is malformed" + where + ": " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
