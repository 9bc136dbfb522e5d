import com.fasterxml.jackson.annotation.*;
import com.google.protobuf.ByteString;
import dev.fermata.api.*;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.*;
import java.lang.reflect.*;
import java.math.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.Callable;

/**
 * Prints what one build makes of random JSON. Run it on two builds, and compare the outputs:
 * java -cp 'cli/target/lib/*' Differ.java CASES
 */
public class Differ {
  enum Colour { @JsonProperty("red") RED, @JsonAlias("a") GREEN }
  sealed interface Shape {}
  record Dot() implements Shape {}
  record Box(int a, Optional<String> b) implements Shape { Box { if (a == 7) throw new IllegalStateException("seven"); } }
  record Pair<T>(T a, List<T> b) {}
  record Numbers(long a, Double b, BigDecimal c, @Omittable byte d, Optional<BigInteger> e, @Omittable float f) {}
  record Texts(@JsonProperty("é\"") String a, @JsonAlias("z") Colour b, Optional<Instant> c, @Omittable UUID d, boolean e) {}
  record Nest(Set<BigDecimal> a, Map<String, Shape> b, Optional<Pair<Long>> c) {}
  record Keys(Map<Integer, String> a, Map<Colour, Set<String>> b) {}
  record Parts(@Http.Status int a, String b) {}
  record Whole(@Http.Status int a, @Http.Body Box b) {}

  static final Random RANDOM = new Random(1);
  static final String[] NUMBERS = {"0", "-0", "-0.0", "-0.00", "7", "1.0", "10.50", "1e2", "1E+2", "25e-40", "1e9999", "1e10000", "0e99999", "1e99999999999", "128", "999999999999999999", "9223372036854775807", "-9223372036854775808", "9223372036854775808", "7".repeat(401), "1." + "0".repeat(500), "1".repeat(1001)};
  static final String[] STRINGS = {"", "a", "b", "z", "1", "1.0", "type", "red", "RED", "é", "é\\\"", "\\u0061", "\\n\\/\\b\\u001f", "🎵", "\uffff", "\\ud83c\\udfb5", "\\ud83c", "a b"};

  static String any(String... choices) { return choices[RANDOM.nextInt(choices.length)]; }
  static String quoted(String... choices) { return '"' + any(choices) + '"'; }

  static String of(Type type) {
    if (RANDOM.nextInt(25) == 0) return any("null", "true", "{}", "[[], {\"a\":1,\"a\":2}]", any(NUMBERS), quoted(STRINGS));
    var raw = type instanceof ParameterizedType it ? (Class<?>) it.getRawType() : type instanceof Class<?> it ? it : Long.class;
    var inner = type instanceof ParameterizedType it ? it.getActualTypeArguments() : null;
    var parts = new ArrayList<String>();
    if (raw == Optional.class) return of(inner[0]);
    if (raw == List.class || raw == Set.class) {
      for (int i = RANDOM.nextInt(4); i > 0; i--) parts.add(of(inner[0]));
      return parts.toString();
    }
    if (raw == Shape.class) {
      raw = RANDOM.nextBoolean() ? Dot.class : Box.class;
      parts.add("\"type\":" + quoted(raw.getSimpleName()));
    }
    if (raw == Map.class) {
      for (int i = RANDOM.nextInt(3); i > 0; i--) parts.add(quoted(any(STRINGS), inner[0] == Integer.class ? any(NUMBERS) : any("a", "red")) + ":" + of(inner[1]));
    } else if (raw.isRecord()) {
      for (var it : raw.getRecordComponents()) if (RANDOM.nextInt(20) > 0) parts.add(quoted(it.getName()) + any(":", " :\t") + of(it.getGenericType()));
      if (RANDOM.nextInt(8) == 0) parts.add(quoted(STRINGS) + ":" + of(Box.class));
    } else if (raw == String.class) return quoted(STRINGS);
    else if (raw == Colour.class) return quoted("red", "RED", "GREEN", "a");
    else if (raw == Instant.class) return quoted("2027-01-01T00:00:00Z", "2027-01-01 00:00:00+01");
    else if (raw == UUID.class) return quoted("0000000a-0000-0000-0000-000000000000", "0000000A-0000-0000-0000-000000000000");
    else if (raw == boolean.class) return any("true", "false");
    else return any("1", "-12", any(NUMBERS));
    Collections.shuffle(parts, RANDOM);
    return "{" + String.join(any(",", "\r\n, "), parts) + "}";
  }

  static ByteString damaged(ByteString text) {
    int at = RANDOM.nextInt(text.size());
    var put = any("", ",", "\"", "\\", "}", "]", "0", "-", "+", ".", "e", " ", "\0", "\uFEFF", ":", "\\u12", "[".repeat(99), "x");
    var bytes = put.equals("x") ? ByteString.copyFrom(new byte[] {(byte) RANDOM.nextInt()}) : ByteString.copyFromUtf8(put);
    return text.substring(0, at).concat(bytes).concat(text.substring(RANDOM.nextInt(9) == 0 ? text.size() : at + RANDOM.nextInt(2)));
  }

  static String outcome(Callable<Object> step) {
    try {
      var value = step.call();
      return "ok " + (value instanceof ByteString it ? it.toStringUtf8() : value + Encoder.encode(value).toStringUtf8());
    } catch (Exception e) {
      return "no " + (e instanceof InvocationTargetException ? e.getCause() : e);
    }
  }

  public static void main(String[] cases) throws Exception {
    var form = Class.forName("dev.fermata.node.gateway.ClientRoutes$StartForm");
    Method parse = form.getDeclaredMethod("of", ByteString.class), input = form.getDeclaredMethod("input");
    parse.setAccessible(true);
    input.setAccessible(true);
    var types = List.of(Numbers.class, Texts.class, Nest.class, Keys.class, Box.class, Parts.class, Whole.class);
    try (var out = new java.io.PrintWriter(System.out, false, java.nio.charset.StandardCharsets.UTF_8)) {
      for (int i = 0; i < Integer.parseInt(cases[0]); i++) {
        var type = types.get(i % types.size());
        var sound = ByteString.copyFromUtf8(of(type == Whole.class ? Box.class : type));
        var text = RANDOM.nextInt(3) == 0 ? damaged(sound) : sound;
        var start = ByteString.copyFromUtf8("{\"type\":\"t\",\"input\":").concat(text).concat(ByteString.copyFromUtf8("}"));
        for (var step : List.<Callable<Object>>of(
            () -> Json.canonical(text),
            () -> input.invoke(parse.invoke(null, start)),
            () -> Decoder.INPUT.decode(text, type),
            () -> Decoder.TUPLE.decode(text, type),
            () -> HttpAnswers.decode(Answer.newBuilder().setBody(text).build(), type))) {
          out.println(outcome(step).replace('\n', ' ').replace('\r', ' '));
        }
      }
    }
  }
}
