package dev.fermata.verification.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import java.util.List;
import java.util.stream.Stream;

/** JSON is refused, or has a canonical form that reads back as the same value and bytes. */
final class JsonTarget implements Target {
  @Override
  public List<byte[]> seeds() {
    return Stream.of(Shop.STOCK, Shop.ORDER, "[1e400,-0.0,1E-9,\"\\ud83d\\ude00\\u0000\",[[{}]]]")
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }

  @Override
  public void take(byte[] input) {
    Json value;
    try {
      value = Json.parse(ByteString.copyFrom(input));
    } catch (Json.Malformed _) {
      return;
    }
    var canonical = value.canonical();
    var again = Json.parse(canonical);
    if (!again.equals(value) || !again.canonical().equals(canonical)) {
      throw new AssertionError("not a fixed point: " + canonical.toStringUtf8());
    }
  }
}
