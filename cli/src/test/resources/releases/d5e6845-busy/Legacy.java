package legacy;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Set;

/** The workflows in the backup besides Tidewell's. The backup holds their classes. */
public final class Legacy {
  public record Fan(int calls, int bytes, boolean park) {}

  public record Ask(int number, int bytes) {}

  public record Doc(String text) {}

  public record Key(String name) {}

  public record Price(BigDecimal amount, Set<String> tags) {}

  private static final Operation<Ask, Doc> FETCH = Operation.of("docs", "fetch", Doc.class);
  private static final Operation<Price, Doc> QUOTE = Operation.of("docs", "quote", Doc.class);
  private static final Operation<Key, Doc> SHIP = Operation.of("docs", "ship", Doc.class);
  private static final Channels<Key> SIGNALS = Channels.named("signals", Key.class);

  @Workflow
  public static long gather(Flow flow, Fan fan) {
    var asks = new ArrayList<Ask>();
    for (int i = 0; i < fan.calls(); i++) {
      asks.add(new Ask(i, fan.bytes()));
    }
    long sum = 0;
    for (int length :
        flow.forkEach(asks, (branch, ask) -> branch.call(FETCH.keyed(), ask).text().length())
            .join()) {
      sum += length;
    }
    if (fan.park()) {
      flow.take(SIGNALS.at(flow.id()));
    }
    return sum;
  }

  /** Its call's key depends on how the number and the set are encoded. */
  @Workflow
  public static String price(Flow flow, Key key) {
    var doc = flow.call(QUOTE, new Price(new BigDecimal("10.50"), Set.of("b", "c", "a")));
    flow.take(SIGNALS.at(flow.id()), Duration.ofDays(1));
    flow.callAfterCommit(SHIP, key);
    return doc.text();
  }

  @Workflow
  public static void doze(Flow flow, Key key) {
    flow.sleep(Duration.ofSeconds(4));
  }
}
