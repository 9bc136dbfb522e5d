package dev.fermata.core.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.Row;
import dev.fermata.core.space.leader.Messages;
import dev.fermata.core.space.leader.SpaceHarness;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotsTest {
  private static final int ACCOUNTS = 20;
  private static final List<Query> ALL_MONEY = List.of(everyKey("money"));

  private final SpaceHarness rig = new SpaceHarness(1, 4);

  private record Transfer(Position position, int from, int to, int amount) {}

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void pagesShowExactlyTheCommitsBelowTheirPositionWhileLeadersChange(long seed) {
    var busy = new SpaceHarness(seed, 4);
    var random = new Random(seed);
    var transfers = new ArrayList<Transfer>();
    busy.commitNow(openAccounts());
    var traffic = busy.loop.every(1, () -> transfer(busy, random, transfers));
    var faults = busy.loop.every(70, () -> busy.failOver(random.nextInt(4)));

    var seen = new LinkedHashMap<Position, Map<String, Long>>();
    for (int i = 0; i < 30; i++) {
      var pages = readAll(busy, ALL_MONEY, 1 + random.nextInt(ACCOUNTS));
      var rows = pages.stream().flatMap(page -> page.results().getFirst().stream());
      seen.put(
          pages.getLast().position(), rows.collect(Collectors.toMap(Row::getKey, Row::getCount)));
    }
    traffic.cancel();
    faults.cancel();
    busy.loop.runFor(1_000);

    assertThat(transfers).hasSizeGreaterThan(100);
    seen.forEach(
        (position, balances) -> assertThat(balances).isEqualTo(replay(transfers, position)));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 2_000})
  void aLookUpGetsAnIndexOnlyIfItHasMuchToExamine(int keys) {
    var one = new SpaceHarness(1, 1);
    one.commitNow(
        IntStream.range(0, keys)
            .mapToObj(i -> Messages.delta("orders/b" + i, "{'n':1}", 1))
            .toList());
    var pattern = Messages.pattern("orders", "~{'n':2}");
    var query = Query.newBuilder().setPattern(pattern).setEveryKey(true).build();

    var _ = readAll(one, List.of(query), 1);
    one.loop.runFor(1_000);

    assertThat(one.hasSortedIndex(0, query)).isEqualTo(keys > Budgets.DEFAULT.sliceTuples());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 50, 10_000})
  void shardsThatScanSideBySideGiveEachRowOnce(int limit) {
    var wide = new SpaceHarness(limit, 20, Messages.slicesOf(4));
    var puts = new ArrayList<Delta>();
    for (int i = 0; i < 2_000; i++) {
      puts.add(Messages.delta("orders/b" + i % 97, "{'n':%d,'month':%d}".formatted(i, i % 5), 1));
    }
    wide.commitNow(puts);
    var month = Query.newBuilder().setPattern(Messages.pattern("orders", "~{'month':3}"));
    var queries = List.of(month.setEveryKey(true).build(), month.build());

    var pages = readAll(wide, queries, limit);

    for (int query : List.of(0, 1)) {
      assertThat(pages.stream().flatMap(page -> page.results().get(query).stream()))
          .hasSize(400)
          .doesNotHaveDuplicates();
    }
    assertThat(pages).allMatch(page -> page.results().stream().mapToInt(List::size).sum() <= limit);
  }

  @Test
  void aWideRangeDoesNotCostEachSliceAScanOfItsIndex() {
    var one = new SpaceHarness(1, 1);
    one.commitNow(
        IntStream.range(0, 30_000)
            .mapToObj(i -> Messages.delta("orders", "{'n':" + i + "}", 1))
            .toList());
    one.loop.runFor(5_000);
    var range = Range.newBuilder().setHigh(Messages.json("8999"));
    var pattern =
        Messages.pattern("orders", "*").toBuilder()
            .addConditions(Condition.newBuilder().addPath("n").setRange(range))
            .build();
    var queries = List.of(Query.newBuilder().setPattern(pattern).build());
    var _ = read(one, queries, 1, null);
    one.runUntil(() -> one.isIndexed(pattern));
    long before = one.store(0).work();

    assertThat(readAll(one, queries, 10_000).getFirst().results().getFirst()).hasSize(9_000);

    assertThat(one.store(0).work() - before).isLessThan(60_000);
  }

  @Test
  void aReadAtTheOwnPositionOfACommitShowsOnlyThoseBelow() {
    var transfers = new ArrayList<Transfer>();
    var random = new Random(1);
    rig.commitNow(openAccounts());
    while (transfers.size() < 5) {
      transfer(rig, random, transfers);
      rig.loop.runFor(1_500);
    }

    for (var transfer : transfers) {
      var rows = new LinkedHashMap<String, Long>();
      for (var after = Snapshots.firstPageAt(transfer.position(), ALL_MONEY); after != null; ) {
        var page = ((Outcome.Done<Snapshots.Reading>) read(rig, ALL_MONEY, 7, after)).value();
        assertThat(page.position()).isEqualTo(transfer.position());
        page.results().getFirst().forEach(row -> rows.put(row.getKey(), row.getCount()));
        after = page.next();
      }
      assertThat(rows).isEqualTo(replay(transfers, transfer.position()));
    }
  }

  @Test
  void aReadAtAPositionNeedsNoQuery() {
    var at = readAll(rig, List.of(), 1).getFirst().position();

    assertThat(read(rig, List.of(), 1, Snapshots.firstPageAt(at, List.of())))
        .isEqualTo(new Outcome.Done<>(new Snapshots.Reading(at, List.of(), null)));
  }

  @Test
  void theLimitCapsTheRowsOfAllQueriesTogether() {
    rig.commitNow(openAccounts());
    var one = Query.newBuilder().setPattern(Messages.pattern("money/a3", "*")).build();
    var queries = List.of(one, everyKey("money"), everyKey("nothing"), one, everyKey("nothing"));

    var pages = readAll(rig, queries, 11);

    assertThat(pages)
        .map(page -> page.results().stream().map(List::size).toList())
        .containsExactly(List.of(1, 10, 0, 0, 0), List.of(0, 10, 0, 1, 0));
  }

  @Test
  void aLargeChannelComesWholeAndALargePageIsCutShort() {
    var padding = "x".repeat(2_000);
    rig.commitNow(
        IntStream.range(0, 5_000)
            .mapToObj(i -> Messages.delta("log", "{'n':%d,'pad':'%s'}".formatted(i, padding), 1))
            .toList());

    var pages = readAll(rig, List.of(everyKey("log")), 10_000);

    assertThat(pages).hasSize(2);
    assertThat(
            pages.stream().flatMap(page -> page.results().getFirst().stream()).distinct().count())
        .isEqualTo(5_000);
  }

  @ParameterizedTest(name = "every key: {0}")
  @ValueSource(booleans = {false, true})
  void aNeedleIsFoundInALargeChannelThoughItsLeaderChanges(boolean everyKey) {
    rig.commitNow(
        IntStream.range(0, 20_000)
            .mapToObj(i -> Messages.delta("log", "{'n':%d,'odd':%d}".formatted(i / 2, i % 2), 1))
            .toList());
    var needle =
        Query.newBuilder().setPattern(Messages.pattern("log", "~{'n':77}")).setEveryKey(everyKey);
    rig.loop.after(8, () -> rig.failOver(rig.router.shardOf("")));

    var pages = readAll(rig, List.of(needle.build()), 10);

    assertThat(pages)
        .singleElement()
        .satisfies(it -> assertThat(it.results().getFirst()).hasSize(2));
  }

  @Test
  void aCursorLastsThirtySecondsAndIsThenGone() {
    rig.commitNow(openAccounts());
    var after = readAll(rig, ALL_MONEY, 1).getFirst().next();
    rig.loop.every(
        500,
        () ->
            rig.commit(
                Contender.getDefaultInstance(),
                Part.newBuilder().addAllDeltas(openAccounts()).build(),
                _ -> rig.save()));

    // Thirty seconds from an answer that itself may have taken ten.
    rig.loop.runFor(40_000);
    assertThat(read(rig, ALL_MONEY, 100, after)).isInstanceOf(Outcome.Done.class);
    rig.loop.runFor(10_000);
    assertRefused(read(rig, ALL_MONEY, 100, after), Outcome.Why.GONE);
  }

  @Test
  void aScanOfEveryKeyLastsAsLongAsTheChangesAreKept() {
    var _ = rig.keepChanges();
    rig.commitNow(openAccounts());
    var after = readAll(rig, ALL_MONEY, 1).getFirst().next();
    var rest = read(rig, ALL_MONEY, 100, after);
    for (int i = 0; i < 20; i++) {
      rig.commitNow(openAccounts());
      rig.save();
      rig.loop.runFor(10_000);
    }

    assertThat(read(rig, ALL_MONEY, 100, after)).isInstanceOf(Outcome.Done.class).isEqualTo(rest);
  }

  @Test
  void aCursorThatWasNotGivenForTheseQueriesIsInvalid() {
    rig.commitNow(openAccounts());
    var next = requireNonNull(readAll(rig, ALL_MONEY, 1).getFirst().next());
    var real = requireNonNull(Cursors.parse(next, ALL_MONEY));
    var future = real.toBuilder().setPosition(Position.newBuilder().setTerm(9)).build();
    var nowhere = real.toBuilder().setShard(99).build();

    for (var after :
        List.of(
            "",
            "?",
            next.substring(1),
            next + "A",
            Cursors.text(future, ALL_MONEY),
            Cursors.text(nowhere, ALL_MONEY))) {
      assertRefused(read(rig, ALL_MONEY, 5, after), Outcome.Why.INVALID);
    }
    assertRefused(read(rig, List.of(everyKey("other")), 5, next), Outcome.Why.INVALID);
  }

  @Test
  void withoutALeaderAReadGivesUpAndACheckWaits() {
    rig.commitNow(openAccounts());
    var claims =
        IntStream.range(0, ACCOUNTS)
            .mapToObj(
                i -> Messages.atLeast(i == 7 ? 11 : 10, Messages.pattern("money/a" + i, "{}")))
            .toList();
    var answers = new ArrayList<List<Claim>>();
    rig.depose(2);
    rig.snapshots.check(claims, (_, stale) -> answers.add(stale), Assertions::fail);

    assertThat(read(rig, ALL_MONEY, 100, null)).isInstanceOf(Outcome.Unknown.class);
    assertThat(answers).isEmpty();
    rig.failOver(2);
    rig.loop.runFor(100);
    assertThat(answers).containsExactly(List.of(claims.get(7)));
  }

  @Test
  void claimsOnOneShardAreVerifiedAtOnceUnlessAHoldCouldTipThem() {
    rig.commitNow(openAccounts());
    var decide = rig.hold(Messages.delta("money/a1", "{}", -4));
    var answers = new ArrayList<String>();
    for (int least : List.of(6, 7, 11)) {
      rig.snapshots.verify(
          List.of(Messages.atLeast(least, Messages.pattern("money/a1", "{}"))),
          false,
          stale -> answers.add(least + (stale.isEmpty() ? " holds" : " is stale")),
          Assertions::fail);
    }
    rig.loop.runFor(100);
    assertThat(answers).containsExactlyInAnyOrder("6 holds", "11 is stale");

    decide.run();
    rig.loop.runFor(100);
    // The hold takes its position after the check did.
    assertThat(answers).hasSize(3).endsWith("7 holds");
  }

  @Test
  void aReadAndACheckOutlastAHoldWhoseHomeIsSilentForAWhile() {
    rig.commitNow(openAccounts());
    var decide = rig.hold(Messages.delta("money/a1", "{}", -10));
    var answers = new ArrayList<List<Claim>>();
    var claim = Messages.atLeast(1, Messages.pattern("money/a1", "{}"));
    rig.snapshots.check(List.of(claim), (_, stale) -> answers.add(stale), Assertions::fail);
    rig.loop.after(6_000, decide);

    assertThat(readAll(rig, ALL_MONEY, 100).getFirst().results().getFirst()).hasSize(ACCOUNTS);
    rig.loop.runFor(100);
    assertThat(answers).containsExactly(List.of());
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void readsOfManyShardsOnOneLaneDoNotCrowdEachOtherOut(long seed) {
    var small = new SpaceHarness(seed, 32, new Budgets(1, 4, 16, 1 << 10, 512, 1 << 20, 1 << 20));
    small.commitNow(openAccounts());
    var outcomes = new ArrayList<Outcome<Snapshots.Reading>>();

    for (var channel : List.of("money", "nothing", "else")) {
      small.snapshots.read(Namespace.DEFAULT, List.of(everyKey(channel)), 100, null, outcomes::add);
      small.loop.runFor(0);
    }
    small.loop.runFor(5_000);

    assertThat(outcomes).hasSize(3).hasOnlyElementsOfType(Outcome.Done.class);
  }

  @Test
  void equalReadsThatWaitTogetherShareASnapshotAndALaterOneDoesNot() {
    rig.commitNow(openAccounts());
    var together = readInBackground(ALL_MONEY, 10);
    rig.loop.runFor(0);
    var later = readInBackground(ALL_MONEY, 1);
    rig.loop.runFor(100);

    assertThat(together).hasSize(10).containsOnly(together.getFirst());
    assertThat(later).hasSize(1).doesNotContain(together.getFirst());
  }

  @Test
  void aLargePageIsNotShared() {
    rig.commitNow(List.of(Messages.delta("log", "{'pad':'%s'}".formatted("x".repeat(5_000)), 1)));
    var positions = readInBackground(List.of(everyKey("log")), 10);
    rig.loop.runFor(100);

    assertThat(positions).hasSize(10).doesNotHaveDuplicates();
  }

  /** Returns a list that gets the position of each read as it is answered. */
  private List<Position> readInBackground(List<Query> queries, int times) {
    var positions = new ArrayList<Position>();
    for (int i = 0; i < times; i++) {
      rig.snapshots.read(
          Namespace.DEFAULT,
          queries,
          100,
          null,
          it -> positions.add(((Outcome.Done<Snapshots.Reading>) it).value().position()));
    }
    return positions;
  }

  private static void transfer(SpaceHarness rig, Random random, List<Transfer> transfers) {
    int from = random.nextInt(ACCOUNTS);
    int to = random.nextInt(ACCOUNTS);
    int amount = 1 + random.nextInt(10);
    var part =
        Part.newBuilder()
            .addDeltas(Messages.delta("money/a" + from, "{}", -amount))
            .addDeltas(Messages.delta("money/a" + to, "{}", amount));
    rig.commit(
        Contender.getDefaultInstance(),
        part.build(),
        ended -> {
          var position = ended.position();
          if (position != null) {
            transfers.add(new Transfer(position, from, to, amount));
          }
        });
  }

  private static Map<String, Long> replay(List<Transfer> transfers, Position until) {
    var balances = new HashMap<String, Long>();
    openAccounts().forEach(it -> balances.put(it.getChannel().getKey(), it.getChange()));
    for (var transfer : transfers) {
      if (SerialOrder.isBefore(transfer.position(), until)) {
        balances.merge("a" + transfer.from(), (long) -transfer.amount(), Long::sum);
        balances.merge("a" + transfer.to(), (long) transfer.amount(), Long::sum);
      }
    }
    balances.values().removeIf(balance -> balance == 0);
    return balances;
  }

  private static List<Snapshots.Reading> readAll(SpaceHarness rig, List<Query> queries, int limit) {
    var pages = new ArrayList<Snapshots.Reading>();
    String after = null;
    do {
      pages.add(((Outcome.Done<Snapshots.Reading>) read(rig, queries, limit, after)).value());
      after = pages.getLast().next();
    } while (after != null);
    return pages;
  }

  private static Outcome<Snapshots.Reading> read(
      SpaceHarness rig, List<Query> queries, int limit, @Nullable String after) {
    return rig.await(then -> rig.snapshots.read(Namespace.DEFAULT, queries, limit, after, then));
  }

  private static void assertRefused(Outcome<?> outcome, Outcome.Why why) {
    assertThat(outcome)
        .isInstanceOfSatisfying(Outcome.Refused.class, it -> assertThat(it.why()).isEqualTo(why));
  }

  private static List<Delta> openAccounts() {
    return IntStream.range(0, ACCOUNTS)
        .mapToObj(i -> Messages.delta("money/a" + i, "{}", 10))
        .toList();
  }

  private static Query everyKey(String name) {
    return Query.newBuilder().setPattern(Messages.pattern(name, "*")).setEveryKey(true).build();
  }
}
