package dev.fermata.core.workflow.binding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.api.Is;
import dev.fermata.api.Omittable;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A pattern tests a field as each variant declares it, on shared and private channels alike. */
class VariantFieldsTest {
  enum Rising {
    LOW,
    HIGH
  }

  enum Falling {
    HIGH,
    LOW
  }

  record Holder(String name) {}

  sealed interface Payment {}

  record Card(@Omittable int fee, Instant due, Set<String> tags, Rising risk, Holder by)
      implements Payment {}

  record Invoice(int fee, LocalDate due, List<String> tags, Falling risk, String by)
      implements Payment {}

  record Bill(Payment payment, Map<String, String> notes) {}

  private static final String CARD =
      """
      {"notes": {}, "payment": {"type": "Card", "due": "2027-01-01T12:00:00.000Z",
       "tags": ["b", "a"], "risk": "HIGH", "by": {"name": "ann"}}}""";
  private static final String INVOICE =
      """
      {"notes": {"a": "b"}, "payment": {"type": "Invoice", "fee": 3, "due": "2027-01-01",
       "tags": ["b", "a"], "risk": "HIGH", "by": "ann"}}""";

  @Test
  void anOmittedFieldIsZeroWhereItsVariantSaysSo() {
    assertThat(found("payment.fee", new Is.Equal(0))).containsExactly(CARD);
    assertThat(found("payment.fee", Is.atMost(5))).containsExactly(CARD, INVOICE);
  }

  @Test
  void butItIsNotNull() {
    assertThat(found("payment.fee", new Is.Equal(null))).isEmpty();
  }

  @Test
  void eachVariantComparesByItsOwnType() {
    var noon = Instant.parse("2027-01-01T12:00:00Z");
    assertThat(found("payment.due", new Is.Equal(noon))).containsExactly(CARD);
    assertThat(found("payment.due", Is.atMost(LocalDate.of(2028, 1, 1)))).containsExactly(INVOICE);
    assertThat(found("payment.tags", new Is.Equal(Set.of("a", "b")))).containsExactly(CARD);
    assertThat(found("payment.risk", Is.atLeast(Rising.LOW))).containsExactly(CARD);
    assertThat(found("payment.by.name", new Is.Equal("ann"))).containsExactly(CARD);
  }

  @Test
  void aValueThatNoVariantCanHaveThrows() {
    assertThatThrownBy(() -> found("payment.due", new Is.Equal(3)))
        .hasMessageContaining("can never match 3");
  }

  @Test
  void anEqualityThatAllVariantsShareCanUseAnIndex() {
    assertThat(found("payment.risk", new Is.Equal(Rising.HIGH))).containsExactly(CARD, INVOICE);
    assertThat(Conditions.where(bills(true), "payment.risk", new Is.Equal(Rising.HIGH)))
        .anyMatch(Condition::hasEqual);
  }

  @Test
  void aMissingEntryOfAMapIsNull() {
    assertThat(found("notes.a", new Is.Equal(null))).containsExactly(CARD);
  }

  private static List<String> found(String field, Is test) {
    return Stream.of(CARD, INVOICE).filter(it -> matches(it, field, test)).toList();
  }

  private static boolean matches(String json, String field, Is test) {
    var stored = Json.parse(ByteString.copyFromUtf8(json)).canonical();
    var asJavaWritesIt = Encoder.encode(Decoder.TUPLE.decode(stored, Bill.class));
    boolean matches = Patterns.matches(pattern(true, field, test), stored);
    assertThat(Patterns.matches(pattern(false, field, test), asJavaWritesIt))
        .as("on a private channel")
        .isEqualTo(matches);
    return matches;
  }

  private static Pattern pattern(boolean shared, String field, Is test) {
    var conditions = Conditions.where(bills(shared), field, test);
    return Pattern.newBuilder().addAllConditions(conditions).build();
  }

  private static Channel<Bill> bills(boolean shared) {
    return new Channel<>("bills", "all", Bill.class, shared, Optional.empty());
  }
}
