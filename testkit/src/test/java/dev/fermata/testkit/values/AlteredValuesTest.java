package dev.fermata.testkit.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A match never silently misses a tuple by the value that the workflow has read from it. */
class AlteredValuesTest {
  @ParameterizedTest
  @CsvSource({
    "unit, A tuple with fields was read from",
    "exactly, The constructor of Member has changed the field",
    "email, has changed the field email of",
    "place, has changed the field place.street of",
    "place.street, has changed the field place.street of"
  })
  void aMatchThatWouldMissItIsRefused(String way, String why) {
    assertThat(count(way, "Ann@x.org", " High Street").ending().getDetail()).contains(why);
  }

  @ParameterizedTest
  @ValueSource(strings = {"units", "fee", "tags", "place.city"})
  void itsOtherValuesAreMatched(String way) {
    assertThat(count(way, "Ann@x.org", " High Street").result(Long.class)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly", "email", "place"})
  void soAreAllIfTheConstructorChangesNothing(String way) {
    assertThat(count(way, "ann@x.org", "High Street").result(Long.class)).isOne();
  }

  private static Run count(String way, String email, String street) {
    var cluster = TestCluster.resumingAtEveryWait(Mailing.class);
    var place = new Mailing.Place("Oslo", street);
    cluster.put(
        Channels.named("list", Mailing.Typed.class).at(""),
        new Mailing.Typed(email, BigDecimal.ONE, List.of("new"), place, 1));
    var run = cluster.start("count", new Mailing.Way(way));
    cluster.failOver();
    cluster.skip(Duration.ofSeconds(2));
    return run;
  }
}
