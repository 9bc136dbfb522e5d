package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Row;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reservation whose first forty requests are refused, though each read shows a free seat. */
class LostRacesTest {
  @ParameterizedTest
  @CsvSource({"100, GRANTED", "2, GRANTED", "1, CONTESTED"})
  void itGivesUpOnlyIfTheSameCopiesKeepBeingRefused(int seats, String outcome) {
    var stage = new ExecutionHarness(ExecutionHarness.load(Seating.class), "book", new FakeSpace());
    for (int race = 0; stage.execution.run(0) instanceof Pause.Reading; race++) {
      var seat = ByteString.copyFromUtf8("{\"number\":" + race % seats + "}");
      stage.execution.found(
          Found.newBuilder().addRows(Row.newBuilder().setTuple(seat).setCount(1)).build());
      if (!(stage.settle() instanceof Pause.Waiting)) {
        break;
      }
      var answer = Answer.newBuilder().setCall(stage.open.keySet().iterator().next());
      stage.deliver(
          (race < 40 ? answer.setKind(Answer.Kind.FAILED).setStatus(423) : answer).build());
    }

    assertThat(stage.result()).contains(outcome);
  }
}
