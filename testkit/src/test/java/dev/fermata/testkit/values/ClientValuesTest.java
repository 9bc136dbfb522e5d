package dev.fermata.testkit.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.google.protobuf.ByteString;
import dev.fermata.client.json.JsonValues;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.testkit.values.Values.Everything;
import dev.fermata.values.ValueLimits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The client and the nodes share an encoder, but each finds types and annotations in its own way.
 */
class ClientValuesTest {
  sealed interface Event {
    @JsonTypeName("opened")
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Opened(String userID, @JsonProperty("by") String openedBy) implements Event {
      public boolean isUrgent() {
        return true;
      }
    }

    sealed interface Ended extends Event {
      record Closed(Set<String> labels, Set<Double> weights) implements Ended {}
    }
  }

  record Log(Set<Event> events, Map<BigDecimal, Map<Double, Boolean>> rates) {}

  @Test
  void anyValueHasTheSameJsonOnBothSidesAndComesBackAsItself() {
    for (int seed = 0; seed < 3_000; seed++) {
      check(new RandomValues(seed).everything(), Everything.class);
    }
  }

  @Test
  void soHaveNamesKeysAndTheOrderOfSets() {
    var labels = Set.of("a", "a b", "a\"", "\n", "\u0001", "\uffff", "🎵", "Z", "");
    var closed = new Event.Ended.Closed(labels, Set.of(0.0, -0.0, 10.0, 9.5, 1e22));
    var rates =
        Map.of(
            new BigDecimal("10.50"), Map.of(1.0, true, 1e-30, false),
            new BigDecimal("1e3"), Map.of(-0.0, true));
    check(new Log(Set.of(new Event.Opened("u", "me"), closed), rates), Log.class);
    check(new Log(Set.of(), Map.of()), Log.class);
    assertThat(JsonValues.toJson(List.of(closed)).get(0).has("type")).isFalse();
  }

  record Box<T>(T content) {}

  static Stream<Object> beyondALimit() {
    return Stream.of(
        "half of " + "🎵".charAt(0),
        new BigDecimal("1".repeat(ValueLimits.MAX_DIGITS + 1)),
        BigDecimal.ONE.scaleByPowerOfTen(ValueLimits.MAX_EXPONENT + 1),
        Stream.<Object>iterate(1, List::of).skip(ValueLimits.MAX_DEPTH).findFirst().orElseThrow(),
        Collections.nCopies(1 << 19, 0));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("beyondALimit")
  void bothRefuseAValueInTheSameWords(Object content) {
    var byWorkflow = catchIllegalArgumentException(() -> Encoder.encode(new Box<>(content)));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> JsonValues.toJson(new Box<>(content)))
        .withMessage(byWorkflow.getMessage());
  }

  record Counts(Map<Integer, Integer> byShelf, Map<Duration, Integer> byAge) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"byShelf\": {\"1\": 5, \"1.0\": 9}}",
        "{\"byAge\": {\"PT1H\": 5, \"PT60M\": 9}}"
      })
  void bothRefuseTwoSpellingsOfAKeyInTheSameWords(String json) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> JsonValues.fromJson(JsonValues.parse(json.getBytes(UTF_8)), Counts.class))
        .withMessageEndingWith("is a second spelling of a key")
        .withMessage(
            catchThrowable(() -> Decoder.TUPLE.decode(ByteString.copyFromUtf8(json), Counts.class))
                .getMessage());
  }

  @Test
  void neitherReadsANullKey() {
    var json = ByteString.copyFromUtf8("{\"byShelf\": {\"null\": 5}}");

    assertThat(catchThrowable(() -> Decoder.TUPLE.decode(json, Counts.class)))
        .hasMessageStartingWith("value.byShelf.null ");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> JsonValues.fromJson(JsonValues.parse(json.toByteArray()), Counts.class))
        .withMessageStartingWith("value.byShelf.null ");
  }

  record Huge(BigInteger number) {}

  @Test
  void theClientReadsTheLargestNumberThatAWorkflowWrites() {
    check(new Huge(BigInteger.TEN.pow(ValueLimits.MAX_EXPONENT)), Huge.class);
  }

  record Tagged(@JsonProperty("tags") Set<String> tags) {
    @JsonCreator
    Tagged {}

    public boolean isPlain() {
      return tags.isEmpty();
    }
  }

  @Test
  void aRecordThatNamesItsConstructorAsCreatorIsTheSameTuple() {
    check(new Tagged(new LinkedHashSet<>(List.of("b", "a"))), Tagged.class);
  }

  private static <T> void check(T value, Class<T> type) {
    var byWorkflow = Encoder.encode(value);
    var sent = ByteString.copyFrom(JsonValues.print(JsonValues.toJson(value)));

    assertThat(Json.parse(sent).withScale().toString(UTF_8)).isEqualTo(byWorkflow.toString(UTF_8));
    assertThat(JsonValues.fromJson(JsonValues.parse(byWorkflow.toByteArray()), type))
        .isEqualTo(value);
  }
}
