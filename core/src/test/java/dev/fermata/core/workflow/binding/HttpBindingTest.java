package dev.fermata.core.workflow.binding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.core.schema.Answer;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpBindingTest {
  record Nothing() {}

  record Named(String id) {}

  record Filter(
      long id,
      @Http.Query("tag") List<String> tags,
      @Http.Query Optional<Boolean> open,
      @Http.Query Map<String, String> more) {}

  record Change(String id, @Http.Header("If-Match") String version, BigDecimal price) {}

  record Form(@Http.Header("Content-Type") String type, String note, int amount) {}

  record Text(@Http.Body String text) {}

  record Day(@Http.Body DayOfWeek day) {}

  record Numbers(@Http.Body List<Integer> numbers) {}

  record Smuggled(@Http.Header("Idempotency-Key") String key) {}

  record Created(
      @Http.Status int status,
      @Http.Header("Location") Optional<String> location,
      Optional<String> id) {}

  @Test
  void componentsGoWhereTheyAreToldAndComeBackEqual() {
    assertThat(sent("POST", "orders", new Named("a"))).isEqualTo("  [] {\"id\":\"a\"}");
    assertThat(sent("DELETE", "orders/{id}", new Named("a/b ü")))
        .isEqualTo("DELETE orders/a%2Fb%20%C3%BC [] ");
    assertThat(
            sent(
                "GET",
                "o/{id}",
                new Filter(7, List.of("a&", "b"), Optional.empty(), Map.of("k", "v"))))
        .isEqualTo("GET o/7?tag=a%26&tag=b&k=v [] ");
    assertThat(sent("PATCH", "o/{id}", new Change("a", "\"3\"", new BigDecimal("10.50"))))
        .isEqualTo("PATCH o/a [if-match: \"3\"] {\"price\":10.50}");
    assertThat(sent("POST", "o", new Form("application/x-www-form-urlencoded", "a b", 5)))
        .endsWith("] amount=5&note=a%20b");
    assertThat(sent("PUT", "o", new Text("<a/>")))
        .isEqualTo("PUT o [content-type: text/plain; charset=utf-8] <a/>");
    assertThat(sent("POST", "o", new Numbers(List.of(1, 2)))).isEqualTo(" o [] [1,2]");
  }

  @Test
  void aValueCannotLeaveItsPlace() {
    Map.of(
            "in a path", (Runnable) () -> sent("GET", "orders/{id}", new Named("..")),
            "printable ASCII",
                () -> sent("PUT", "o/{id}", new Change("a", "1\r\nX: y", BigDecimal.ONE)),
            "cannot set the header", () -> sent("POST", "o", new Smuggled("k")),
            "have no place", () -> sent("GET", "orders", new Named("a")),
            "no such component", () -> sent("GET", "orders/{di}", new Named("a")),
            "bytes in all", () -> sent("GET", "o/{id}", new Named("a".repeat(9_000))))
        .forEach(
            (why, call) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(call::run)
                    .withMessageContaining(why));
  }

  @Test
  void answersMayBeArraysTextOrEmpty() {
    assertThat(read(200, "[1, 2]", Numbers.class)).isEqualTo(new Numbers(List.of(1, 2)));
    assertThat(read(200, "OK", Text.class)).isEqualTo(new Text("OK"));
    assertThat(read(200, "OK", Nothing.class)).isEqualTo(new Nothing());
    assertThat(read(204, "", Nothing.class)).isEqualTo(new Nothing());
    assertThat(read(201, "", Created.class))
        .isEqualTo(new Created(201, Optional.of("/o/7"), Optional.empty()));
    assertThatThrownBy(() -> read(204, "", Named.class)).hasMessage("value.id is missing or null");
  }

  @Test
  void textThatIsNotUtf8IsUnreadable() {
    var latin = Answer.newBuilder().setBody(ByteString.copyFrom("Müller", ISO_8859_1)).build();

    assertThatThrownBy(() -> HttpAnswers.decode(latin, Text.class)).hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF{'id': 'a'}",
        "{'id': 'a', 'memo': 'cut \\ud83d'}",
        "{'id': 'a', 'more': {'lines': ['\\ud83d']}}",
        "{'id': 'a', 'tag': 1, 'tag': 2}",
        "{'id': 'a', 'rate': 1e99999999999}",
        "{'id': 'a', 'rate': 1e9999}"
      })
  void aFlawThatTheRecordDoesNotReadIsHarmless(String body) {
    assertThat(read(200, body.replace('\'', '"'), Named.class)).isEqualTo(new Named("a"));
    assertThat(((Created) read(201, body.replace('\'', '"'), Created.class)).id()).contains("a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id': 'cut \\ud83d'}",
        "{'id': 'a', 'id': 'b'}",
        "{'id': 'a', 'id': 'b', 'id': 'c'}"
      })
  void oneThatItReadsIsNot(String body) {
    assertThatThrownBy(() -> read(200, body.replace('\'', '"'), Named.class))
        .hasMessageContaining("value.id cannot be read");
  }

  @Test
  void soItIsWithBytesThatAreNotUtf8() {
    Function<String, Object> latin =
        body ->
            HttpAnswers.decode(
                Answer.newBuilder().setBody(ByteString.copyFrom(body, ISO_8859_1)).build(),
                Named.class);

    assertThat(latin.apply("{\"memo\": \"\u00f0\u009f\", \"id\": \"a\"}"))
        .isEqualTo(new Named("a"));
    assertThatThrownBy(() -> latin.apply("{\"id\": \"Müller\"}"))
        .hasMessageContaining("not Unicode");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-03-01T12:00:00+0000",
        "2027-03-01T13:30:00.000+0130",
        "2027-03-01 07:00:00-05"
      })
  void anAnswerMaySpellIdsAndTimesAsOtherLanguagesDo(String time) {
    record Paid(UUID id, Instant at, OffsetDateTime local) {}
    var id = "123E4567-E89B-12D3-A456-426614174000";
    var body = "{\"id\": \"%s\", \"at\": \"%2$s\", \"local\": \"%2$s\"}".formatted(id, time);

    var paid = (Paid) read(200, body, Paid.class);

    assertThat(paid.id()).isEqualTo(UUID.fromString(id));
    assertThat(paid.at()).isEqualTo("2027-03-01T12:00:00Z").isEqualTo(paid.local().toInstant());
  }

  private static String sent(String method, String name, Record record) {
    var operation = Operation.of("shop", name, Nothing.class).method(method);
    var request = HttpRequests.encode(operation, record);
    assertThat(HttpRequests.decode(name, request, record.getClass())).isEqualTo(record);
    var http = request.http();
    var headers = http.getHeadersList().stream().map(it -> it.getName() + ": " + it.getValue());
    return "%s %s %s %s"
        .formatted(
            http.getMethod(), http.getTarget(), headers.toList(), request.body().toStringUtf8());
  }

  @ParameterizedTest
  @ValueSource(strings = {"MONDAY", "\"MONDAY\""})
  void aBodyThatIsAnEnumMayComeAsTextOrAsJson(String body) {
    assertThat(read(200, body, Day.class)).isEqualTo(new Day(DayOfWeek.MONDAY));
  }

  private static Object read(int status, String body, Class<?> type) {
    var answer =
        Answer.newBuilder()
            .setStatus(status == 200 ? 0 : status)
            .setBody(ByteString.copyFromUtf8(body));
    answer.addHeadersBuilder().setName("location").setValue("/o/7");
    return HttpAnswers.decode(answer.build(), type);
  }
}
