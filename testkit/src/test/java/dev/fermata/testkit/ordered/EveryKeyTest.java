package dev.fermata.testkit.ordered;

import static dev.fermata.testkit.ordered.Parcels.NOTES;
import static dev.fermata.testkit.ordered.Parcels.PARCELS;
import static dev.fermata.testkit.ordered.Parcels.RATES;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.ordered.Parcels.Ask;
import dev.fermata.testkit.ordered.Parcels.Parcel;
import dev.fermata.testkit.ordered.Parcels.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "resuming at every wait, in a namespace: {0}")
@ValueSource(booleans = {false, true})
class EveryKeyTest {
  private record Name(String name) {}

  private record Misfit(int ref, int grams) {}

  private static final Parcel BOOK = new Parcel("book", 30);
  private static final Parcel LAMP = new Parcel("lamp", 20);

  private final TestCluster cluster;

  EveryKeyTest(boolean resuming) {
    cluster =
        resuming
            ? TestCluster.resumingAtEveryWait(Parcels.class).in("post")
            : TestCluster.of(Parcels.class).changingEachMatch(RATES);
    cluster.put(PARCELS.at("cy"), BOOK, 2);
    cluster.put(PARCELS.at("ann"), BOOK);
    cluster.put(PARCELS.at("bob"), LAMP);
    cluster.put(PARCELS.at("dee"), new Parcel("pen", 10));
  }

  @Test
  void aPeekMergesAllKeysAndNoLaterChangeRewindsIt() {
    var run = start("heaviest", "", 3);
    cluster.put(PARCELS.at("eve"), new Parcel("anvil", 99));
    cluster.failOver();

    assertThat(resultOf(run)).isEqualTo("ann×1 cy×2 bob×1");
    assertThat(run.status().getRewinds()).isZero();
    run.recording().replaysWith(Parcels.class);
    assertThat(resultOf(start("heaviest", "", 9))).isEqualTo("eve×1 ann×1 cy×2 bob×1 dee×1");
  }

  @Test
  void whatItHasFoundIsTakenOnceAtItsKey() {
    var first = start("deliver", "lamp", 1);
    var second = start("deliver", "lamp", 1);

    assertThat(resultOf(first)).isEqualTo("bob");
    assertThat(resultOf(second)).isEqualTo("gone");
    assertThat(cluster.count(PARCELS.at("bob"))).isZero();
  }

  @Test
  void aReadOnlyWorkflowReadsAllKeysInItsOneSnapshot() {
    var run = start("report", "book", 3);
    cluster.take(PARCELS.at("ann"), BOOK, 1);
    cluster.put(PARCELS.at("eve"), new Parcel("anvil", 99));
    cluster.failOver();

    assertThat(resultOf(run)).isEqualTo("ann×1 cy×2; ann×1 cy×2 bob×1; 1");
    run.recording().replaysWith(Parcels.class);
  }

  @Test
  void noOtherWorkflowMayReadThem() {
    assertThat(start("unclaimed", "", 1).ending().getDetail()).contains("Use peekFirst");
  }

  @Test
  void aFieldThatTheConstructorChangesIsOrderedAsItIsRead() {
    var asStored = Channels.named("tags", Name.class);
    cluster.put(asStored.at("1"), new Name("Z"));
    cluster.put(asStored.at("2"), new Name("b"));
    cluster.put(asStored.at("3"), new Name("C"));

    assertThat(resultOf(start("firstTags", "", 2))).isEqualTo("b×1 c×1");
  }

  @Test
  void aMalformedTuplePausesItOnlyWithinItsRange() {
    cluster.put(Channels.named("parcels", Misfit.class).at("odd"), new Misfit(1, 25));

    assertThat(resultOf(start("heaviest", "", 2))).isEqualTo("ann×1 cy×2");
    assertThat(resultOf(start("heaviestSound", "", 3))).isEqualTo("ann×1 cy×2 bob×1");
    assertThat(start("heaviest", "", 3).paused().getDetail()).contains("'parcels' at 'odd'");
  }

  @Test
  void aTupleThatCameAfterAMailIsAReplyToIt() {
    var run = pollForANote();
    cluster.put(NOTES.at("dana"), new Text("yes"));
    changeTheRate();

    assertThat(run.paused().getReason()).isEqualTo("conflict");
  }

  @Test
  void anOlderOneIsData() {
    cluster.put(NOTES.at("dana"), new Text("always"));
    var run = pollForANote();
    changeTheRate();

    assertThat(resultOf(run)).isEqualTo("high");
  }

  private Run pollForANote() {
    cluster.put(RATES.at(""), new Text("low"));
    cluster.stub(Parcels.MAIL, Text.class).answer(it -> it);
    return start("polled", "", 1);
  }

  private void changeTheRate() {
    cluster.skip(ofMinutes(3));
    cluster.take(RATES.at(""), new Text("low"), 1);
    cluster.put(RATES.at(""), new Text("high"));
    cluster.skip(ofMinutes(30));
  }

  private Run start(String type, String ref, int limit) {
    var run = cluster.start(type, new Ask(ref, limit));
    cluster.skip(ofSeconds(10));
    return run;
  }

  private String resultOf(Run run) {
    cluster.skip(ofMinutes(5));
    return run.result(String.class);
  }
}
