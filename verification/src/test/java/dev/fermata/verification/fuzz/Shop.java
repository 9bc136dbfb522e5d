package dev.fermata.verification.fuzz;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Program;
import dev.fermata.examples.tidewell.Purchase;
import dev.fermata.lane.Lane;
import dev.fermata.memory.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Tidewell in mid-trade, so that inputs meet tuples, journals and open calls. */
final class Shop {
  static final ByteString JAR = Program.pack(List.of(Purchase.class));
  static final String STOCK =
      """
      {"put": [{"channel": "stock", "key": "i", "tuple": {}, "count": 100000},
      {"channel": "escrow", "key": "b", "tuple": {}, "count": 100000},
      {"channel": "notes", "key": "a", "tuple": {"n": 1.5, "s": ["é", null]}},
      {"channel": "notes", "key": "b", "tuple": {"n": 2}}, {"channel": "notes", "key": "b", "tuple": {"n": 3}}]}""";
  static final String TAKE =
      """
      {"take": [{"channel": "notes", "key": "b", "match": {"n": 2}, "count": 1}],
      "put": [{"channel": "notes", "key": "b", "tuple": {"n": 2, "o": {"p": true}}}]}""";
  static final String ORDER =
      """
      {"buyer": "b", "lines": [{"item": "i", "quantity": 2, "price": 5}], "minQuotes": 1,
      "suppliers": [{"name": "s", "keyed": true}], "quoteTimeoutMs": 30000, "approvalTimeoutMs": 86400000}""";

  private static final long TIMEOUT_MILLIS = 60_000;
  private static final ByteString YES =
      json(
          """
          {"ref": "r", "amount": 9, "terms": "", "ok": true, "approved": true}""");

  /** The reply tokens of the approvals, which stay open. */
  final List<String> tokens = new ArrayList<>();

  static ByteString json(String text) {
    return Json.canonical(ByteString.copyFromUtf8(text));
  }

  CallTransport services(Loop loop) {
    return (post, then) -> {
      boolean later = post.service().equals("approver");
      if (later) {
        tokens.add(post.replyToken());
      }
      loop.after(1, () -> then.accept(new CallTransport.Responded(later ? 202 : 200, YES)));
    };
  }

  /** Leaves one purchase committed, and the others waiting for their approvals. */
  void open(Scheduler time, Lane lane) {
    var url = "http://partners";
    var services = Map.of("supplier", url, "credit", url, "approver", url, "auditor", url);
    Shop.<Admin.Deployed>done(time, then -> lane.admin().deploy(JAR, services, then));
    Shop.<Status>done(time, then -> lane.clientService().transact("stock", json(STOCK), then));
    Shop.<Status>done(time, then -> lane.clientService().transact("take", json(TAKE), then));
    for (var id : List.of("po1", "po2", "po3", "po4")) {
      Shop.<Status>done(
          time, then -> lane.clientService().start(id, "purchase", json(ORDER), "", then));
    }
    time.runFor(3_000);
    lane.clientService().reply(tokens.getFirst(), 200, YES, _ -> {});
    time.runFor(500);
  }

  static <T> T done(Scheduler time, Consumer<Consumer<Outcome<T>>> start) {
    var outcome = time.await(TIMEOUT_MILLIS, start);
    if (outcome instanceof Outcome.Done<T>(var value)) {
      return value;
    }
    throw new AssertionError("expected success, but got " + outcome);
  }
}
