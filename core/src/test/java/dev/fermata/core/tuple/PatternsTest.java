package dev.fermata.core.tuple;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Range;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatternsTest {
  private static final ChannelId JOBS = Limits.channel("jobs", "");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}            | {"a":1}             | true
          {"a":1.0}     | {"a":1,"b":2}       | true
          {"a":1,"b":3} | {"a":1,"b":2}       | false
          {"a":"1"}     | {"a":1}             | false
          {"a":null}    | {}                  | false
          {"a":{"x":1}} | {"a":{"x":1,"y":2}} | false
          """)
  void aMatchListsFieldsThatMustBeEqual(String match, String tuple, boolean matches) {
    var pattern = Patterns.ofMatch(JOBS, Json.parse(bytes(match)));
    assertThat(Patterns.matches(pattern, bytes(tuple))).isEqualTo(matches);
  }

  @ParameterizedTest
  @CsvSource({"2,true", "9.5,true", "10,false", "1,false", "\"5\",false", "null,false"})
  void aRangeComparesLikeWithLike(String value, boolean matches) {
    var range = Range.newBuilder().setLow(bytes("2")).setHigh(bytes("10")).setHighExcluded(true);
    var condition = Condition.newBuilder().addPath("a").addPath("b").setRange(range);
    var pattern = Patterns.any(JOBS).toBuilder().addConditions(condition).build();
    assertThat(Patterns.matches(pattern, bytes("{\"a\":{\"b\":" + value + "}}")))
        .isEqualTo(matches);
  }

  private static ByteString bytes(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
