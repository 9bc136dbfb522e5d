package dev.fermata.testkit.ordered;

import static dev.fermata.testkit.ordered.Tenders.BIDS;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.ordered.Tenders.Ask;
import dev.fermata.testkit.ordered.Tenders.Bid;
import dev.fermata.testkit.ordered.Tenders.Grade;
import dev.fermata.testkit.ordered.Tenders.Text;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The large channel has an index, and its workflows have checkpoints and failovers. */
@ParameterizedClass(name = "large: {0}")
@ValueSource(booleans = {false, true})
class ReadFirstTest {
  private record Name(String name) {}

  private record Misfit(int name, long cents) {}

  private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
  private static final Bid A = new Bid("a", 10, Grade.BEST, NOON.plusMillis(500));
  private static final Bid B = new Bid("b", 20, Grade.POOR, NOON.plusSeconds(1));
  private static final Bid C = new Bid("c", 30, Grade.FAIR, NOON);

  private final TestCluster cluster;

  ReadFirstTest(boolean large) {
    cluster =
        large ? TestCluster.resumingAtEveryWait(Tenders.class) : TestCluster.of(Tenders.class);
    List.of(C, A, B).forEach(bid -> cluster.put(BIDS, bid));
    IntStream.range(0, large ? 40 : 0)
        .forEach(n -> cluster.put(BIDS, new Bid("x", 100 + n, Grade.POOR, Instant.EPOCH)));
  }

  @Test
  void itOrdersAsTheFieldsTypeDoes() {
    assertThat(resultOf(start("shortlist", "cents", false, 2))).isEqualTo("a b");
    assertThat(resultOf(start("shortlist", "grade", true, 2))).isEqualTo("a c");
    assertThat(resultOf(start("shortlist", "at", true, 3))).isEqualTo("b a c");
    assertThat(resultOf(start("privately", "", false, 2))).isEqualTo("c b");
  }

  @Test
  void aChangeBeyondItsLastTupleIsNoConflict() {
    var run = start("shortlist", "cents", false, 2);
    cluster.take(BIDS, C, 1);
    cluster.put(BIDS, new Bid("late", 21, Grade.POOR, NOON));

    assertThat(resultOf(run)).isEqualTo("a b");
    assertThat(run.status().getRewinds()).isZero();
    run.recording().replaysWith(Tenders.class);
  }

  @Test
  void aPhantomIsOne() {
    var run = start("shortlist", "cents", false, 2);
    cluster.put(BIDS, new Bid("late", 15, Grade.POOR, NOON));

    assertThat(resultOf(run)).isEqualTo("a late");
  }

  @Test
  void soIsASwapThatKeepsTheCountAndSoIsACopy() {
    var swapped = start("shortlist", "cents", false, 2);
    cluster.take(BIDS, A, 1);
    cluster.put(BIDS, new Bid("late", 5, Grade.POOR, NOON));
    assertThat(resultOf(swapped)).isEqualTo("late b");

    var copied = start("shortlist", "cents", false, 2);
    cluster.put(BIDS, B);
    assertThat(resultOf(copied)).isEqualTo("late b×2");
  }

  @Test
  void aShortListIsClaimedToItsEnd() {
    var run = start("shortlist", "cents", false, 1_000);
    cluster.put(BIDS, new Bid("last", 9_999, Grade.POOR, NOON));

    assertThat(resultOf(run)).startsWith("a b c").endsWith(" last");
  }

  @Test
  void tiesAreBrokenAsTheClaimBreaksThem() {
    for (int n = 0; n < 12; n++) {
      var run = start("shortlist", "cents", false, 2);
      cluster.put(BIDS, new Bid("tie" + n, 1, Grade.POOR, NOON));

      assertThat(resultOf(run)).isEqualTo(resultOf(start("shortlist", "cents", false, 2)));
    }
  }

  @Test
  void itSeesWhatTheWorkflowHasStaged() {
    assertThat(resultOf(start("afterStaging", "", false, 2))).isEqualTo("own c");
  }

  @Test
  void aReadOnlyWorkflowReadsItsSnapshot() {
    var run = start("report", "cents", false, 3);
    cluster.take(BIDS, B, 1);
    cluster.put(BIDS, new Bid("late", 5, Grade.POOR, NOON));

    assertThat(resultOf(run)).isEqualTo("a; a b c");
    assertThat(run.status().getRewinds()).isZero();
  }

  @Test
  void aFieldThatTheConstructorChangesIsOrderedAsItIsRead() {
    var asStored = Channels.named("tags", Name.class).at("");
    List.of("Z", "b", "M").forEach(name -> cluster.put(asStored, new Name(name)));
    var run = start("firstTag", "", false, 2);
    cluster.take(asStored, new Name("Z"), 1);
    cluster.put(asStored, new Name("c"));

    assertThat(resultOf(run)).isEqualTo("b c");
  }

  @Test
  void aMalformedTuplePausesItOnlyWithinItsRange() {
    cluster.put(Channels.named("bids", Misfit.class).at("lot"), new Misfit(1, 25));

    assertThat(resultOf(start("shortlist", "cents", false, 2))).isEqualTo("a b");
    assertThat(start("shortlist", "cents", false, 3).paused().getReason())
        .isEqualTo("malformed-tuple");
  }

  @Test
  void aTupleThatItFindsIsAReplyLikeAnyOther() {
    var desk = cluster.stub(Tenders.MAIL, Text.class);
    desk.answer(it -> it);
    var run = start("polled", "", false, 1);
    cluster.put(Tenders.VERDICTS, new Text("yes"));
    cluster.skip(ofMinutes(3));
    cluster.take(BIDS, A, 1);
    cluster.skip(ofMinutes(30));

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(cluster.readAll(Tenders.AWARDS)).isEmpty();
  }

  @Test
  void anInboxIsSortedByALabel() {
    var dues = List.of("1000", "", "900", "2027-01-05T12:00:00.5Z", "2027-01-05T12:00:00Z", "z,-1");
    dues.forEach(due -> cluster.start("due " + due, "waits", "{\"due\": \"" + due + "\"}"));

    assertThat(cluster.labelled("clerk", "dana", "due"))
        .map(id -> dues.indexOf(id.substring(4)))
        .containsExactly(5, 2, 0, 4, 3, 1);
    assertThat(cluster.labelled("clerk", "dana", "-due"))
        .map(id -> dues.indexOf(id.substring(4)))
        .containsExactly(5, 3, 4, 0, 2, 1);
  }

  @Test
  void aLabelWithoutAnEndComesLast() {
    var dues = List.of(Instant.MAX, NOON, Instant.MIN);
    dues.forEach(
        due -> cluster.start("" + dues.indexOf(due), "waits", "{\"due\": \"" + due + "\"}"));

    assertThat(cluster.labelled("clerk", "dana", "due")).containsExactly("2", "1", "0");
  }

  private Run start(String type, String field, boolean descends, int limit) {
    var run = cluster.start(type, new Ask(field, descends, limit));
    cluster.skip(ofMinutes(1).dividedBy(2));
    return run;
  }

  private String resultOf(Run run) {
    cluster.skip(ofMinutes(5));
    return run.result(String.class);
  }
}
