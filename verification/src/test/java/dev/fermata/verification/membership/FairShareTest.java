package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A shop's transactions beside a batch, on nodes whose tasks each take the same virtual time. */
class FairShareTest {
  private static final long MICROS_PER_TASK = 100;
  private static final Namespace SHOP = Namespace.named("shop");

  private final Fleet fleet = Fleet.founded(1, 3, 6, 3);
  private int serial;

  FairShareTest() {
    fleet
        .machines
        .values()
        .forEach(it -> it.process.loops().forEach(loop -> loop.slowDown(MICROS_PER_TASK)));
  }

  @Test
  void aNeighboursBatchDelaysTheShopFarLessThanItsOwn() {
    double byItsOwn = new FairShareTest().slowdownByABatchOf(SHOP);
    assertThat(slowdownByABatchOf(Namespace.named("neighbour"))).isLessThan(byItsOwn / 10);
  }

  private double slowdownByABatchOf(Namespace namespace) {
    double alone = shopsMedianMicros();
    for (int i = 0; i < 3_000; i++) {
      keepPutting(namespace);
    }
    fleet.scheduler.runFor(2_000);
    return shopsMedianMicros() / alone;
  }

  private long shopsMedianMicros() {
    var micros = new ArrayList<Long>();
    for (int i = 0; i < 100; i++) {
      long sentAt = fleet.scheduler.micros();
      put(
          SHOP,
          outcome -> {
            assertThat(((Outcome.Done<Status>) outcome).value().getEnding().getCommitted())
                .isTrue();
            micros.add(fleet.scheduler.micros() - sentAt);
          });
      fleet.scheduler.runFor(20);
    }
    fleet.awaitThat("the shop has its acks", () -> micros.size() == 100);
    return micros.stream().sorted().toList().get(50);
  }

  private void keepPutting(Namespace namespace) {
    put(namespace, _ -> keepPutting(namespace));
  }

  private void put(Namespace namespace, Consumer<Outcome<Status>> then) {
    var id = "t" + serial++;
    var body =
        ByteString.copyFromUtf8(
            "{\"put\":[{\"channel\":\"notes\",\"key\":\"" + id + "\",\"tuple\":{}}]}");
    var node = fleet.node("n" + fleet.random.nextInt(1, 4));
    int lane = fleet.random.nextInt(node.loops().size());
    node.loops()
        .get(lane)
        .soon(() -> node.lane(lane).clientService().transact(namespace.stored(id), body, then));
  }
}
