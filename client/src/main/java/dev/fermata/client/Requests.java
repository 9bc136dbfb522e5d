package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import dev.fermata.client.Nodes.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Spells requests and reads answers, as the API has them. */
record Requests(Nodes nodes) {
  /** How long one node may take over a usual request. */
  static final Duration TO_ANSWER = Duration.ofSeconds(15);

  /** The same, for one that makes it load or run a program. */
  static final Duration TO_WORK = Duration.ofSeconds(90);

  static final ObjectMapper JSON =
      new ObjectMapper()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /** JSON both ways. */
  <T> T ask(String method, String path, @Nullable Object body, Duration timeout, Class<T> answer) {
    try {
      var bytes = body == null ? new byte[0] : JSON.writeValueAsBytes(body);
      return parse(send(method, path, "application/json", bytes, timeout), answer);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("Cannot write this as JSON: " + e.getMessage(), e);
    }
  }

  byte[] send(String method, String path, String type, byte[] body, Duration timeout) {
    return nodes.ask(new Request(method, path, type, body, timeout));
  }

  static <T> T parse(byte[] body, Class<T> type) {
    try {
      return JSON.readValue(body, type);
    } catch (IOException e) {
      throw new UncheckedIOException("That is not a Fermata node's answer: " + e.getMessage(), e);
    }
  }

  static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
