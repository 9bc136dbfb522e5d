package dev.fermata.verification.membership;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.examples.tidewell.Purchase;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Tidewell's purchase on a {@link Fleet}, with stubs for its services. */
final class Shop {
  private static final int KEYS = 100;
  private static final ByteString ANY_ANSWER =
      copyFromUtf8("{\"amount\":120,\"approved\":true,\"ok\":true,\"ref\":\"r-1\"}");
  private static final String SUPPLIERS =
      IntStream.range(0, 10)
          .mapToObj("{\"name\":\"s%d\",\"keyed\":true}"::formatted)
          .collect(joining(","));

  long quoteMillis = 20;
  long approvalMillis = 200;
  int started;
  int committed;

  private final Fleet fleet;
  private final Clients clients;

  Shop(Fleet fleet) {
    this.fleet = fleet;
    this.clients = new Clients(fleet);
  }

  /** Starts and founds the fleet's nodes, deploys the purchase, and stocks the shop. */
  void open(int nodes, int shards) {
    fleet.services = loop -> (call, then) -> serve(call, loop, then);
    IntStream.rangeClosed(1, nodes).forEach(n -> fleet.add("n" + n));
    assertThat(fleet.found("n1", shards, 3)).isInstanceOf(Outcome.Done.class);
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

  void buy() {
    clients.run(
        "po-" + ++started,
        "purchase",
        order(),
        it -> committed += it.getEnding().getCommitted() ? 1 : 0);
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
      caller.after(quoteMillis, () -> then.accept(new CallTransport.Responded(200, ANY_ANSWER)));
      return;
    }
    caller.after(1, () -> then.accept(new CallTransport.Responded(202, ByteString.EMPTY)));
    Clients.Request<Receipt> approve =
        (service, done) -> service.reply(call.replyToken(), 200, ANY_ANSWER, done);
    fleet.scheduler.after(approvalMillis, () -> clients.ask(approve, _ -> {}));
  }
}
