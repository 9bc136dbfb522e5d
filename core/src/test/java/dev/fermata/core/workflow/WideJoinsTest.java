package dev.fermata.core.workflow;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join of many parts asks for their pages together. */
class WideJoinsTest {
  private static final String OF_MANY_KEYS = "{\"channel\":\"c\",\"key\":\"k%s\"}";
  private static final String OF_ONE_KEY = "{\"channel\":\"c\",\"key\":\"k\",\"match\":{\"n\":%s}}";

  private final List<Find> asked = new ArrayList<>();
  private int roundTrips;

  @ParameterizedTest
  @ValueSource(strings = {OF_MANY_KEYS, OF_ONE_KEY})
  void eachPageIsFetchedOnceInFewRoundTrips(String take) {
    var end = (Pause.Returned) run(IntStream.range(0, 256), take, 256);

    assertThat(end.deltas()).hasSize(256).allMatch(delta -> delta.getChange() == -1);
    assertThat(asked).hasSize(256).doesNotHaveDuplicates();
    assertThat(roundTrips).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {OF_MANY_KEYS, OF_ONE_KEY})
  void oneThatFailsEarlyReadsLittleAndClaimsOnlyTheFirstShortage(String take) {
    var end = (Pause.Aborted) run(IntStream.range(0, 256), take, 9);

    assertThat(end.ending().getReason()).isEqualTo(Transaction.NO_MATCH);
    assertThat(asked).hasSizeBetween(10, 20);
  }

  @Test
  void equalPartsThatAskTogetherDoNotSeeTheirTupleTwice() {
    var end = run(IntStream.of(0, 1, 2, 3, 3), OF_ONE_KEY, 256);

    assertThat(end).isInstanceOf(Pause.Aborted.class);
    assertThat(asked).doesNotHaveDuplicates();
  }

  /**
   * The first pages that are asked for have one copy of a tuple that matches, and the rest none.
   */
  private Pause run(IntStream numbers, String take, int present) {
    var input = numbers.mapToObj(take::formatted).collect(joining(",", "{\"take\":[", "]}"));
    var start =
        Start.newBuilder()
            .setWorkflow("t")
            .setType(Program.TRANSACTION)
            .setEncoding(Encoder.VERSION)
            .setSecret(ByteString.copyFrom(new byte[16]))
            .setInput(ByteString.copyFromUtf8(input));
    var execution =
        Execution.resume(Program.TRANSACTIONS, History.newBuilder().setStart(start).build());
    var pause = execution.run(0);
    for (; pause instanceof Pause.Reading(var finds); pause = execution.run(0)) {
      roundTrips++;
      for (var find : finds) {
        asked.add(find);
        execution.found(asked.size() <= present ? oneCopy(find) : Found.getDefaultInstance());
      }
    }
    if (pause instanceof Pause.Aborted) {
      assertThat(execution.claims()).hasSize(1);
    }
    return pause;
  }

  private static Found oneCopy(Find find) {
    var conditions = find.getPattern().getConditionsList();
    var number = conditions.isEmpty() ? "0" : conditions.getFirst().getEqual().toStringUtf8();
    var row = Row.newBuilder().setTuple(ByteString.copyFromUtf8("{\"n\":" + number + "}"));
    return Found.newBuilder().addRows(row.setCount(1)).build();
  }
}
