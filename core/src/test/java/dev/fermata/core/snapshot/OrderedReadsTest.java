package dev.fermata.core.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.port.Key;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.space.channel.SortedTuples;
import dev.fermata.core.space.leader.Messages;
import dev.fermata.core.space.leader.SpaceHarness;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class OrderedReadsTest {
  private static final List<String> ASCENDING =
      List.of(
          "-1e30",
          "-10.5",
          "-10",
          "-0.02",
          "0",
          "1e-30",
          "0.1",
          "0.11",
          "9",
          "10",
          "9007199254740992",
          "9007199254740993",
          "''",
          "'-1000000000-01-01T00:00:00Z'",
          "'-0001-12-31'",
          "'0000-01-01T00:00:00Z'",
          "'2027-01-05'",
          "'2027-01-05T12:30:00+01:00'",
          "'2027-01-05T12:00:00Z'",
          "'2027-01-05T12:00:00.500Z'",
          "'2027-01-05T07:01-05:00[America/New_York]'",
          "'2027-01-06'",
          "'9999-12-31T23:59:59.999999999Z'",
          "'9999-12-31T23:00:00-02:00'",
          "'+10000-01-02T00:00'",
          "'+999999999-12-31'",
          "'+999999999-12-31T23:59:59.999999999-18:00'",
          "'+1000000000-12-31T23:59:59.999999999Z'",
          "'a'",
          "'a\\u0000'",
          "'" + "a".repeat(300) + "b'",
          "'" + "a".repeat(300) + "c'",
          "'\\uffff'",
          "'\\ud83d\\ude00'",
          "false",
          "true");

  private record Commit(Position position, List<Delta> deltas) {}

  @ParameterizedTest(name = "with {0} others")
  @CsvSource({"0", "100"})
  void valuesHaveOneOrderAndThoseWithoutComeLast(int others) {
    var rig = new SpaceHarness(1, 1);
    var puts = new ArrayList<Delta>();
    ASCENDING.forEach(it -> puts.add(Messages.delta("t/k", "{'v':" + it + "}", 1)));
    puts.add(Messages.delta("t/k", "{'v':null}", 1));
    IntStream.range(0, others).forEach(n -> puts.add(Messages.delta("t/k", "{'n':" + n + "}", 1)));
    rig.commitNow(puts);
    var expected = ASCENDING.stream().map(it -> Messages.json("{'v':" + it + "}")).toList();

    for (int round = 0; round < 2; round++) {
      assertThat(readAll(rig, query("t/k", null, null, "v"), 4).stream().map(Row::getTuple))
          .hasSize(puts.size())
          .startsWith(expected.toArray(ByteString[]::new));
      assertThat(readAll(rig, query("t/k", null, null, "-v"), 4).stream().map(Row::getTuple))
          .startsWith(expected.reversed().toArray(ByteString[]::new));
      var day = "{'v':{'atLeast':'2027-01-05T12:00:00Z','below':'2027-01-06'}}";
      assertThat(readAll(rig, query("t/k", null, day, "-v"), 2).stream().map(Row::getTuple))
          .containsExactlyElementsOf(expected.subList(18, 21).reversed());
      assertThat(readAll(rig, query("t/k", null, "{'v':{'above':9007199254740992}}", null), 2))
          .map(Row::getTuple)
          .containsExactly(expected.get(11));
      rig.loop.runFor(1_000);
    }
  }

  /** The model is {@link Instant}'s own order, and each time is written in a random way. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void ordersAndRangesAgreeWithTheTimesInAnySpelling(long seed) {
    var random = new Random(seed);
    var rig = new SpaceHarness(seed, 2, Messages.slicesOf(16));
    var times = IntStream.range(0, 80).mapToObj(_ -> randomTime(random)).toList();
    var tuple = "{'n':%d,'t':'%s'}";
    rig.commitNow(
        IntStream.range(0, times.size())
            .mapToObj(
                n -> Messages.delta("t/k", tuple.formatted(n, spell(times.get(n), random)), 1))
            .toList());
    Map<String, IntPredicate> tests = new TreeMap<>();
    tests.putAll(Map.of("atLeast", c -> c >= 0, "above", c -> c > 0));
    tests.putAll(Map.of("atMost", c -> c <= 0, "below", c -> c < 0));

    for (int i = 0; i < 10; i++) {
      var bound = randomTime(random);
      tests.forEach(
          (test, holds) -> {
            var where = "{'t':{'%s':'%s'}}".formatted(test, spell(bound, random));
            boolean descends = random.nextBoolean();
            var query =
                query(random.nextBoolean() ? "t" : "t/k", null, where, descends ? "-t" : "t");
            var wanted = times.stream().filter(it -> holds.test(it.compareTo(bound))).sorted();
            assertThat(readAll(rig, query, 7))
                .as(where)
                .map(row -> times.get(numberAt(row, List.of("n")).intValue()))
                .isEqualTo(descends ? wanted.toList().reversed() : wanted.toList());
          });
    }
  }

  @Test
  void aDateKeepsItsPlaceAmongTextsThatAreNoTimes() {
    var rig = new SpaceHarness(1, 1);
    rig.commitNow(List.of(Messages.delta("t/k", "{'v':'2027-01-05-001'}", 1)));

    assertThat(readAll(rig, query("t/k", null, "{'v':{'atLeast':'2027-01-05'}}", null), 9))
        .hasSize(1);
    assertThat(readAll(rig, query("t/k", null, "{'v':{'atMost':'2027-01-05'}}", null), 9))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-05T10:00:00.000Z, 2",
    "2027-01-05T12:00:00+02:00, 2",
    "2027-01-05T10:00+00:00, 3",
    "2027-01-05T11:00+01:00[Europe/Paris], 1",
    "2027-01-05T10:00:00.000, 2",
    "2027-01-05T10:00:00.001Z, 0",
    "2027-01-05T25:00:00Z, 1"
  })
  void aMatchOnATimeComparesAsItsJavaTypeDoes(String time, int rows) {
    var rig = filled(n -> "k" + n % 3);
    rig.commitNow(
        Stream.of(
                "10:00:00Z",
                "10:00Z",
                "11:00:00+01:00[Europe/Paris]",
                "10:00:00+00:00",
                "10:00",
                "10:00:00",
                "25:00:00Z")
            .map(it -> Messages.delta("t/k0", "{'at':'2027-01-05T" + it + "'}", 1))
            .toList());

    for (var channel : List.of("t", "t/k0", "t", "t/k0")) {
      assertThat(readAll(rig, query(channel, "{'at':'" + time + "'}", null, null), 3))
          .hasSize(rows);
      assertThat(readAll(rig, query(channel, null, "{'at':{'equal':'" + time + "'}}", null), 3))
          .hasSize(rows);
      rig.loop.runFor(5_000);
    }
  }

  @Test
  void anUpgradeEndsOpenReadsInTheOldOrderAndRebuildsTheIndex() {
    var rig = new SpaceHarness(1, 1);
    var upgraded = rig.router.view();
    rig.router.see(upgraded.toBuilder().setVersion(2).setFormat(11).setRequiredFormat(11).build());
    var endless = Messages.delta("t/k", "{'v':'" + Instant.MAX + "'}", 1);
    var puts = new ArrayList<>(List.of(endless));
    for (int day = 0; day < 40; day++) {
      puts.add(Messages.delta("t/k", "{'v':'" + Instant.ofEpochSecond(day * 86_400L) + "'}", 1));
    }
    rig.commitNow(puts);
    var query = query("t/k", null, null, "v");
    var first = read(rig, query, 30, null);
    rig.loop.runFor(1_000);
    assertThat(first.results().getFirst().getFirst().getTuple()).isEqualTo(endless.getTuple());
    assertThat(rig.hasSortedIndex(0, ClientQueries.inEarlierOrder(query))).isTrue();

    rig.router.see(upgraded.toBuilder().setVersion(3).build());

    assertThat(read(rig, query, 30, first.next()).results().getFirst()).hasSize(11);
    for (int round = 0; round < 2; round++) {
      assertThat(readAll(rig, query, 7))
          .hasSize(41)
          .last()
          .returns(endless.getTuple(), Row::getTuple);
      rig.loop.runFor(1_000);
    }
    assertThat(rig.hasSortedIndex(0, query)).isTrue();
    assertThat(rig.hasSortedIndex(0, ClientQueries.inEarlierOrder(query))).isFalse();
  }

  private static Instant randomTime(Random random) {
    var years = List.of(-999_999, -1, 0, 2027, 2027, 2027, 9_999, 10_000, 999_999_998);
    var nanos = List.of(0L, 0L, 0L, 1L, -1L, 500_000_000L, 3_600_000_000_000L, 60_000_000_000L);
    return LocalDate.of(years.get(random.nextInt(years.size())), 1, 1 + random.nextInt(2))
        .atStartOfDay()
        .plusNanos(nanos.get(random.nextInt(nanos.size())))
        .toInstant(ZoneOffset.UTC);
  }

  private static String spell(Instant time, Random random) {
    var local = time.atOffset(ZoneOffset.UTC).toLocalDateTime();
    return switch (random.nextInt(5)) {
      case 0 -> time.toString();
      case 1 -> time.atOffset(ZoneOffset.ofHours(random.nextInt(37) - 18)).toString();
      case 2 -> time.atZone(ZoneId.of("Asia/Kolkata")).toString();
      default ->
          local.toLocalTime().equals(LocalTime.MIDNIGHT) && random.nextBoolean()
              ? local.toLocalDate().toString()
              : local.toString();
    };
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 12);
  }

  /** There are more kinds of query than places, and the pauses let them replace one another. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void pagesAreOneSnapshotInOrderWhileTuplesLeadersAndIndexesChange(long seed) {
    var random = new Random(seed);
    var rig = new SpaceHarness(seed, 3, Messages.slicesOf(4 + random.nextInt(40)));
    var commits = new ArrayList<Commit>();
    var present = new ArrayList<Delta>();
    Runnable change =
        () -> {
          var delta =
              present.size() > 150 + random.nextInt(100)
                  ? present.remove(random.nextInt(present.size())).toBuilder().setChange(-1).build()
                  : Messages.delta("t/" + randomKey(random), randomTuple(random), 1);
          rig.commit(
              Contender.getDefaultInstance(),
              Part.newBuilder().addDeltas(delta).build(),
              ended -> {
                if (ended.position() != null) {
                  commits.add(new Commit(ended.position(), List.of(delta)));
                }
                if ((ended.position() != null) == (delta.getChange() > 0)) {
                  present.add(delta.toBuilder().setChange(1).build());
                }
              });
        };
    var checks = new ArrayList<Runnable>();
    for (int phase = 0; phase < 4; phase++) {
      var traffic = rig.loop.every(2, change);
      var faults = rig.loop.every(900, () -> rig.failOver(random.nextInt(3)));
      rig.loop.runFor(500);
      for (int i = 0; i < 16; i++) {
        var query = randomQuery(random);
        var pages = pages(rig, query, 1 + random.nextInt(60));
        checks.add(() -> check(query, pages, commits));
      }
      traffic.cancel();
      faults.cancel();
      rig.loop.runFor(61_000);
    }
    checks.forEach(Runnable::run);

    rig.commitNow(present.stream().map(it -> it.toBuilder().setChange(-1).build()).toList());
    rig.loop.runFor(1_000);
    rig.save();
    for (int shard = 0; shard < 3; shard++) {
      var left = new ArrayList<byte[]>();
      rig.store(shard).scan(Key.of(0x10).bytes(), Key.of(0x13).end(), (key, _) -> left.add(key));
      rig.store(shard).scan(Key.of(0x19).bytes(), Key.of(0x19).end(), (key, _) -> left.add(key));
      assertThat(left).as("entries of tuples that have left").isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "t/big |                |                        | -n | 50",
        "t/big | {'month':3}    |                        | -n | 50",
        "t/big |                | {'n':{'below':6000}}   | -n | 50",
        "t/big |                | {'month':{'above':10}} |    | 50",
        "t     |                |                        | n  | 50",
        "t     | {'month':3}    | {'n':{'atLeast':9000}} | n  | 50",
        "t     | {'ref':'r777'} |                        |    | 1"
      })
  void aPageCostsWhatItHasOnceItsIndexIsBuilt(
      String channel, String match, String where, String order, int rows) {
    var rig = filled(n -> n % 2 == 0 ? "k" + n % 500 : "big");
    var query = query(channel, match, where, order);
    var scanned = read(rig, query, 50, null);
    rig.loop.runFor(5_000);
    long before = work(rig);

    var page = read(rig, query, 50, null);

    assertThat(page.results()).isEqualTo(scanned.results());
    assertThat(page.results().getFirst()).hasSize(rows);
    assertThat(work(rig) - before).isLessThan(400);
  }

  @Test
  void aMergeGetsThroughMoreShardsThanTheirLanesQueueHolds() {
    var rig = new SpaceHarness(1, 32, new Budgets(1, 4, 16, 1 << 10, 512, 1 << 20, 1 << 20));
    rig.commitNow(
        IntStream.range(0, 60)
            .mapToObj(n -> Messages.delta("t/" + n, "{'n':" + n + "}", 1))
            .toList());

    assertThat(read(rig, query("t", null, null, "-n"), 3, null).results().getFirst())
        .map(Row::getKey)
        .containsExactly("59", "58", "57");
  }

  @Test
  void aShardsIndexesAcrossKeysGoToTheNamesInUseAndAreSharedAmongNamespaces() {
    var rig = new SpaceHarness(1, 1, Messages.slicesOf(2));
    IntFunction<Query> ofName = n -> query("t" + n, null, null, "n");
    for (int n = 0; n <= SortedTuples.MAX_NAMES; n++) {
      putFive(rig, "t" + n);
    }
    var guest = Namespace.named("guest").stored("t");
    putFive(rig, guest);
    for (int n = 0; n <= SortedTuples.MAX_NAMES; n++) {
      var _ = read(rig, ofName.apply(n), 1, null);
    }
    rig.loop.runFor(15_000);
    var late = ofName.apply(SortedTuples.MAX_NAMES);
    assertThat(rig.hasSortedIndex(0, ofName.apply(0))).isTrue();
    assertThat(getsIndex(rig, late)).as("while all others are in use").isFalse();

    var ofGuest = late.toBuilder();
    ofGuest.getPatternBuilder().getChannelBuilder().setName(guest);
    assertThat(getsIndex(rig, ofGuest.build())).as("in another namespace").isTrue();
    assertThat(rig.hasSortedIndex(0, ofName.apply(0))).isFalse();
    rig.loop.runFor(61_000);
    rig.failOver(0);
    assertThat(getsIndex(rig, late)).as("once the others are idle").isTrue();

    rig.save();
    var entries = new ArrayList<byte[]>();
    rig.store(0).scan(Key.of(0x19).bytes(), Key.of(0x19).end(), (key, _) -> entries.add(key));
    assertThat(entries).hasSize(5 * SortedTuples.MAX_NAMES);
  }

  @Test
  void aNameThatIsReadWhileItLosesItsIndexesDoesNotBuildAgainstThatForEver() {
    var rig = new SpaceHarness(1, 1, Messages.slicesOf(2));
    var ofVictim = List.of(query("t0", null, null, "n"), query("t0", null, null, "-n"));
    for (int n = 0; n <= SortedTuples.MAX_NAMES; n++) {
      putFive(rig, "t" + n);
    }
    var puts = IntStream.range(5, 99).mapToObj(n -> Messages.delta("t0/k", "{'n':" + n + "}", 1));
    rig.commitNow(puts.toList());
    ofVictim.forEach(it -> read(rig, it, 1, null));
    IntStream.range(1, SortedTuples.MAX_NAMES)
        .forEach(n -> read(rig, query("t" + n, null, null, "n"), 1, null));
    rig.loop.runFor(90_000);
    var late = query("t" + SortedTuples.MAX_NAMES, null, null, "n");

    var _ = read(rig, late, 1, null);
    rig.loop.runFor(10);
    ofVictim.reversed().forEach(it -> assertThat(readAll(rig, it, 99)).hasSize(99));
    rig.loop.runFor(10_000);
    long settled = rig.store(0).work();
    rig.loop.runFor(1_000);

    assertThat(rig.hasSortedIndex(0, late)).isTrue();
    assertThat(rig.store(0).work()).isEqualTo(settled);
  }

  private static void putFive(SpaceHarness rig, String name) {
    var puts = IntStream.range(0, 5).mapToObj(n -> Messages.delta("t/k" + n, "{'n':" + n + "}", 1));
    rig.commitNow(
        puts.map(it -> it.toBuilder().setChannel(it.getChannel().toBuilder().setName(name)).build())
            .toList());
  }

  private static boolean getsIndex(SpaceHarness rig, Query query) {
    var scanned = readAll(rig, query, 9);
    rig.loop.runFor(1_000);
    assertThat(readAll(rig, query, 9)).hasSize(5).isEqualTo(scanned);
    return rig.hasSortedIndex(0, query);
  }

  @Test
  void aChannelThatNobodyReadsInOrderPaysNothing() {
    var rig = filled(n -> n % 2 == 0 ? "quiet" : "big");
    long alone = costOfAPut(rig, "t/quiet", 1);
    var _ = read(rig, query("t/big", null, null, "-n"), 50, null);
    rig.loop.runFor(60_000);

    assertThat(costOfAPut(rig, "t/quiet", 2)).isLessThanOrEqualTo(alone);
  }

  /** More rows than a slice has are counted by a counter, which is built from the index. */
  @ParameterizedTest
  @CsvSource({"20, 200", "600, 8000"})
  void aClaimOnTheFirstRowsIsJudgedByThoseAlone(int rows, int maxWork) {
    var rig = filled(_ -> "big");
    var pattern = query("t/big", null, null, "-month").getPattern();
    var last =
        read(rig, query("t/big", null, null, "-month"), rows, null).results().getFirst().getLast();
    rig.loop.runFor(5_000);
    var bound = new Ordering(pattern.getConditions(0)).rowOf(last.getKeyBytes(), last.getTuple());
    var claim = Claim.newBuilder().setPattern(Ordering.upTo(pattern, bound)).setMax(rows).build();
    long before = work(rig);

    assertThat(staleAmong(rig, claim)).isEmpty();
    assertThat(work(rig) - before).isLessThan(maxWork);
    rig.commitNow(List.of(Messages.delta("t/big", "{'month':10}", 1)));
    assertThat(staleAmong(rig, claim)).isEmpty();
    rig.commitNow(List.of(Messages.delta("t/big", "{'month':12}", 1)));
    assertThat(staleAmong(rig, claim)).containsExactly(claim);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'n':{'below':5}} |                                  |     | under 'where'",
        "{'n':{'$lt':5}}   |                                  |     | under 'where'",
        "                  | [1]                              |     | must be an object",
        "                  | {'n':5}                          |     | one or more of",
        "                  | {'n':{}}                         |     | one or more of",
        "                  | {'n':{'under':5}}                |     | It has 'under'",
        "                  | {'n':{'below':null}}             |     | all numbers or all strings",
        "                  | {'n':{'above':1,'below':'9'}}    |     | all numbers or all strings",
        "                  | {'n':{'between':[1]}}            |     | two ends",
        "                  | {'a..b':{'below':1}}             |     | names no field",
        "                  |                                  | -   | names no field"
      })
  void whatIsNotUnderstoodIsRefused(String match, String where, String order, String problem) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> query("t", match, where, order))
        .withMessageContaining(problem);
  }

  private static void check(Query query, List<Snapshots.Reading> pages, List<Commit> commits) {
    var pattern = query.getPattern();
    var ordering = Ordering.of(pattern);
    Map<Row, Long> counts = new HashMap<>();
    commits.stream()
        .filter(it -> SerialOrder.isBefore(it.position, pages.getFirst().position()))
        .flatMap(it -> it.deltas.stream())
        .filter(it -> query.getEveryKey() || it.getChannel().equals(pattern.getChannel()))
        .filter(it -> Patterns.matches(pattern, it.getTuple()))
        .forEach(
            it ->
                counts.merge(
                    Row.newBuilder()
                        .setKey(it.getChannel().getKey())
                        .setTuple(it.getTuple())
                        .build(),
                    it.getChange(),
                    Long::sum));
    var rows = pages.stream().flatMap(page -> page.results().getFirst().stream()).toList();

    assertThat(rows)
        .containsExactlyInAnyOrderElementsOf(
            counts.entrySet().stream()
                .filter(it -> it.getValue() > 0)
                .map(it -> it.getKey().toBuilder().setCount(it.getValue()).build())
                .toList());
    if (ordering != null) {
      var sort = ordering.unbounded();
      Comparator<BigDecimal> order =
          sort.getSort().getDescending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
      assertThat(rows.stream().map(row -> numberAt(row, sort.getPathList())).toList())
          .isSortedAccordingTo(Comparator.nullsLast(order));
    }
  }

  private static @Nullable BigDecimal numberAt(Row row, List<String> path) {
    return Json.parse(row.getTuple()).at(path) instanceof Json.Decimal(var number) ? number : null;
  }

  private static String randomKey(Random random) {
    return random.nextBoolean() ? "big" : "k" + random.nextInt(30);
  }

  private static String randomTuple(Random random) {
    return "{'a':%d,'b':%d%s}"
        .formatted(
            random.nextInt(60) - 30,
            random.nextInt(4),
            random.nextBoolean() ? "" : ",'c':" + random.nextInt(5));
  }

  private static Query randomQuery(Random random) {
    var tests = List.of("atLeast", "above", "atMost", "below");
    var where = "{'a':{'%s':%d}}".formatted(tests.get(random.nextInt(4)), random.nextInt(60) - 30);
    var orders = List.of("a", "-a", "b", "-b", "c", "-c", "");
    var order = orders.get(random.nextInt(orders.size()));
    return query(
        random.nextBoolean() ? "t" : "t/" + randomKey(random),
        random.nextBoolean() ? null : "{'%s':1}".formatted(random.nextBoolean() ? "b" : "c"),
        random.nextInt(3) == 0 ? where : null,
        order.isEmpty() ? null : order);
  }

  private static SpaceHarness filled(IntFunction<String> keyOf) {
    var rig = new SpaceHarness(1, 3);
    var tuple = "{'n':%d,'month':%d,'ref':'r%d'}";
    rig.commitNow(
        IntStream.range(0, 12_000)
            .mapToObj(n -> Messages.delta("t/" + keyOf.apply(n), tuple.formatted(n, n % 12, n), 1))
            .toList());
    rig.loop.runFor(60_000);
    return rig;
  }

  private static long costOfAPut(SpaceHarness rig, String channel, int n) {
    rig.save();
    long before = work(rig);
    rig.commitNow(List.of(Messages.delta(channel, "{'n':" + n + "}", 1)));
    return work(rig) - before;
  }

  private static long work(SpaceHarness rig) {
    return IntStream.range(0, 3).mapToLong(shard -> rig.store(shard).work()).sum();
  }

  private static List<Claim> staleAmong(SpaceHarness rig, Claim claim) {
    return rig.await(
        then -> rig.snapshots.check(List.of(claim), (_, it) -> then.accept(it), () -> {}));
  }

  private static Query query(
      String channel, @Nullable String match, @Nullable String where, @Nullable String order) {
    var pattern =
        ClientQueries.pattern(
            Messages.channel(channel),
            match == null ? null : Json.parse(Messages.json(match)),
            where == null ? null : Json.parse(Messages.json(where)),
            order);
    return Query.newBuilder().setPattern(pattern).setEveryKey(!channel.contains("/")).build();
  }

  private static List<Row> readAll(SpaceHarness rig, Query query, int limit) {
    return pages(rig, query, limit).stream()
        .flatMap(it -> it.results().getFirst().stream())
        .toList();
  }

  private static List<Snapshots.Reading> pages(SpaceHarness rig, Query query, int limit) {
    var pages = new ArrayList<>(List.of(read(rig, query, limit, null)));
    while (pages.getLast().next() != null) {
      pages.add(read(rig, query, limit, pages.getLast().next()));
    }
    return pages;
  }

  private static Snapshots.Reading read(
      SpaceHarness rig, Query query, int limit, @Nullable String after) {
    Outcome<Snapshots.Reading> outcome =
        rig.await(
            then -> rig.snapshots.read(Namespace.DEFAULT, List.of(query), limit, after, then));
    var page = ((Outcome.Done<Snapshots.Reading>) outcome).value();
    assertThat(page.results().getFirst()).hasSizeLessThanOrEqualTo(limit);
    return page;
  }
}
