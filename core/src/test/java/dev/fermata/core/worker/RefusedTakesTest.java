package dev.fermata.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusedTakesTest {
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, true"})
  void aSecondRefusalIsFinalOnlyIfTheRunHadNotFoundItsCopiesFree(int reserved, boolean isFinal) {
    var locks = Limits.channel("locks", "");
    var lock = ByteString.copyFromUtf8("{}");
    var takes = List.of(Delta.newBuilder().setChannel(locks).setTuple(lock).setChange(-2).build());
    var refused = new RefusedTakes();
    assertThat(refused.isFinal(takes)).isFalse();

    var row = Row.newBuilder().setTuple(lock).setCount(3).setReserved(reserved);
    refused.saw(
        Find.newBuilder().setPattern(Patterns.any(locks)).build(),
        Found.newBuilder().addRows(row).build());

    assertThat(refused.isFinal(takes)).isEqualTo(isFinal);
  }
}
