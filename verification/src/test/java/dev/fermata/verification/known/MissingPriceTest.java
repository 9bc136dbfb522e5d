package dev.fermata.verification.known;

import static dev.fermata.verification.known.Ambiguities.BUYER;
import static dev.fermata.verification.known.Ambiguities.PRICES;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Ambiguities.Price;
import dev.fermata.verification.known.Ambiguities.Text;
import org.junit.jupiter.api.Test;

/** A price that a workflow read before its reply is taken away, and put back. */
class MissingPriceTest {
  private static final Text YES = new Text("yes");
  private static final Price PRICE = new Price(1);

  @Test
  void theRewoundRunWaitsForIt() {
    var run = afterThePriceHasReturned();

    assertThat(run.status().getPaused().getDetail()).isEmpty();
    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  private static Run afterThePriceHasReturned() {
    var cluster = TestCluster.of(Ambiguities.class);
    var desk = cluster.stub(Ambiguities.HOLD, Text.class);
    cluster.put(PRICES, PRICE);
    var run = cluster.start("pollsUntilADeadline", new Text(""));
    run.send(BUYER, "1", YES);
    cluster.take(PRICES, PRICE, 1);
    desk.next().answer(YES);
    cluster.skip(ofSeconds(5));
    cluster.put(PRICES, PRICE);
    cluster.skip(ofSeconds(5));
    return run;
  }
}
