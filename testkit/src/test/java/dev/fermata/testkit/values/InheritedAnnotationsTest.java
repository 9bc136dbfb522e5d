package dev.fermata.testkit.values;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.fermata.client.json.JsonValues;
import dev.fermata.core.workflow.binding.TypeCheck;
import dev.fermata.testkit.values.Bundles.Bundled;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What Jackson would take from a supertype is refused, unless it would change nothing. */
class InheritedAnnotationsTest {
  @JsonIgnoreProperties(ignoreUnknown = true)
  interface Discounted {
    @JsonProperty("discount_cents")
    long discount();

    @JsonIgnore
    default boolean isFree() {
      return false;
    }
  }

  interface Offered extends Discounted {}

  record Inheriting(long discount) implements Offered {}

  record Repeating(@JsonProperty("discount_cents") long discount) implements Offered {}

  interface Coded {
    @JsonValue
    default int code() {
      return 1;
    }
  }

  enum Size implements Coded {
    SMALL
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  sealed interface Payment {}

  @JsonSubTypes(@JsonSubTypes.Type(value = Sepa.class, name = "sepa"))
  sealed interface Transfer extends Payment {}

  record Sepa() implements Transfer {}

  @JsonSubTypes(@JsonSubTypes.Type(value = Van.class, names = "van"))
  sealed interface Vehicle {}

  record Van() implements Vehicle {}

  @Test
  void theClientLeavesToJacksonWhatADeployRefuses() {
    for (var value : List.of(new Inheriting(300), new Bundled(300))) {
      var json = JsonValues.toJson(value);
      assertThat(json).hasToString("{\"discount_cents\":300}");
      assertThat(JsonValues.fromJson(json, value.getClass())).isEqualTo(value);
    }
    record Order(Payment by, Transfer back) {}
    assertThat(JsonValues.toJson(new Order(new Sepa(), new Sepa())).findValuesAsText("kind"))
        .containsExactly("sepa", "sepa");
  }

  @Test
  void oneOnAnInterfaceIsRefused() {
    assertThat(problem(Inheriting.class))
        .contains("@JsonProperty on Discounted.discount, and not on Inheriting itself");
    assertThat(problem(Size.class)).contains("@JsonValue on Coded.code");
  }

  @Test
  void soAreNamesOfVariantsThatTheDeclaredTypeDoesNotGive() {
    assertThat(problem(Payment.class)).contains("@JsonSubTypes on Transfer, and not on Payment");
    assertThat(problem(Transfer.class)).contains("@JsonTypeInfo on Payment, and not on Transfer");
    assertThat(problem(Vehicle.class)).contains("`names`");
  }

  @Test
  void oneThatChangesNothingIsNot() {
    assertThat(problem(Repeating.class)).isEmpty();
    assertThat(problem(Sepa.class)).isEmpty();
  }

  private static String problem(Class<?> type) {
    return TypeCheck.problemReading(type).orElse("");
  }
}
