package dev.fermata.testkit.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.fermata.api.Omittable;
import dev.fermata.api.Retired;
import dev.fermata.core.workflow.binding.Compatibility;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Which changes of a record leave every stored tuple matching. */
class CompatibilityTest {
  record Plain(int n, String owner) {}

  record Renamed(int n, String owner) {}

  record Fewer(int n) {}

  record Wider(long n, Optional<String> owner) {}

  record Decimal(BigDecimal n, String owner) {}

  record Boxed(Integer n, String owner) {}

  record WithText(int n, String owner, String note) {}

  record WithLong(int n, String owner, long limit) {}

  record WithAnyLong(int n, String owner, @Omittable long limit) {}

  record AsText(String n, String owner) {}

  record Holder(int n, String holder) {}

  @Retired("owner")
  record Replaced(int n, String holder) {}

  record SameName(int n, @JsonProperty("owner") String holder) {}

  record Aliased(int n, @JsonAlias("owner") String holder) {}

  record Expecting(int n, @JsonAlias("holder") String owner) {}

  record Nested(Map<String, List<Plain>> all) {}

  record NestedInASet(Map<String, Set<Renamed>> all) {}

  record NestedWithLong(Map<String, List<WithLong>> all) {}

  record Chain(Optional<Chain> next, LocalDate day) {}

  record ChainOfInstants(Optional<ChainOfInstants> next, Instant day) {}

  enum Two {
    OPEN,
    SHUT
  }

  enum Three {
    OPEN,
    AJAR,
    SHUT
  }

  enum Closed {
    OPEN,
    @JsonAlias("SHUT")
    CLOSED
  }

  record Door(Two state) {}

  record FinerDoor(Three state) {}

  record ClosedDoor(Closed state) {}

  record AnyDoor(String state) {}

  record Paid(Means means) {
    sealed interface Means {}

    record Card(String number) implements Means {}

    record Cash() implements Means {}
  }

  record PaidAnew(Means means) {
    sealed interface Means {}

    record Card(String number, int year) implements Means {}

    record Coins() implements Means {}
  }

  record PaidAsBefore(Means means) {
    sealed interface Means {}

    record Card(String number) implements Means {}

    @JsonTypeName("Cash")
    record Coins() implements Means {}

    record Voucher(long cents) implements Means {}
  }

  static Stream<Arguments> safe() {
    return Stream.of(
        arguments(Plain.class, Renamed.class),
        arguments(Plain.class, Fewer.class),
        arguments(Plain.class, Wider.class),
        arguments(Plain.class, Decimal.class),
        arguments(Plain.class, Boxed.class),
        arguments(Plain.class, WithText.class),
        arguments(Plain.class, WithAnyLong.class),
        arguments(Plain.class, Replaced.class),
        arguments(Plain.class, SameName.class),
        arguments(Plain.class, Expecting.class),
        arguments(Expecting.class, Aliased.class),
        arguments(Nested.class, NestedInASet.class),
        arguments(Chain.class, Chain.class),
        arguments(Door.class, FinerDoor.class),
        arguments(Door.class, AnyDoor.class),
        arguments(Paid.class, PaidAsBefore.class));
  }

  @ParameterizedTest
  @MethodSource("safe")
  void aSafeChangeHasNoProblem(Class<?> old, Class<?> now) {
    assertThat(Compatibility.problems(old, now)).isEmpty();
  }

  static Stream<Arguments> unsafe() {
    return Stream.of(
        arguments(Plain.class, WithLong.class, ".limit is new"),
        arguments(WithAnyLong.class, WithLong.class, ".limit may be null or missing"),
        arguments(Boxed.class, Plain.class, ".n may be null or missing"),
        arguments(Wider.class, Plain.class, ".n has changed from long to int"),
        arguments(Plain.class, AsText.class, ".n has changed from int to String"),
        arguments(Plain.class, Holder.class, ".holder is new while the fields [owner] are gone"),
        arguments(Plain.class, Aliased.class, ".owner would be stored with the name \"holder\""),
        arguments(Expecting.class, Plain.class, ".owner may be stored as \"holder\""),
        arguments(Nested.class, NestedWithLong.class, ".all.limit is new"),
        arguments(Chain.class, ChainOfInstants.class, ".day has changed from LocalDate to Instant"),
        arguments(FinerDoor.class, Door.class, ".state has lost the constant AJAR"),
        arguments(Door.class, ClosedDoor.class, ".state would be stored with the name \"CLOSED\""),
        arguments(AnyDoor.class, Door.class, ".state has changed from String to an enum"),
        arguments(Paid.class, PaidAnew.class, ".means.year is new"),
        arguments(Paid.class, PaidAnew.class, ".means has lost the variant Cash"));
  }

  @ParameterizedTest
  @MethodSource("unsafe")
  void anUnsafeChangeIsNamed(Class<?> old, Class<?> now, String expected) {
    assertThat(Compatibility.problems(old, now))
        .map(problem -> problem.path() + " " + problem.what())
        .anySatisfy(text -> assertThat(text).startsWith(expected));
  }
}
