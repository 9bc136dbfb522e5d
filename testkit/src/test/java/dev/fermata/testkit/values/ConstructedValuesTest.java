package dev.fermata.testkit.values;

import static dev.fermata.testkit.values.Mailing.TYPED;
import static dev.fermata.testkit.values.Mailing.typed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A match goes by the value that a record's constructor makes of a tuple. */
class ConstructedValuesTest {
  private final TestCluster cluster = TestCluster.resumingAtEveryWait(Mailing.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exactly",
        "email",
        "range",
        "place",
        "place.street",
        "place.city",
        "fee",
        "tags",
        "units"
      })
  void aTupleIsFoundByWhatWasReadFromIt(String way) {
    cluster.put(TYPED, typed("Ann@x.org"));
    var run = start("countLikeTheFirst", way);
    cluster.failOver();

    assertThat(run.result(Long.class)).isOne();
  }

  @Test
  void aCountedUnitIsOnlyTheEmptyTuple() {
    cluster.put(TYPED, typed("Ann@x.org"));

    assertThat(start("countLikeTheFirst", "unit").result(Long.class)).isZero();
  }

  @Test
  void everyStoredFormIsCountedAndNoneMatchesAsItIsStored() {
    cluster.put(TYPED, typed("Ann@x.org"), 2);
    cluster.put(TYPED, typed("ann@x.org"));
    cluster.put(TYPED, typed("Bob@x.org"));

    assertThat(start("count", "ann@x.org").result(Long.class)).isEqualTo(3);
    assertThat(start("isAbsent", "Ann@x.org").result(Boolean.class)).isTrue();
  }

  @Test
  void aCountIsFalseOnceATupleIsReplacedByOneThatDoesNotMatch() {
    cluster.put(TYPED, typed("Ann@x.org"));
    var run = start("count", "ann@x.org");
    replace("Ann@x.org", "Bob@x.org");

    assertThat(run.result(Long.class)).isZero();
  }

  @Test
  void anAbsenceIsFalseOnceATupleIsReplacedByOneThatMatches() {
    cluster.put(TYPED, typed("Bob@x.org"));
    var run = start("isAbsent", "ann@x.org");
    replace("Bob@x.org", "ANN@x.org");

    assertThat(run.result(Boolean.class)).isFalse();
  }

  @Test
  void aNewTupleWakesTheTakeThatWantsIt() {
    var ann = start("take", "ann@x.org");
    var bob = start("take", "bob@x.org");
    cluster.put(TYPED, typed("Bob@x.org"));
    cluster.skip(Duration.ofMillis(200));

    assertThat(bob.isRunning()).isFalse();
    assertThat(ann.isRunning()).isTrue();
    cluster.put(TYPED, typed("Ann@x.org"));
    assertThat(ann.result(String.class)).isEqualTo("ann@x.org");
    assertThat(cluster.count(TYPED)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ann@x.org", "Cy@x.org"})
  void aTimeoutStandsUnlessAMatchIsLeftAtTheCommit(String late) {
    cluster.put(TYPED, typed("Bob@x.org"));
    var run = start("waitAndTakeBob", "ann@x.org");
    cluster.skip(Duration.ofHours(2));
    cluster.put(TYPED, typed(late));

    assertThat(run.result(Boolean.class)).isEqualTo(late.equals("Ann@x.org"));
  }

  @Test
  void stagedChangesAreSeenInTheSameWay() {
    cluster.put(TYPED, typed("Ann@x.org"), 2);

    assertThat(cluster.start("countOwnChanges", new Mailing.Unit()).resultJson())
        .isEqualTo("[4,1]");
  }

  @Test
  void anAbsenceDoesNotRelyOnASiblingsTakeOfAnotherTuple() {
    cluster.put(TYPED, typed("Bob@x.org"));

    assertThat(cluster.start("lookBesideACancelledTake", new Mailing.Unit()).result(Boolean.class))
        .isTrue();
    assertThat(cluster.count(TYPED)).isOne();
  }

  @Test
  void aTupleThatItsConstructorWouldChangeAgainCannotBePut() {
    assertThat(cluster.start("putFee", new Mailing.Unit()).ending().getDetail())
        .contains("changes or refuses its own result");
  }

  @ParameterizedTest
  @CsvSource({"ann@x.org, false", "Ann@x.org, true"})
  void aMigrationToAConstructorThatChangesMoreLooksAgain(String email, boolean isAbsent) {
    var migrated = TestCluster.of(LookupBefore.class);
    migrated.put(TYPED, typed("Ann@x.org"));
    var run = migrated.start("isAbsent", new Mailing.Way(email));
    migrated.skip(Duration.ofSeconds(5));
    migrated.redeploy(LookupAfter.class);
    run.migrate();

    assertThat(run.result(Boolean.class)).isEqualTo(isAbsent);
  }

  @ParameterizedTest
  @CsvSource({"Ann@x.org, true", "ann@x.org, false"})
  void soDoesOneToARecordThatChangesNothing(String stored, boolean isAbsent) {
    var migrated = TestCluster.of(LookupAfter.class);
    migrated.put(TYPED, typed(stored));
    var run = migrated.start("isAbsent", new Mailing.Way("ann@x.org"));
    migrated.skip(Duration.ofSeconds(5));
    migrated.redeploy(LookupBefore.class);
    run.migrate();

    assertThat(run.result(Boolean.class)).isEqualTo(isAbsent);
  }

  private Run start(String type, String input) {
    var run = cluster.start(type, new Mailing.Way(input));
    cluster.skip(Duration.ofMillis(500));
    return run;
  }

  private void replace(String old, String now) {
    cluster.take(TYPED, typed(old), 1);
    cluster.put(TYPED, typed(now));
  }
}
