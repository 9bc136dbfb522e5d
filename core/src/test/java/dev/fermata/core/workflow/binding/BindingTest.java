package dev.fermata.core.workflow.binding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import dev.fermata.api.Omittable;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BindingTest {
  record Scalars(
      long l, int i, short s, byte b, double d, boolean t, BigDecimal exact, BigInteger big) {}

  record Everything(
      Scalars scalars,
      String text,
      DayOfWeek day,
      Instant when,
      Duration period,
      Map<String, List<Integer>> lists,
      Set<String> set,
      Optional<Everything> next) {}

  record Small(String name, int size, @Omittable int extra) {}

  @Test
  void everyTypeComesBackAsItWent() {
    var scalars =
        new Scalars(
            Long.MIN_VALUE,
            1_000,
            (short) -3,
            (byte) 127,
            0.1,
            true,
            new BigDecimal("1200"),
            BigInteger.TEN.pow(30));
    var value =
        new Everything(
            scalars,
            "\"é\n",
            DayOfWeek.MONDAY,
            Instant.EPOCH,
            Duration.ofHours(1),
            Map.of("a", List.of(1, 2)),
            Set.of("x"),
            Optional.empty());
    var json = Encoder.encode(value);

    assertThat(TypeCheck.problemReading(Everything.class)).isEmpty();
    assertThat(Json.canonical(json)).isEqualTo(json);
    assertThat(Decoder.INPUT.decode(json, Everything.class)).isEqualTo(value);
  }

  record Twins<A, B>(A first, B second) {}

  record Doubling<T>(T value, Optional<Doubling<Twins<T, T>>> deeper) {}

  record Endless(Doubling<String> tree) {}

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aTypeThatDoublesAtEachLevelIsRefused() {
    var why = "at Endless, the types nest without end.";
    assertThat(TypeCheck.problemReading(Endless.class)).hasValue(why);
    assertThat(TypeCheck.problemWriting(Endless.class)).hasValue(why);
  }

  @Test
  void onlyInputMindsUnknownFieldsAndOnlyATupleMayLackAReference() {
    var wordy = "{\"name\": \"n\", \"size\": 1, \"colour\": 2}";
    assertThat(misfit(Decoder.INPUT, wordy))
        .isEqualTo("it.colour is not one of [name, size, extra]");
    assertThat(decode(Decoder.ANSWER, wordy)).isEqualTo(new Small("n", 1, 0));

    assertThat(misfit(Decoder.ANSWER, "{\"size\": 1}")).isEqualTo("it.name is missing or null");
    assertThat(decode(Decoder.TUPLE, "{\"size\": 1}")).isEqualTo(new Small(null, 1, 0));
    assertThat(misfit(Decoder.TUPLE, "{}")).isEqualTo("it.size is missing or null");
  }

  @Test
  void nothingIsCoerced() {
    assertThat(misfit(Decoder.TUPLE, "{\"size\": \"1\"}")).isEqualTo("it.size must be a number");
    assertThat(misfit(Decoder.TUPLE, "{\"size\": 2147483648}")).contains("whole number");
    assertThat(misfit(Decoder.ANSWER, "<html>")).startsWith("it is not JSON");
  }

  private static Small decode(Decoder decoder, String json) {
    return decoder.decode(ByteString.copyFromUtf8(json), Small.class);
  }

  private static String misfit(Decoder decoder, String json) {
    return catchThrowableOfType(TypeMismatch.class, () -> decode(decoder, json)).describe("it");
  }
}
