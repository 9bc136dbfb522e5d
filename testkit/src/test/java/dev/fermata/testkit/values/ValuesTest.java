package dev.fermata.testkit.values;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.fermata.api.Channels;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.core.workflow.binding.TypeCheck;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.values.Values.Everything;
import dev.fermata.testkit.values.Values.Question;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("changes the default time zone and locale")
class ValuesTest {
  /** A line as a client in another language might spell it. */
  @SuppressWarnings("IdentifierName")
  record Foreign(
      BigDecimal unit_price,
      BigDecimal quantity,
      List<String> tags,
      String due,
      String size,
      Map<String, String> payment) {}

  private static final Channels<Foreign> FOREIGN = Channels.named("lines", Foreign.class);

  @Test
  void anyValueIsDecodedAsItself() {
    for (int seed = 0; seed < 3_000; seed++) {
      var value = new RandomValues(seed).everything();
      var json = Encoder.encode(value);
      var decoded = Decoder.INPUT.decode(json, Everything.class);

      assertThat(decoded).as("seed %d", seed).isEqualTo(value);
      assertThat(Encoder.encode(decoded)).as("seed %d", seed).isEqualTo(json);
    }
  }

  @Test
  void anyValueThatIsPutAndTakenIsEqualToItself() {
    var cluster = TestCluster.resumingAtEveryWait(Values.class);
    for (int seed = 0; seed < 100; seed++) {
      cluster.start("store", new RandomValues(seed).everything()).committed();
    }
    for (int seed = 99; seed >= 0; seed--) {
      var value = new RandomValues(seed).everything();
      assertThat(cluster.start("fetch", value).result(Everything.class))
          .as("seed %d", seed)
          .isEqualTo(value);
    }
  }

  @Test
  void patternsCompareAsTheFieldsTypeDoesWithOrWithoutAnIndex() {
    var cluster = TestCluster.of(Values.class);
    var cash = Map.of("kind", "Cash");
    var card = Map.of("kind", "card", "last_four", "1234");
    put(cluster, "10.50", List.of("a", "b"), "2027-01-05T12:00:00.000Z", "m", cash);
    put(cluster, "11", List.of("a"), "2027-01-05T12:00:00.001Z", "LARGE", card);
    var counts =
        Map.of(
            "price", 1L,
            "tags", 1L,
            "exactly", 1L,
            "at noon", 1L,
            "after noon", 1L,
            "above small", 2L,
            "by card", 1L,
            "card number", 1L);
    counts.forEach((name, n) -> assertThat(count(cluster, name)).as(name).isEqualTo(n));

    for (int i = 0; i < 200; i++) {
      put(cluster, "" + (i + 20), List.of(), "2027-01-05T13:00:00+02:00", "SMALL", cash);
    }
    for (int round = 0; round < 3; round++) {
      counts.forEach((name, n) -> assertThat(count(cluster, name)).as(name).isEqualTo(n));
      assertThat(count(cluster, "until noon")).isEqualTo(201);
    }
  }

  @Test
  void aConditionThatCanNeverMatchThrows() {
    var cluster = TestCluster.of(Values.class);
    Map.of(
            "text for number", "Line.quantity must be a number, so it can never match \"2\"",
            "text range for number", "Line.quantity must be a number",
            "no such constant", "Line.size must be one of [SMALL, m, LARGE]",
            "number for time", "Line.due must be a string",
            "inside a number", "Line.quantity has no fields",
            "range of sets", "Line.tags has no order")
        .forEach(
            (name, error) ->
                assertThat(cluster.start("count", new Question(name)).ending().getDetail())
                    .contains("Values.java:", error));
  }

  @Test
  void formattingIgnoresTheMachinesZoneAndLocale() {
    var zone = TimeZone.getDefault();
    var locale = Locale.getDefault();
    try {
      TimeZone.setDefault(TimeZone.getTimeZone("America/Lima"));
      Locale.setDefault(Locale.ITALY);
      assertThat(
              TestCluster.of(Values.class).start("format", new Question("")).result(String.class))
          .isEqualTo("1970-01-01 00:00 1000\n%h jeudi UTC Germany", "SMALL");
    } finally {
      TimeZone.setDefault(zone);
      Locale.setDefault(locale);
    }
  }

  @Test
  void whatWouldNotComeBackIsRefusedAtDeploy() {
    record Secret(@JsonIgnore String password) {}
    record Wrapper(String text) {
      @JsonValue
      String asJson() {
        return text;
      }
    }
    record Twice(Optional<Optional<String>> maybe) {}
    record Keyed(Map<Question, String> answers) {}
    record Endless<T>(Optional<Endless<List<T>>> next) {}
    record Start(Endless<String> first) {}

    Map.of(
            Secret.class, "@JsonIgnore on Secret.password is not supported",
            Wrapper.class, "@JsonValue on Wrapper.asJson is not supported",
            Twice.class, "no Optional within an Optional",
            Keyed.class, "a map's keys must be",
            Values.Pair.class, "Pair.first, A cannot travel",
            Start.class, "without end")
        .forEach(
            (type, why) -> assertThat(TypeCheck.problemReading(type).orElse("")).contains(why));
  }

  private static void put(
      TestCluster cluster,
      String price,
      List<String> tags,
      String due,
      String size,
      Map<String, String> payment) {
    var quantity = new BigDecimal("2.0");
    cluster.put(
        FOREIGN.at(""), new Foreign(new BigDecimal(price), quantity, tags, due, size, payment));
  }

  private static long count(TestCluster cluster, String name) {
    return cluster.start("count", new Question(name)).result(Long.class);
  }
}
