package dev.fermata.testkit.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A shard narrows a match on a component that a constructor only tidies, and misses nothing. */
class TidiedValuesTest {
  static final List<String> TIDIED =
      List.of(
          "trimmed",
          "upper",
          "checked",
          "defaulted",
          "blankAsNull",
          "blankAsDefault",
          "state",
          "fee",
          "note",
          "email",
          "email.text",
          "copies",
          "all");

  static final List<String> CHANGED = List.of("replaced", "aliased", "borrowed", "twoDefaults");

  record Address(String text) {}

  /** What a client stores. */
  record Typed(
      String trimmed,
      String upper,
      String checked,
      String defaulted,
      String blankAsNull,
      String blankAsDefault,
      String state,
      Integer fee,
      String note,
      Address email,
      List<Address> copies,
      String replaced,
      String aliased,
      String borrowed,
      String twoDefaults) {}

  private static final Channel<Typed> TYPED = Channels.named("orders", Typed.class).at("");

  private final TestCluster cluster = TestCluster.of(Tidy.class);

  @ParameterizedTest
  @FieldSource("TIDIED")
  @FieldSource("CHANGED")
  void aMatchFindsJustTheTuplesThatAreReadAsEqual(String field) {
    var texts =
        Arrays.asList(
            null, "", " ", "\u0001", "\u2003", "EUR", " eur\t", "USD", "none", "a-b", "ab", " ab",
            "Straße", "STRASSE", "İi", "é", "É", "ΟΔΟΣ", "οδος", "東京");
    texts.forEach(text -> put(text, null, null));
    put("ab", "NEW", 0);
    put("ab", "DONE", 10);

    assertThat(cluster.count(Tidy.ORDERS)).isEqualTo(texts.size() + 2);
    assertThat(cluster.start("miscounted", new Tidy.Query(field)).resultJson()).isEqualTo("[]");
  }

  @ParameterizedTest
  @FieldSource("TIDIED")
  void aMissClaimsNothingOfOtherValues(String field) {
    put("a", "DONE", 1);
    var run = cluster.start("isAbsent", new Tidy.Query(field));
    cluster.skip(Duration.ofSeconds(5));
    put("b", "DONE", 2);

    assertThat(run.result(Boolean.class)).isTrue();
    assertThat(run.status().getRewinds()).isZero();
  }

  private void put(String text, String state, Integer fee) {
    var address = new Address(text == null ? "" : text);
    cluster.put(
        TYPED,
        new Typed(
            text,
            text,
            text,
            text,
            text,
            text,
            state,
            fee,
            text,
            address,
            List.of(address),
            text,
            text,
            text,
            text));
  }
}
