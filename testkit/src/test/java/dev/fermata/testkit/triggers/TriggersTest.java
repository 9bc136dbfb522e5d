package dev.fermata.testkit.triggers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers on one node, in virtual time. The simulation adds faults. */
class TriggersTest {
  private static final ByteString JAR = Program.pack(List.of(Jobs.class));
  private static final String CONSUMER = "'kind': 'consumer', 'type': 'work', 'channel': 'jobs'";
  private static final String SCHEDULE = "'kind': 'schedule', 'type': 'work', 'timeField': 'name'";

  private final SoloCluster cluster = new SoloCluster(1, 3, _ -> (_, _) -> {});
  private int transactions;

  @BeforeEach
  void deploy() {
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(JAR, Map.of(), then));
  }

  @Test
  void aDeadLetterIsTheVeryTupleThatFailedAndNotOneOfEqualValue() {
    define("{'kind': 'consumer', 'type': 'price', 'channel': 'jobs', 'attempts': 1}");
    put("jobs", "", "{'amount': 10.500}", 1);
    put("jobs", "", "{'amount': 10.50}", 1);
    pass(Duration.ofSeconds(20));

    assertThat(rows("jobs")).isEmpty();
    assertThat(rows("jobs.dead")).singleElement().matches(row -> row.getCount() == 1);
  }

  @Test
  void anInputThatWasGivenItsKeyKeepsItsOtherFieldsWhenItIsPutUnchanged() {
    define("{'kind': 'consumer', 'type': 'forward', 'channel': 'jobs', 'keyField': 'name'}");
    put("jobs", "ann", "{'seconds': 1, 'note': 'x'}", 1);
    put("jobs", "bob", "{'name': 'other', 'seconds': 1, 'note': 'y'}", 1);
    put("jobs", "cy", "{'seconds': 1}", 1);
    pass(Duration.ofSeconds(20));

    assertThat(tuples("forwarded"))
        .containsExactlyInAnyOrder(
            json("{'name': 'ann', 'seconds': 1, 'note': 'x'}"),
            json("{'name': 'bob', 'seconds': 1, 'note': 'y'}"),
            json("{'name': 'cy', 'seconds': 1}"));
  }

  @Test
  void anExpiryRemovesACountedTupleThatIsBeingTakenAndThoseBehindIt() {
    put("coupons", "a", "{'until': 1}", 10_000_000);
    put("coupons", "b", "{'until': 2}", 1);
    define("{'kind': 'expiry', 'channel': 'coupons', 'field': 'until', 'unit': 'milliseconds'}");
    for (int millis = 0; millis < 2_000; millis++) {
      cluster.scheduler().afterMicros(millis * 1_000L, () -> takeCoupons(8));
    }
    pass(Duration.ofSeconds(2));

    assertThat(rows("coupons")).noneMatch(row -> row.getKey().equals("b"));
    assertThat(Long.parseLong(shown("removed"))).isGreaterThan(9_000_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "none", "all"})
  void aScheduleSkipsAgainAfterItWasHeldUp(String missed) {
    var spec = "{%s, 'cron': '*/2 * * * * *', 'input': {'seconds': 5}, 'missed': '%s'}";
    define(spec.formatted(SCHEDULE, missed));
    cluster.scheduler().leap(12_000);
    var calm = Instant.ofEpochMilli(now() + 2_000);
    pass(Duration.ofSeconds(120));

    var later = names().stream().map(Instant::parse).filter(calm::isBefore).sorted().toList();
    assertThat(later).hasSizeGreaterThan(10);
    for (int i = 1; i < later.size(); i++) {
      assertThat(Duration.between(later.get(i - 1), later.get(i)).toSeconds()).isGreaterThan(2);
    }
  }

  @Test
  void aChangedConsumerRetriesNoTupleOfItsOldKey() {
    define("{" + CONSUMER + ", 'key': 'eu'}");
    put("jobs", "eu", "{'name': 'poison', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(6));
    define("{'kind': 'consumer', 'type': 'forward', 'channel': 'jobs', 'key': 'us'}");
    pass(Duration.ofSeconds(60));

    assertThat(tuples("forwarded")).isEmpty();
    assertThat(tuples("jobs")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {12_100, 12_400, 12_700})
  void aTimeJustBeforeALateRunEndsIsSkippedToo(int heldUpMillis) {
    var spec = "{%s, 'cron': '* * * * * *', 'input': {'seconds': 2}}";
    define(spec.formatted(SCHEDULE.replace("work", "hurry")));
    cluster.scheduler().leap(heldUpMillis);
    pass(Duration.ofSeconds(1));
    long calm = now();
    pass(Duration.ofSeconds(60));

    assertThat(tuples("done")).hasSizeGreaterThan(20);
    for (var run : tuples("done")) {
      long due = Instant.parse(((Json.Text) run.at(List.of("name"))).value()).toEpochMilli();
      long began = Long.parseLong(run.at(List.of("began")).canonical().toStringUtf8());
      assertThat(due <= calm || began - due < 1_000).as("%s began on time", run).isTrue();
    }
  }

  @Test
  void aConsumerKeepsItsLimitThroughFailoversAndConsumesEachCopyOnce() {
    define("{" + CONSUMER + ", 'limit': 3}");
    for (int i = 0; i < 10; i++) {
      put("jobs", "k" + i % 4, "{'name': 'j%d', 'seconds': %d}".formatted(i, 1 + i % 3), 2);
    }
    for (int i = 0; i < 60; i++) {
      cluster.scheduler().runFor(997);
      cluster.failOver();
    }
    pass(Duration.ofSeconds(20));

    var done = tuples("done");
    assertThat(tuples("jobs")).isEmpty();
    assertThat(done).hasSize(20);
    assertThat(mostAtOnce(done)).isEqualTo(3);
    assertThat(shown("committed")).isEqualTo("20");
  }

  @Test
  void aTupleStaysUntilItsWorkflowCommitsAndAChildTakesNothing() {
    define("{" + CONSUMER + "}");
    put("jobs", "", "{'name': 'parent', 'seconds': 30}", 1);
    pass(Duration.ofSeconds(20));
    assertThat(tuples("jobs")).hasSize(1);
    assertThat(shown("running")).isEqualTo("1");

    pass(Duration.ofSeconds(20));
    assertThat(names()).containsExactlyInAnyOrder("parent", "child");
  }

  @Test
  void tuplesThatKeepFailingOrDoNotFitBecomeDeadLettersAndTheOthersGoOn() {
    define("{" + CONSUMER + ", 'attempts': 3, 'limit': 2}");
    put("jobs", "a", "{'name': 'poison', 'seconds': 0}", 1);
    put("jobs", "a", "{'name': 7}", 1);
    put("jobs", "b", "{'name': 'fine', 'seconds': 0, 'unknown': 1.50}", 1);
    pass(Duration.ofSeconds(30));

    assertThat(names()).containsExactly("fine");
    assertThat(tuples("jobs")).isEmpty();
    assertThat(rows("jobs.dead")).hasSize(2).allMatch(row -> row.getKey().equals("a"));
    assertThat(shown("failed")).isEqualTo("6");
    assertThat(shown("removed")).isEqualTo("2");
  }

  @Test
  void aTupleIsNotBlamedBecauseAnEqualOneWasTakenFromItsWorkflow() {
    var job = "{'name': 'a', 'seconds': 10}";
    define("{" + CONSUMER + ", 'attempts': 1}");
    put("jobs", "", job, 1);
    pass(Duration.ofSeconds(5));
    cluster.<Json>done(then -> cluster.lane().triggers().setPaused("t", true, then));
    assertThat(transact("{'take': [{'channel': 'jobs', 'key': ''}]}")).isTrue();
    pass(Duration.ofSeconds(20));
    put("jobs", "", job, 1);
    cluster.<Json>done(then -> cluster.lane().triggers().setPaused("t", false, then));
    pass(Duration.ofSeconds(30));

    assertThat(rows("jobs.dead")).isEmpty();
    assertThat(names()).containsExactly("a");
  }

  @Test
  void aConsumerWhoseTypeHasBecomeReadOnlyCommitsNothingAndSaysWhy() {
    define("{" + CONSUMER + ", 'attempts': 2}");
    var readOnly = Program.pack(List.of(ReadOnlyJobs.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(readOnly, Map.of(), then));
    put("jobs", "", "{'name': 'a', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(6));

    assertThat(shown("committed")).isEqualTo("0");
    assertThat(shown("lastError")).contains("read-only");
    assertThat(rows("jobs.dead")).hasSize(1);
  }

  @Test
  void aConsumerDoesNotEraseAFieldThatItsRecordLacks() {
    define("{'kind': 'consumer', 'type': 'forward', 'channel': 'jobs'}");
    put("jobs", "", "{'name': 'a', 'seconds': 0, 'colour': 'red'}", 1);
    pass(Duration.ofSeconds(5));

    assertThat(rows("forwarded").getFirst().getTuple().toStringUtf8()).contains("colour");
  }

  @Test
  void aPausedOrDeletedTriggerStartsNothing() {
    define("{" + CONSUMER + "}");
    pass(Duration.ofSeconds(3));
    cluster.<Json>done(then -> cluster.lane().triggers().setPaused("t", true, then));
    put("jobs", "", "{'name': 'first', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(10));
    assertThat(names()).isEmpty();

    cluster.<Json>done(then -> cluster.lane().triggers().setPaused("t", false, then));
    pass(Duration.ofSeconds(5));
    cluster.<Json>done(then -> cluster.lane().triggers().delete("t", then));
    put("jobs", "", "{'name': 'second', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(10));
    assertThat(names()).containsExactly("first");
    assertThat(rows("fermata.triggers.state")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"skip, 4, 1", "wait, 4, 1", "allow, 10, 3"})
  void aRunOf25SecondsEveryTenOverlapsByTheRule(String overlap, int runs, int atOnce) {
    var rest = "'cron': '*/10 * * * * *', 'input': {'seconds': 25}, 'overlap': '" + overlap + "'";
    pass(Duration.ofMillis(3_600_000 - now() % 3_600_000 + 5_000));
    define("{" + SCHEDULE + ", " + rest + "}");
    pass(Duration.ofSeconds(122));

    assertThat(names()).hasSize(runs).doesNotHaveDuplicates();
    assertThat(mostAtOnce(tuples("done"))).isEqualTo(atOnce);
    assertThat(shown("skipped").equals("0")).isEqualTo(!overlap.equals("skip"));
  }

  @ParameterizedTest
  @CsvSource({"none, 0, 0", "latest, 1, 0", "all, 5, 5"})
  void timesThatWereMissedAreStartedByTheRuleAndAFailureEndsNothing(
      String missed, int committed, int failed) {
    pass(Duration.ofMillis(3_600_000 - now() % 3_600_000 + 120_000));
    define(
        "{%s, 'cron': '0,30 * * * *', 'input': {'seconds': 2}, 'missed': '%s'}"
            .formatted(SCHEDULE, missed));
    pass(Duration.ofSeconds(5));
    cluster.scheduler().leap(Duration.ofHours(5).toMillis());
    pass(Duration.ofMinutes(1));

    assertThat(names()).hasSize(committed);
    assertThat(shown("failed")).isEqualTo(String.valueOf(failed));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut", "half"})
  void anErrorWithHalfAnEmojiDoesNotStopAConsumer(String name) {
    define("{'kind': 'consumer', 'type': 'decline', 'channel': 'jobs', 'attempts': 1}");
    put("jobs", "", "{'name': '" + name + "', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(5));
    put("jobs", "", "{'name': 'fine', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(5));

    assertThat(names()).containsExactly("fine");
    assertThat(rows("jobs.dead")).hasSize(1);
  }

  @Test
  void keysThatWouldOverfillItsStateDoNotStopAConsumer() {
    define("{" + CONSUMER + ", 'limit': 256}");
    put("jobs", "\\u0001".repeat(1_024), "{'name': 'a', 'seconds': 1}", 256);
    pass(Duration.ofSeconds(15));

    assertThat(names()).hasSize(256);
  }

  @ParameterizedTest
  @ValueSource(strings = {"input", "cron", "pause"})
  void aScheduleThatIsChangedStillStartsTheTimesThatItOwed(String change) {
    var spec = "{%s, 'overlap': 'wait', 'missed': 'all', 'cron': '%s', 'input': {'seconds': %d}}";
    pass(Duration.ofMillis(3_600_000 - now() % 3_600_000 + 5_000));
    long hour = now() - 5_000;
    define(spec.formatted(SCHEDULE, "*/10 * * * * *", 100));
    pass(Duration.ofSeconds(60));

    if (change.equals("pause")) {
      cluster.<Json>done(then -> cluster.lane().triggers().setPaused("t", true, then));
    }
    define(spec.formatted(SCHEDULE, change.equals("cron") ? "2 * * * * *" : "*/10 * * * * *", 0));
    pass(Duration.ofSeconds(50));
    cluster.<Json>done(then -> cluster.lane().triggers().setPaused("t", false, then));
    pass(Duration.ofSeconds(10));

    var afterwards =
        switch (change) {
          case "input" -> Stream.of(70, 80, 90, 100, 110, 120);
          case "cron" -> Stream.of(122);
          default -> Stream.of(120);
        };
    assertThat(names().stream().map(it -> (int) (Instant.parse(it).toEpochMilli() - hour) / 1_000))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(Stream.of(10, 20, 30, 40, 50, 60), afterwards).toList());
  }

  @Test
  void aDailyScheduleFollowsItsZoneThroughAYearOfClockChanges() {
    define(
        "{" + SCHEDULE + ", 'cron': '0 9 * * *', 'zone': 'Europe/Oslo', 'input': {'seconds': 0}}");
    for (int day = 0; day < 366; day++) {
      pass(Duration.ofSeconds(3));
      var next = Instant.parse(shown("next").replace("\"", ""));
      cluster.scheduler().leap(next.toEpochMilli() - now());
    }

    var times =
        names().stream().map(it -> Instant.parse(it).atZone(ZoneId.of("Europe/Oslo"))).toList();
    assertThat(times).hasSize(365).allMatch(time -> time.getHour() == 9);
    assertThat(times.stream().map(time -> time.toLocalDate()).distinct()).hasSize(365);
  }

  @Test
  void tuplesExpireByEitherFormOfTimeAndNotBefore() {
    define(
        "{'kind': 'expiry', 'channel': 'offers', 'field': 'until', 'after': 'PT10S', 'moveTo': 'old'}");
    for (int i = 0; i < 300; i++) {
      put("offers", "k" + i % 2, "{'n': %d, 'until': %d}".formatted(i, now() + 20_000), 3);
    }
    put(
        "offers",
        "a",
        "{'price': 1.50, 'until': '%s'}".formatted(Instant.ofEpochMilli(now() + 20_000)),
        1);
    put("offers", "a", "{'until': 'never'}", 1);
    put("offers", "a", "{}", 1);
    pass(Duration.ofSeconds(25));
    assertThat(rows("old")).isEmpty();

    pass(Duration.ofSeconds(10));
    assertThat(rows("offers")).hasSize(2);
    assertThat(rows("old").getFirst().getTuple().toStringUtf8()).contains("1.50");
    assertThat(shown("removed")).isEqualTo("901");
  }

  @Test
  void aTimeInSecondsIsNotReadAs1970() {
    put("offers", "a", "{'until': %d}".formatted(now() / 1_000 + 20), 1);
    define("{'kind': 'expiry', 'channel': 'offers', 'field': 'until'}");
    pass(Duration.ofSeconds(5));
    assertThat(rows("offers")).hasSize(1);
    assertThat(shown("lastError")).contains("key 'a'", "with a unit");

    define("{'kind': 'expiry', 'channel': 'offers', 'field': 'until', 'unit': 'seconds'}");
    pass(Duration.ofSeconds(10));
    assertThat(rows("offers")).hasSize(1);
    pass(Duration.ofSeconds(10));
    assertThat(rows("offers")).isEmpty();
  }

  @Test
  void aLocalTimeExpiresInTheZoneThatIsNamedAndIsReportedWithoutOne() {
    var there = Instant.ofEpochMilli(now()).atZone(ZoneId.of("America/Lima")).toLocalDateTime();
    put("offers", "past", "{'until': '%s'}".formatted(there.minusMinutes(1)), 1);
    put("offers", "soon", "{'until': '%s'}".formatted(there.plusHours(1)), 1);
    put("offers", "today", "{'until': '%s'}".formatted(there.toLocalDate()), 1);
    put("offers", "yesterday", "{'until': '%s'}".formatted(there.toLocalDate().minusDays(1)), 1);
    define("{'kind': 'expiry', 'channel': 'offers', 'field': 'until'}");
    pass(Duration.ofSeconds(5));
    assertThat(rows("offers")).hasSize(4);
    assertThat(shown("lastError")).contains("with a zone");

    define("{'kind': 'expiry', 'channel': 'offers', 'field': 'until', 'zone': 'America/Lima'}");
    pass(Duration.ofSeconds(5));
    assertThat(rows("offers")).map(Row::getKey).containsExactlyInAnyOrder("soon", "today");
  }

  @Test
  void anExpiryFollowsADottedPath() {
    define("{'kind': 'expiry', 'channel': 'offers', 'field': 'terms.until'}");
    put("offers", "", "{'terms': {'until': '2020-01-01T00:00:00Z'}}", 1);
    put("offers", "", "{'terms': {'until': '2999-01-01T00:00:00Z'}}", 1);
    pass(Duration.ofSeconds(5));
    assertThat(rows("offers")).singleElement().asString().contains("2999");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kind': 'expiry', 'channel': 'jobs', 'field': 'seconds', 'unit': 'seconds', 'moveTo': 'jobs.dead'}",
        "{" + CONSUMER + ", 'attempts': 1, 'limit': 2}"
      })
  void aMoveThatOverflowsIsShownAndHoldsUpNoOtherTuple(String spec) {
    var tuple = "{'name': 'poison', 'seconds': 0}";
    put("jobs.dead", "a", tuple, Limits.MAX_COPIES);
    put("jobs", "a", tuple, 1);
    define(spec);
    pass(Duration.ofSeconds(10));
    assertThat(shown("lastError")).contains("key 'a'", "2^53");

    put("jobs", "a", "{'name': 'poison', 'seconds': 1}", 1);
    put("jobs", "b", tuple, 1);
    pass(Duration.ofSeconds(15));
    assertThat(rows("jobs")).hasSize(1);

    transact("{'take': [{'channel': 'jobs.dead', 'key': 'a', 'exactly': " + tuple + "}]}");
    pass(Duration.ofMinutes(1));
    assertThat(rows("jobs")).isEmpty();
    assertThat(shown("removed")).isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource({"fermata.triggers, 0", "fermata.triggers.state, 0", "fermata.triggers.state, 1"})
  void aWorkflowCannotChangeTheChannelsThatHoldTriggers(String channel, int seconds) {
    var input = json("{'name': '%s', 'seconds': %d}".formatted(channel, seconds)).canonical();
    var client = cluster.lane().clientService();
    cluster.<Status>done(then -> client.start("w", "meddle", input, "", then));
    Status ended = cluster.done(then -> client.status("w", 10_000, then));
    assertThat(ended.getEnding().getDetail()).contains("/v1/admin/triggers");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'kind': 'timer'} | 'kind' must be",
        "{" + SCHEDULE + ", 'cron': '61 * * * *'} | 'cron' must have",
        "{" + SCHEDULE + ", 'cron': '0 0 30 2 *'} | No date fits",
        "{" + SCHEDULE + ", 'cron': '* * * * *', 'zone': 'Mars'} | 'zone' must be",
        "{" + SCHEDULE + ", 'cron': '* * * * *', 'overlap': 'no'} | [skip, wait, allow]",
        "{" + SCHEDULE + ", 'cron': '* * * * *'} | seconds",
        "{'kind': 'consumer', 'type': 'rest', 'channel': 'a'} | No deployed program has",
        "{" + CONSUMER + ", 'limit': 0} | from 1 to 256",
        "{" + CONSUMER + ", 'deadLetters': 'jobs'} | cannot be moved",
        "{" + CONSUMER + ", 'limt': 3} | 'limt' is not one of",
        "{'kind': 'expiry', 'channel': 'a', 'field': 'b', 'after': '3d'} | ISO 8601"
      })
  void aMistakeIsRefusedWithItsReason(String spec, String reason) {
    Outcome<Json> outcome =
        cluster.await(then -> cluster.lane().triggers().define("t", json(spec), then));
    assertThat(outcome).isInstanceOf(Outcome.Refused.class).asString().contains(reason);
  }

  @Test
  void aTransactionCanRequireATupleOrItsAbsence() {
    put("a", "", "{'n': 1, 'm': 2}", 1);
    assertThat(transact("{'read': [{'channel': 'a', 'key': '', 'match': {'n': 1}}]}")).isTrue();
    assertThat(transact("{'read': [{'channel': 'a', 'key': '', 'exactly': {'n': 1}}]}")).isFalse();
    assertThat(transact("{'absent': [{'channel': 'a', 'key': '', 'match': {'n': 1}}]}")).isFalse();
    assertThat(transact("{'absent': [{'channel': 'a', 'key': '', 'match': {'n': 2}}]}")).isTrue();
    assertThat(rows("a")).hasSize(1);
  }

  private static long mostAtOnce(List<Json> done) {
    return done.stream()
        .mapToLong(it -> number(it, "began"))
        .map(
            t ->
                done.stream()
                    .filter(it -> number(it, "began") <= t && t < number(it, "ended"))
                    .count())
        .max()
        .orElse(0);
  }

  private static long number(Json json, String field) {
    return ((Json.Decimal) json.at(List.of(field))).value().longValue();
  }

  @Test
  void pausedRunsKeepTheirTuplesButNotTheirPlaces() {
    define("{'kind': 'consumer', 'type': 'bill', 'channel': 'jobs', 'limit': 2}");
    put("jobs", "a", "{'name': 'big', 'seconds': 0}", 7);
    put("jobs", "b", "{'name': 'small', 'seconds': 0}", 3);
    pass(Duration.ofSeconds(3));
    assertThat(names()).containsExactly("small", "small", "small");

    cluster.failOver();
    define("{'kind': 'consumer', 'type': 'bill', 'channel': 'jobs', 'limit': 3}");
    pass(Duration.ofSeconds(70));
    assertThat(paused()).hasSize(7);
    assertThat(shown("setAside")).isEqualTo("7");

    put("rates", "", "{'percent': 3}", 1);
    for (var id : paused()) {
      cluster.<Status>done(then -> cluster.lane().clientService().resume(id, then));
    }
    pass(Duration.ofSeconds(3));
    assertThat(names()).hasSize(10);
    assertThat(List.of(shown("committed"), shown("failed"), shown("setAside")))
        .containsExactly("10", "0", "0");
    assertThat(rows("fermata.triggers.aside")).isEmpty();
  }

  @Test
  void aCancelOfAPausedRunIsAFailedAttempt() {
    define("{'kind': 'consumer', 'type': 'bill', 'channel': 'jobs', 'limit': 2, 'attempts': 2}");
    put("jobs", "a", "{'name': 'big', 'seconds': 0}", 5);
    for (int attempt = 0; attempt < 2; attempt++) {
      pass(Duration.ofSeconds(3));
      assertThat(paused()).hasSize(5);
      for (var id : paused()) {
        cluster.<Status>done(then -> cluster.lane().clientService().cancel(id, then));
      }
    }
    pass(Duration.ofSeconds(3));

    assertThat(paused()).isEmpty();
    assertThat(tuples("jobs")).isEmpty();
    assertThat(tuples("jobs.dead")).hasSize(5);
  }

  @Test
  void theRetriesOfACancelledCrowdLetNewTuplesPass() {
    define("{'kind': 'consumer', 'type': 'bill', 'channel': 'jobs', 'limit': 4}");
    put("jobs", "a", "{'name': 'big', 'seconds': 1}", 100);
    pass(Duration.ofSeconds(40));
    for (var id : paused()) {
      cluster.<Status>done(then -> cluster.lane().clientService().cancel(id, then));
    }
    put("jobs", "b", "{'name': 'small', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(3));
    assertThat(names()).containsExactly("small");

    pass(Duration.ofSeconds(70));
    assertThat(paused()).hasSize(100);
  }

  @Test
  void aConsumerSetsAsideALimitedNumberOfRunsAndCanStillBeDeleted() {
    define("{'kind': 'consumer', 'type': 'bill', 'channel': 'jobs', 'limit': 256}");
    put("jobs", "k".repeat(100), "{'name': 'big', 'seconds': 0}", 11_000);
    pass(Duration.ofSeconds(10));
    assertThat(List.of(shown("setAside"), shown("running"))).containsExactly("10000", "256");

    cluster.<Json>done(then -> cluster.lane().triggers().delete("t", then));
    Json all = cluster.done(then -> cluster.lane().triggers().list(then));
    assertThat(all).isEqualTo(json("{'triggers': []}"));

    for (var some = paused(); !some.isEmpty(); some = paused()) {
      some.forEach(id -> cluster.lane().clientService().cancel(id, _ -> {}));
      pass(Duration.ofMillis(50));
    }
    pass(Duration.ofMinutes(5));
    assertThat(Stream.of("", ".state", ".aside"))
        .allMatch(it -> rows("fermata.triggers" + it).isEmpty());
  }

  @Test
  void nothingIsLeftOfADeletedConsumerOnceItsRunsHaveEnded() {
    define("{'kind': 'consumer', 'type': 'bill', 'channel': 'jobs'}");
    put("jobs", "a", "{'name': 'big', 'seconds': 0}", 50);
    pass(Duration.ofSeconds(5));
    cluster.<Json>done(then -> cluster.lane().triggers().delete("t", then));
    for (var id : paused()) {
      cluster.<Status>done(then -> cluster.lane().clientService().cancel(id, then));
    }
    pass(Duration.ofSeconds(5));

    assertThat(tuples("jobs")).hasSize(50);
    assertThat(Stream.of("", ".state", ".aside"))
        .allMatch(it -> rows("fermata.triggers" + it).isEmpty());
  }

  @Test
  void aTupleBehindALastingBacklogGetsItsTurn() {
    for (int i = 0; i < 60; i++) {
      put("jobs", "a", "{'name': 'j%03d', 'seconds': 2}".formatted(i), 1);
      if (i == 10) {
        define("{" + CONSUMER + ", 'limit': 1}");
      } else if (i == 15) {
        put("jobs", "a", "{'name': 'last', 'seconds': 0}", 1);
      }
      pass(Duration.ofSeconds(2));
    }

    assertThat(names()).contains("last");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aBusyConsumerRetriesATupleThatWasSetAside(int limit) {
    define("{'kind': 'consumer', 'type': 'bill', 'channel': 'jobs', 'limit': %d}".formatted(limit));
    put("jobs", "a", "{'name': 'big one', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(3));
    put("rates", "", "{'percent': 3}", 1);
    for (int i = 0; i < 100; i++) {
      put("jobs", "b", "{'name': 'big %d', 'seconds': %d}".formatted(i, 5 + i % 7), 1);
    }
    pass(Duration.ofSeconds(3));
    var id = paused().getFirst();
    cluster.<Status>done(then -> cluster.lane().clientService().cancel(id, then));
    pass(Duration.ofSeconds(30));

    assertThat(names()).contains("big one");
  }

  @Test
  void tuplesThatCannotBecomeDeadLettersGiveUpTheirPlaces() {
    var tuple = "{'name': 'poison', 'seconds': 0}";
    put("jobs.dead", "a", tuple, Limits.MAX_COPIES);
    put("jobs", "a", tuple, 1);
    define("{" + CONSUMER + ", 'attempts': 1, 'limit': 1}");
    pass(Duration.ofSeconds(10));
    put("jobs", "b", "{'name': 'fine', 'seconds': 0}", 1);
    pass(Duration.ofSeconds(5));

    assertThat(names()).containsExactly("fine");
  }

  private List<String> paused() {
    var browse = Browse.newBuilder().setPaused(true).setLimit(100).build();
    Page page = cluster.done(then -> cluster.lane().inspector().list(browse, then));
    return page.workflows().stream().map(Status::getWorkflow).toList();
  }

  private List<String> names() {
    return tuples("done").stream().map(it -> ((Json.Text) it.at(List.of("name"))).value()).toList();
  }

  private void takeCoupons(int times) {
    if (times > 0) {
      var take = json("{'take': [{'channel': 'coupons', 'key': 'a'}]}").withScale();
      cluster
          .lane()
          .clientService()
          .transact("tx" + transactions++, take, _ -> takeCoupons(times - 1));
    }
  }

  private String shown(String field) {
    Json all = cluster.done(then -> cluster.lane().triggers().list(then));
    var first = ((Json.Items) all.at(List.of("triggers"))).items().getFirst();
    return first.at(List.of(field)).canonical().toStringUtf8();
  }

  private void define(String spec) {
    cluster.<Json>done(then -> cluster.lane().triggers().define("t", json(spec), then));
  }

  private void put(String channel, String key, String tuple, long count) {
    var op = "{'channel': '%s', 'key': '%s', 'tuple': %s, 'count': %d}";
    assertThat(transact("{'put': [" + op.formatted(channel, key, tuple, count) + "]}")).isTrue();
  }

  private boolean transact(String body) {
    var id = "tx" + transactions++;
    Status status =
        cluster.done(
            then -> cluster.lane().clientService().transact(id, json(body).withScale(), then));
    return status.getEnding().getCommitted();
  }

  private List<Json> tuples(String channel) {
    return rows(channel).stream()
        .flatMap(row -> Stream.generate(() -> Json.parse(row.getTuple())).limit(row.getCount()))
        .toList();
  }

  private List<Row> rows(String channel) {
    var queries = List.of(Patterns.everyKeyOf(channel));
    Snapshots.Reading page =
        cluster.done(then -> cluster.lane().clientService().read(queries, 1_000, null, then));
    return page.results().getFirst();
  }

  private long now() {
    return cluster.node().loops().getFirst().wallMillis();
  }

  private void pass(Duration time) {
    long leap = Math.max(0, time.minusMinutes(3).toMillis());
    cluster.scheduler().leap(leap);
    cluster.scheduler().runFor(time.toMillis() - leap);
  }

  private static Json json(String text) {
    return Json.parse(ByteString.copyFromUtf8(text.replace('\'', '"')));
  }
}
