package dev.fermata.core.worker;

import static dev.fermata.core.worker.ComparisonCost.MAX_COMPARISONS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Range;
import dev.fermata.core.space.leader.Messages;
import dev.fermata.core.tuple.ClientQueries;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ComparisonCostTest {
  private final List<Delta> jobs = many(50_000, n -> Messages.delta("jobs", "{'n':" + n + "}", 1));

  @Test
  void aLargeImportThatFirstLooksForEachOfItsIdsIsCheap() {
    var absent =
        many(5_000, n -> Messages.atLeast(0, Messages.pattern("jobs", "~{'n':" + n + "}")));

    assertThat(ComparisonCost.of(absent, jobs)).isLessThan(MAX_COMPARISONS / 10);
  }

  @Test
  void soIsOneThatLooksForEachOfItsTimes() {
    IntFunction<String> reading = n -> "{'at':'" + Instant.ofEpochSecond(n) + "'}";
    IntFunction<Pattern> match = n -> Messages.pattern("readings", "~" + reading.apply(n));
    var absent =
        many(5_000, n -> Messages.atLeast(0, ClientQueries.comparingTimes(match.apply(n))));
    var puts = many(5_000, n -> Messages.delta("readings", reading.apply(n), 1));

    assertThat(ComparisonCost.of(absent, puts)).isLessThan(MAX_COMPARISONS / 10);
  }

  @Test
  void eachRangeIsTestedAgainstEachChangeOfItsOwnChannel() {
    assertThat(ComparisonCost.of(many(100, n -> atLeast("jobs", n)), jobs))
        .isGreaterThan(MAX_COMPARISONS);
    assertThat(ComparisonCost.of(many(100, n -> atLeast("other", n)), jobs)).isLessThan(100_000);
  }

  @Test
  void keysOrTuplesWithEqualHashesAreComparedWithEachOther() {
    var keys = many(4_096, n -> Messages.delta("jobs/" + colliding(n), "{}", 1));
    var tuples = many(4_096, n -> Messages.delta("jobs", "{'a':'" + colliding(n) + "'}", 1));

    assertThat(ComparisonCost.of(List.of(), keys)).isGreaterThan(MAX_COMPARISONS);
    assertThat(ComparisonCost.of(List.of(), tuples)).isGreaterThan(MAX_COMPARISONS);
  }

  /** "Aa" and "BB" have the same hash, and so have all texts of as many of them. */
  private static String colliding(int n) {
    return Integer.toBinaryString(4_096 + n).replace("0", "Aa").replace("1", "BB");
  }

  private static Claim atLeast(String channel, int low) {
    var range = Range.newBuilder().setLow(Messages.json("" + low));
    return Messages.atLeast(
        0,
        Messages.pattern(channel, "*").toBuilder()
            .addConditions(Condition.newBuilder().addPath("n").setRange(range))
            .build());
  }

  private static <T> List<T> many(int count, IntFunction<T> each) {
    return IntStream.range(0, count).mapToObj(each).toList();
  }
}
