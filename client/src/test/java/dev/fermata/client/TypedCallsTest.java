package dev.fermata.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.type.TypeReference;
import dev.fermata.client.json.JsonValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(50)
class TypedCallsTest {
  record Invoice(BigDecimal total, Instant due) {}

  record Sku(@JsonValue String code) {}

  public static final class Bean {
    public Instant getDue() {
      return Instant.EPOCH;
    }
  }

  private static final Invoice INVOICE = new Invoice(new BigDecimal("10.50"), Instant.EPOCH);
  private static final String JSON = "{\"total\": 10.50, \"due\": \"1970-01-01T00:00:00Z\"}";

  private final FakeNode node = new FakeNode("n1");
  private final Client client = Client.of(List.of(node.url));

  TypedCallsTest() throws IOException {}

  @AfterEach
  void stop() {
    client.close();
    node.close();
  }

  @Test
  void aRunCompletesWithItsResultOnceTheWorkflowCommits() throws Exception {
    var invoice = client.async().run("a", "bill", INVOICE, Invoice.class);
    while (node.asked.get() < 3) {
      Thread.sleep(5);
    }
    assertThat(invoice).isNotDone();
    commit(JSON);
    assertThat(invoice.get()).isEqualTo(INVOICE);
  }

  @Test
  void anIdThatEndsInHalfAnEmojiIsRefused() {
    commit(JSON);
    assertThatThrownBy(() -> client.transact("gift-" + (char) 0xD83C, new Transaction()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("surrogate");
  }

  @Test
  void aResultMayBeGenericOrPrimitive() {
    commit("[" + JSON + "]");
    assertThat(client.status("a").result(new TypeReference<List<Invoice>>() {}))
        .containsExactly(INVOICE);
    commit("7");
    assertThat(client.result("a", long.class)).isEqualTo(7);
  }

  @Test
  void aVoidResultOnlyRequiresTheCommit() {
    commit("null");
    assertThat(client.run("a", "bill", INVOICE, Void.class)).isNull();
    commit(JSON);
    assertThat(client.result("a", void.class)).isNull();
    node.status = "{\"id\": \"a\", \"state\": \"committed\"}";
    assertThat(client.async().run("a", "bill", INVOICE, Void.class).join()).isNull();
    node.status = "{\"id\": \"a\", \"state\": \"aborted\", \"reason\": \"sold-out\"}";
    assertThatThrownBy(() -> client.result("a", Void.class))
        .isInstanceOf(WorkflowAbortedException.class);
  }

  @Test
  void aResultThatIsMissingOrDoesNotFitSaysWhy() {
    assertThatThrownBy(() -> client.status("a").result(Invoice.class))
        .hasMessageContaining("still running");
    commit("{\"total\": 1, \"due\": \"soon\"}");
    assertThatThrownBy(() -> client.result("a", Invoice.class))
        .hasMessage("value.due is not a valid Instant: \"soon\"");
    node.status = "{\"id\": \"a\", \"state\": \"aborted\", \"reason\": \"sold-out\"}";
    assertThatThrownBy(() -> client.result("a", Invoice.class))
        .isInstanceOfSatisfying(
            WorkflowAbortedException.class, e -> assertThat(e.reason()).isEqualTo("sold-out"));
  }

  @Test
  void cancellingAFutureEndsItsRequests() throws Exception {
    var result = client.async().result("a", Invoice.class);
    while (node.asked.get() < 3) {
      Thread.sleep(5);
    }
    result.cancel(true);
    int asked = node.asked.get();
    Thread.sleep(500);
    assertThat(node.asked.get()).isLessThanOrEqualTo(asked + 2);
  }

  @Test
  void closingEndsOpenCallsAndRefusesNewOnes() {
    node.frozen = true;
    var open = client.async().await("a");
    client.close();
    assertThatThrownBy(open::join).hasCauseInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(() -> client.status("a")).hasMessage("This client is closed.");
  }

  @Test
  void whatIsNoTupleTypeIsLeftToJackson() {
    assertThat(JsonValues.toJson(List.of(new Sku("x"), new Bean(), new int[] {1})))
        .hasToString("[\"x\",{\"due\":\"1970-01-01T00:00:00Z\"},[1]]");
    assertThatThrownBy(() -> client.async().start("a", "bill", Map.of("total", Double.NaN)))
        .hasMessage("JSON has no NaN.");
  }

  private void commit(String result) {
    node.status = "{\"id\": \"a\", \"state\": \"committed\", \"result\": " + result + "}";
  }
}
