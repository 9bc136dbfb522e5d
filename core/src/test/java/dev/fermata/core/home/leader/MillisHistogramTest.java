package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Pulse;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MillisHistogramTest {
  @Test
  void aTimeIsRoundedUpByAtMostASixteenth() {
    var large = LongStream.range(12, 60).flatMap(bit -> LongStream.of((1L << bit) - 1, 1L << bit));
    for (long millis : LongStream.concat(LongStream.range(0, 2_000), large).toArray()) {
      var histogram = new MillisHistogram();
      histogram.add(millis);

      var counts = histogram.addedTo(histogram.addedTo(Pulse.Times.getDefaultInstance()));

      assertThat(counts.getCountsMap().values()).containsExactly(2L);
      assertThat(counts.getCountsMap().keySet().iterator().next())
          .isBetween(millis, millis + millis / 16);
    }
  }
}
