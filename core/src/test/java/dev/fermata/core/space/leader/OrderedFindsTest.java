package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Sort;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A find is answered in one task, so it must never have to sort much. */
class OrderedFindsTest {
  private final SpaceHarness rig = new SpaceHarness(1, 1);

  @ParameterizedTest(name = "{0} constants, and {1} tuples of {2} bytes")
  @CsvSource({"1200, 500, 10", "40, 32, 100000"})
  void aFindFetchesOnlyItsRows(int constants, int tuples, int bytes) {
    fill(tuples, bytes);
    var pattern = byDepot(constants);
    var _ = first(pattern);
    rig.save();
    long before = rig.store(0).work();

    assertThat(first(pattern).getFound().getRowsList())
        .map(OrderedFindsTest::numberOf)
        .containsExactly(tuples - 1);
    assertThat(rig.store(0).work() - before).isLessThan(16);
  }

  @Test
  void aFewSmallTuplesNeedNoIndex() {
    fill(32, 1_000);

    assertThat(rig.hasSortedIndex(0, Query.newBuilder().setPattern(byDepot(40)).build())).isTrue();
  }

  @Test
  void anOrderThatIsTooLargeForAnIndexIsRefused() {
    fill(500, 10);

    assertThat(first(byDepot(20_000)).getChecked().getTooCostly()).isTrue();
  }

  private void fill(int tuples, int bytes) {
    var tuple = "{'at':{'depot':'%s','papers':'" + "p".repeat(bytes) + "'},'n':%d}";
    for (int n = 0; n < tuples; n++) {
      var text = tuple.formatted(depot(tuples - 1 - n), n);
      rig.commitNow(List.of(Messages.delta("parcels", text, 1)));
    }
  }

  private SpaceResponse first(Pattern pattern) {
    var find =
        SpaceRequest.newBuilder().setFind(Find.newBuilder().setPattern(pattern).setCopies(1));
    return rig.await(then -> rig.ask(0, find, then));
  }

  private static Pattern byDepot(int constants) {
    var sort = Sort.newBuilder();
    IntStream.range(0, constants).forEach(n -> sort.addRanks(depot(n)));
    var order = Condition.newBuilder().addPath("at").addPath("depot").setSort(sort);
    return Messages.pattern("parcels", "*").toBuilder().addConditions(order).build();
  }

  private static String depot(int number) {
    return "DEPOT_NORTH_" + number;
  }

  private static int numberOf(Row row) {
    return Json.parse(row.getTuple()).at(List.of("n")) instanceof Json.Decimal(BigDecimal n)
        ? n.intValue()
        : -1;
  }
}
