package dev.fermata.testkit.ordered;

import static dev.fermata.testkit.ordered.Quotes.QUOTES;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.ordered.Quotes.Courier;
import dev.fermata.testkit.ordered.Quotes.Limit;
import dev.fermata.testkit.ordered.Quotes.Names;
import dev.fermata.testkit.ordered.Quotes.Pickup;
import dev.fermata.testkit.ordered.Quotes.Quote;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old pickups still carry a price, which their variant no longer declares. */
@ParameterizedClass(name = "old pickups: {0}")
@ValueSource(ints = {2, 40})
class VariantOrderTest {
  private record Priced(String type, int cents) {}

  private record OldQuote(String supplier, Priced shipping) {}

  private final TestCluster cluster = TestCluster.resumingAtEveryWait(Quotes.class);
  private final int oldPickups;

  VariantOrderTest(int oldPickups) {
    this.oldPickups = oldPickups;
    var asStored = Channels.named("quotes", OldQuote.class).at("lot");
    for (int n = 0; n < oldPickups; n++) {
      cluster.put(asStored, new OldQuote("old " + n, new Priced("Pickup", n * 501)));
    }
    cluster.put(QUOTES.at("lot"), new Quote("dear", new Courier(900)));
    cluster.put(QUOTES.at("lot"), new Quote("cheap", new Courier(500)));
    IntStream.range(0, 3)
        .forEach(n -> cluster.put(QUOTES.at("lot"), new Quote("" + n, new Pickup())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cheapest", "cheapestOfAll"})
  void theyComeLastWhateverTheLimit(String type) {
    var all = namesOf(start(type, 99));

    assertThat(all).hasSize(oldPickups + 5).startsWith("cheap", "dear");
    for (int rows = 1; rows <= 7; rows++) {
      assertThat(namesOf(start(type, rows))).isEqualTo(all.subList(0, rows));
    }
  }

  @Test
  void onlyACheaperCourierChangesTheAnswer() {
    var calm = start("cheapest", 1);
    cluster.put(QUOTES.at("lot"), new Quote("between", new Courier(700)));
    assertThat(namesOf(calm)).containsExactly("cheap");
    assertThat(calm.status().getRewinds()).isZero();
    calm.recording().replaysWith(Quotes.class);

    var overtaken = start("cheapest", 1);
    cluster.put(QUOTES.at("lot"), new Quote("late", new Courier(400)));
    assertThat(namesOf(overtaken)).containsExactly("late");
  }

  private Run start(String type, int rows) {
    var run = cluster.start(type, new Limit(rows));
    cluster.skip(ofSeconds(30));
    return run;
  }

  private List<String> namesOf(Run run) {
    cluster.skip(ofMinutes(5));
    return run.result(Names.class).names();
  }
}
