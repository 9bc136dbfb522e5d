package dev.fermata.testkit.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.google.protobuf.ByteString;
import dev.fermata.client.json.JsonValues;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.testkit.values.Values.Everything;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The client has its own codec, which runs on Java 17. These tests hold it to the nodes'. */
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

  private static <T> void check(T value, Class<T> type) {
    var byWorkflow = Encoder.encode(value);
    var sent = ByteString.copyFrom(JsonValues.print(JsonValues.toJson(value)));

    assertThat(Json.parse(sent).withScale().toString(UTF_8)).isEqualTo(byWorkflow.toString(UTF_8));
    assertThat(JsonValues.fromJson(JsonValues.parse(byWorkflow.toByteArray()), type))
        .isEqualTo(value);
  }
}
