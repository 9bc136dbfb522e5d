package dev.fermata.verification.membership;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.examples.tidewell.Purchase;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Counts what Tidewell's purchase costs on three nodes, in virtual time. A change that makes it
 * cheaper should lower a bound, and one that adds a message or a lookup should say why.
 */
class PurchaseCountsTest {
  /** For each purchase. Each is about a sixth above the count, which follows timings a little. */
  private static final Map<String, Double> BOUNDS =
      Map.of(
          "commands", 11.0,
          "logged bytes", 7_500.0,
          "stored keys", 10.5,
          "stored bytes", 7_500.0,
          "lookups", 5.7,
          "packets of replication", 15.0,
          "packets for positions", 9.2,
          "packets of requests", 12.0);

  private static final int PURCHASES = 2_400;
  private static final int PER_MILLI = 2;
  private static final int KEYS = 100;
  private static final long APPROVAL_MILLIS = 200;
  private static final ByteString ANY_ANSWER =
      copyFromUtf8("{\"amount\":120,\"approved\":true,\"ok\":true,\"ref\":\"r-1\"}");
  private static final String SUPPLIERS =
      IntStream.range(0, 10)
          .mapToObj("{\"name\":\"s%d\",\"keyed\":true}"::formatted)
          .collect(joining(","));

  private final Map<String, Long> counts = new TreeMap<>();
  private final Fleet fleet = new Fleet(1, 0);
  private final Clients clients = new Clients(fleet);
  private int committed;

  @Test
  void aPurchaseKeepsToItsBudgetOfCommandsPacketsKeysAndLookups() {
    open();
    counts.clear();

    for (int n = 1; n <= PURCHASES; n++) {
      clients.run(
          "po-" + n, "purchase", order(), it -> committed += it.getEnding().getCommitted() ? 1 : 0);
      fleet.scheduler.runFor(n % PER_MILLI == 0 ? 1 : 0);
    }
    fleet.scheduler.runUntil(() -> committed == PURCHASES, 10_000);
    fleet.observer = _ -> {};
    fleet.scheduler.runFor(5_000); // All is saved by then.

    assertThat(committed).isEqualTo(PURCHASES);
    assertThat(BOUNDS)
        .allSatisfy(
            (name, bound) ->
                assertThat((double) counts.getOrDefault(name, 0L) / PURCHASES)
                    .as(name)
                    .isPositive()
                    .isLessThanOrEqualTo(bound));
  }

  private void open() {
    fleet.logs = new LogMeter(this::count)::around;
    fleet.services = loop -> (call, then) -> serve(call, loop, then);
    fleet.observer = this::count;
    List.of("n1", "n2", "n3").forEach(fleet::add);
    assertThat(fleet.found("n1", 6, 3)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    var url = "http://stubs.invalid";
    var services = Map.of("supplier", url, "credit", url, "approver", url, "auditor", url);
    var jar = Program.pack(List.of(Purchase.class));
    Outcome<Admin.Deployed> deployed =
        fleet.await(then -> fleet.admin("n1").deploy(jar, services, then));
    assertThat(deployed).isInstanceOf(Outcome.Done.class);
    var put = "{\"channel\":\"%s\",\"key\":\"k%d\",\"tuple\":{},\"count\":1000000000}";
    var supplies =
        IntStream.range(0, KEYS)
            .mapToObj(key -> put.formatted("stock", key) + "," + put.formatted("escrow", key))
            .collect(joining(",", "{\"put\":[", "]}"));
    clients.<Status>await(
        (service, then) -> service.transact("supplies", copyFromUtf8(supplies), then));
  }

  private String order() {
    return """
    {"buyer":"k%d","lines":[{"item":"k%d","quantity":2,"price":1250}],"suppliers":[%s],
     "minQuotes":1,"quoteTimeoutMs":30000,"approvalTimeoutMs":86400000}
    """
        .formatted(skewedKey(), skewedKey(), SUPPLIERS)
        .replaceAll("\\s", "");
  }

  private int skewedKey() {
    return (int) Math.pow(KEYS, fleet.random.nextDouble());
  }

  /** The approver posts its answer later, to any node. */
  private void serve(CallTransport.Post call, Loop caller, Consumer<CallTransport.Result> then) {
    if (!call.operation().equals("approve")) {
      caller.after(20, () -> then.accept(new CallTransport.Responded(200, ANY_ANSWER)));
      return;
    }
    caller.after(1, () -> then.accept(new CallTransport.Responded(202, ByteString.EMPTY)));
    Clients.Request<Receipt> approve =
        (service, done) -> service.reply(call.replyToken(), 200, ANY_ANSWER, done);
    fleet.scheduler.after(APPROVAL_MILLIS, () -> clients.ask(approve, _ -> {}));
  }

  private void count(Packet packet) {
    if (packet.hasReplication()) {
      count("packets of replication", 1);
    } else if (packet.hasIncrement() || packet.hasOffer()) {
      count("packets for positions", 1);
    } else {
      count("packets of requests", 1);
    }
  }

  private void count(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }
}
