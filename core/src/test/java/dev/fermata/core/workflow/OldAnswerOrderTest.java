package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldAnswerOrderTest {
  /** Versions before format 7 could store two answers in another order than the worker had them. */
  @ParameterizedTest
  @ValueSource(strings = {"in memory", "by a load", "after a failover"})
  void aRaceWhoseAnswersWereStoredInTheWrongOrderKeepsItsWinner(String rewind)
      throws Program.Refused {
    var program = Program.load(Program.pack(List.of(Race.class)));
    var start =
        Start.newBuilder()
            .setWorkflow("old")
            .setType("race")
            .setEncoding(Encoder.VERSION)
            .setInput(ByteString.copyFromUtf8("{\"text\":\"\"}"))
            .setSecret(ByteString.copyFromUtf8("sixteen bytes..."));
    var history = History.newBuilder().setStart(start);
    var before = Execution.resume(program, history.build());
    var answers = callsOf(before, history).stream().map(OldAnswerOrderTest::echo).toList();
    answers.forEach(before::answer);
    var verdict = callsOf(before, history).getFirst();

    history.addAllAnswers(answers.reversed()).addOpenCalls(verdict.getCall()).setTakesNotes(true);
    history.setTakesFullNotes(true);
    var stored = history.build();
    var resumed = Execution.resume(program, stored);
    assertThat(callsOf(resumed, history)).as("calls that the replay added").isEmpty();

    var rewound =
        switch (rewind) {
          case "in memory" -> Objects.requireNonNull(resumed.rewind(0));
          case "by a load" -> Execution.resume(program, stored.toBuilder().setRewindTo(0).build());
          default -> Execution.resume(program, history.clearSegments().setUntil(0).build());
        };
    assertThat(callsOf(rewound, history)).as("calls that the rewind added").isEmpty();
  }

  /** Runs until every branch waits, adds the events to the history, and returns the new calls. */
  private static List<Intent> callsOf(Execution execution, History.Builder history) {
    var _ = execution.run(0);
    var progress = execution.drain();
    var segment = progress.getSegment();
    if (segment.getCount() > 0) {
      history.addSegments(segment).setUntil(segment.getFrom() + segment.getCount());
    }
    progress.getIntentsList().stream()
        .filter(it -> it.getKind() == Intent.Kind.MEMO)
        .forEach(memo -> history.addAnswers(echo(memo)));
    return progress.getIntentsList().stream()
        .filter(it -> it.getKind() == Intent.Kind.ONCE)
        .toList();
  }

  private static Answer echo(Intent call) {
    return Answer.newBuilder().setCall(call.getCall()).setBody(call.getRequest()).build();
  }
}
