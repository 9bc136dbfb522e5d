package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.Program.TRANSACTION;
import static dev.fermata.core.workflow.Program.TRANSACTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Delta;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionTest {
  private final FakeSpace space = new FakeSpace().with("a", 1, 1).with("a", 2, 1);

  @Test
  void aVagueTakeLeavesAPickyOneItsTuple() {
    var body = Map.of("take", List.of(op("match", Map.of()), op("match", Map.of("n", 1))));
    var returned =
        (Pause.Returned) new ExecutionHarness(TRANSACTIONS, TRANSACTION, body, space).settle();

    assertThat(returned.deltas()).extracting(Delta::getChange).containsExactly(-1L, -1L);
  }

  @Test
  void itsOwnPutsDoNotServeItsTakes() {
    var three = Map.of("n", 3);
    var body = Map.of("put", List.of(op("tuple", three)), "take", List.of(op("match", three)));
    var stage = new ExecutionHarness(TRANSACTIONS, TRANSACTION, body, space);

    assertThat(stage.finish().getReason()).isEqualTo("no-match");
    space.with("a", 3, 1);
    assertThat(stage.rewindIfStale()).isTrue();
    assertThat(((Pause.Returned) stage.settle()).deltas()).isEmpty();
    assertThat(stage.execution.claims()).singleElement().matches(claim -> claim.getMin() == 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          []                                                  | Expected an object
          {"puts": []}                                        | "puts" is not one of
          {"put": {}}                                         | must be an array
          {"put": [{"channel": "a", "tuple": {}}]}            | put[0]: "channel" and "key"
          {"put": [{"channel": "", "key": "", "tuple": {}}]}  | needs a name
          {"put": [{@, "tuple": 1}]}                          | must be a JSON object
          {"put": [{@, "tuple": {}, "count": 0}]}             | from 1 to 2^53
          {"take": [{@, "match": {}, "count": -1}]}           | from 1 to 2^53
          {"take": [{@, "match": {}, "count": 1.5}]}          | whole number
          {"take": [{@, "match": {}, "count": 1e30}]}         | whole number
          {"take": [{@, "tuple": {}}]}                        | "tuple" is not one of
          {"put": [{@, "tuple": {}, "count": 9e15}, {@, "tuple": {}, "count": 9e15}]} | put[1]
          """)
  void refusesNonsense(String body, String complaint) {
    var json = ByteString.copyFromUtf8(body.replace("@", "\"channel\": \"a\", \"key\": \"k\""));
    assertThat(TRANSACTIONS.problemWith(TRANSACTION, json).orElseThrow()).contains(complaint);
  }

  private static Map<String, Object> op(String field, Object value) {
    return Map.of("channel", "a", "key", "k", field, value);
  }
}
