package dev.fermata.node.gateway;

import static dev.fermata.node.security.Role.READ;
import static dev.fermata.node.security.Role.SUBMIT;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.protobuf.ByteString;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.triggers.Triggers;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The routes for clients: workflows, transactions and reads. */
final class ClientRoutes {
  private static final int DEFAULT_ROWS = 1_000;
  private static final AsciiString TRACE = AsciiString.cached("traceparent");

  private record StartForm(String type, ByteString input) {
    static StartForm of(ByteString body) {
      var form = JsonBody.ofBody(body, List.of("type", "input"));
      var input = form.stored("input");
      return new StartForm(form.text("type"), input);
    }
  }

  private record ReadForm(List<Query> queries, int limit, @Nullable String after) {
    static ReadForm of(ByteString body) {
      var form = JsonBody.ofBody(body, List.of("queries", "limit", "after", "at"));
      var queries =
          form.objects("queries", "A query", List.of("channel", "key", "match")).stream()
              .map(ClientRoutes::query)
              .toList();
      var after =
          form.has("at") && !form.has("after")
              ? Snapshots.firstPageAt(SerialOrder.parse(form.text("at")), queries)
              : form.optionalText("after");
      return new ReadForm(queries, form.count("limit", DEFAULT_ROWS, Snapshots.MAX_ROWS), after);
    }
  }

  private final ClientService clientService;
  private final BodyParser bodies;

  ClientRoutes(ClientService clientService, BodyParser bodies) {
    this.clientService = clientService;
    this.bodies = bodies;
  }

  List<Route> routes() {
    return List.of(
        new Route(SUBMIT, PUT, "/v1/workflows/{id}", this::start),
        new Route(READ, GET, "/v1/workflows/{id}", this::status),
        new Route(SUBMIT, DELETE, "/v1/workflows/{id}", this::cancel),
        new Route(SUBMIT, PUT, "/v1/transactions/{id}", this::transact),
        new Route(READ, POST, "/v1/reads", this::read),
        new Route(READ, GET, "/v1/changes", this::changes),
        new Route(READ, GET, "/v1/placement", this::placement));
  }

  private void start(Exchange exchange) {
    var trace = Parameters.trace(exchange.header(TRACE));
    bodies.parseStart(
        exchange,
        StartForm::of,
        withStatus(exchange, 202),
        (admitted, form) -> admitted.start(form.type(), form.input(), trace));
  }

  private void status(Exchange exchange) {
    long waitMillis = Parameters.waitMillis(exchange.parameter("wait"));
    Consumer<Status> answer =
        status -> {
          if (exchange.lacksRoomFor(status.getSerializedSize())) {
            exchange.refuseForLackOfRoom();
          } else {
            exchange.answer(200, Documents.status(status));
          }
        };
    clientService.status(exchange.subject(), waitMillis, exchange.whenDone(answer));
  }

  private void cancel(Exchange exchange) {
    var reason = Parameters.pauseReason(exchange.parameter("reason"));
    var cancel = Intervention.cancel(exchange.subject()).ifPausedAs(reason);
    clientService.intervene(
        cancel.ifLabelled(exchange.labelsBeside("reason")), withStatus(exchange, 200));
  }

  private void transact(Exchange exchange) {
    bodies.parseStart(
        exchange,
        body -> ClientService.checkTransaction(transaction(body)),
        withStatus(exchange, 200),
        ClientService.Admitted::transact);
  }

  private static ClientService.TransactionBody transaction(ByteString body) {
    var json = JsonText.of(body);
    Triggers.checkLeftAlone(json);
    return ClientService.TransactionBody.of(json);
  }

  static Consumer<Outcome<Status>> withStatus(Exchange exchange, int code) {
    return exchange.whenDone(
        status ->
            exchange.answer(code, status.getSerializedSize(), () -> Documents.status(status)));
  }

  private void read(Exchange exchange) {
    bodies.parse(exchange, ReadForm::of, form -> read(exchange, form, form.limit()));
  }

  private void read(Exchange exchange, ReadForm form, int limit) {
    Consumer<Snapshots.Reading> answer =
        page ->
            exchange.answerWithPage(
                Documents.reading(page),
                page.results().stream().mapToInt(List::size).sum(),
                fewer -> read(exchange, form, fewer));
    clientService.read(form.queries(), limit, form.after(), exchange.whenDone(answer));
  }

  private static Query query(JsonBody form) {
    var channel = Limits.channel(form.text("channel"), form.has("key") ? form.text("key") : "");
    var pattern =
        form.has("match") ? Patterns.ofMatch(channel, form.value("match")) : Patterns.any(channel);
    return Query.newBuilder().setPattern(pattern).setEveryKey(!form.has("key")).build();
  }

  private void changes(Exchange exchange) {
    var channel = exchange.parameter("channel");
    if (channel == null) {
      throw new IllegalArgumentException("Name the channel to follow, as in ?channel=orders.");
    }
    var request =
        new ChangeFeed.Request(
            Limits.channel(channel, "").getName(),
            Parameters.after(exchange.parameter("after")),
            Parameters.limit(exchange.parameter("limit"), DEFAULT_ROWS),
            Parameters.waitMillis(exchange.parameter("wait")));
    changes(exchange, request);
  }

  private void changes(Exchange exchange, ChangeFeed.Request request) {
    Consumer<ChangeFeed.Page> answer =
        page -> {
          int rows = page.commits().stream().mapToInt(AppliedCommit::getDeltasCount).sum();
          exchange.answerWithPage(
              Documents.changes(page),
              Math.min(rows, request.limit()),
              fewer ->
                  changes(
                      exchange,
                      new ChangeFeed.Request(request.channel(), request.after(), fewer, 0)));
        };
    clientService.changes(request, exchange.whenDone(answer));
  }

  private void placement(Exchange exchange) {
    var key = exchange.parameter("key");
    var workflow = exchange.parameter("workflow");
    var subject = key == null ? workflow : key;
    if (subject == null || (key != null && workflow != null)) {
      throw new IllegalArgumentException("Give either ?key=KEY or ?workflow=ID.");
    }
    Consumer<Integer> answer =
        shard -> exchange.answer(200, Documents.object(j -> j.writeNumberField("shard", shard)));
    exchange.whenDone(answer).accept(clientService.shardOf(subject));
  }
}
