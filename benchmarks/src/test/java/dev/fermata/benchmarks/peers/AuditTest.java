package dev.fermata.benchmarks.peers;

import static dev.fermata.verification.driver.Market.PLENTY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Handling;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AuditTest {
  private static final Map<String, Long> RIGHT = Map.of("nails", PLENTY - 3, "ann", PLENTY - 90);

  @Test
  void rightBooksPass() {
    assertThat(audit(90, "q1", "q2").violations(RIGHT)).isEmpty();
  }

  @Test
  void stockThatWasTakenTwiceShows() {
    assertThat(audit(90, "q1", "q2").violations(Map.of("nails", PLENTY - 6, "ann", PLENTY - 90)))
        .singleElement()
        .asString()
        .startsWith("nails");
  }

  @Test
  void anOrderMustRestOnEveryQuote() {
    assertThat(audit(90, "q2").violations(RIGHT)).hasSize(1);
    assertThat(audit(90, "q2", "invented").violations(RIGHT)).hasSize(1);
  }

  @Test
  void theLowestQuoteMustWin() {
    assertThat(audit(110, "q1", "q2").violations(Map.of("nails", PLENTY - 3, "ann", PLENTY - 110)))
        .hasSize(1);
  }

  private static Audit audit(long amount, String... quotes) {
    var lines = List.of(new Purchase.Line("nails", 3, 33));
    var input = Json.write(Purchase.of("ann", lines, Purchase.suppliers(2, 0)));
    var order = Map.of("amount", amount, "quotes", quotes, "credit", "c", "approval", "a");
    var history = new History();
    history.add(new Submission("po", Purchase.TYPE, input, 0));
    history.add(call("quote", "s1", "q1", 110));
    history.add(call("quote", "s2", "q2", 90));
    history.add(call("check", "", "c", 1));
    history.add(call("approve", "", "a", 1));
    history.add(new Outcome("po", null, Json.write(order), null, 3));
    var audit = new Audit();
    audit.add(history);
    return audit;
  }

  private static Call call(String operation, String subject, String ref, long value) {
    return new Call("po", operation, subject, ref, ref, 0, 1, 2, Handling.ANSWERED, ref, value);
  }
}
