package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.READ;
import static dev.fermata.node.security.Role.SUBMIT;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.protobuf.ByteString;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.view.Stamps;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The routes for clients: workflows, transactions and reads. */
final class ClientRoutes {
  private static final int DEFAULT_ROWS = 1_000;
  private static final AsciiString TRACE = AsciiString.cached("traceparent");

  private static final List<String> QUERY_FIELDS =
      List.of("channel", "key", "match", "where", "order", "namespace");

  private record StartForm(String type, ByteString input) {
    static StartForm of(ByteString body) {
      var form = JsonBody.ofBody(body, List.of("type", "input"));
      var input = form.stored("input");
      return new StartForm(form.text("type"), input);
    }
  }

  private record ReadForm(
      List<Query> queries, int limit, @Nullable String after, int bytesBesideCursor) {
    static ReadForm of(Tenant tenant, ByteString body) {
      var form = JsonBody.ofBody(body, List.of("queries", "limit", "after", "at"));
      var queries =
          form.objects("queries", "A query", QUERY_FIELDS).stream()
              .map(query -> query(tenant, query))
              .toList();
      var after =
          form.has("at") && !form.has("after")
              ? Snapshots.firstPageAt(SerialOrder.parse(form.text("at")), queries)
              : form.optionalText("after");
      int limit = form.count("limit", DEFAULT_ROWS, Snapshots.MAX_ROWS);
      int cursorBytes = after != null && form.has("after") ? after.length() : 0;
      return new ReadForm(queries, limit, after, body.size() - cursorBytes);
    }
  }

  private final BodyParser bodies;
  private final Stamping stamping;

  ClientRoutes(BodyParser bodies, Stamping stamping) {
    this.stamping = stamping;
    this.bodies = bodies;
  }

  List<Route> routes() {
    return List.of(
        new Route(NAMESPACE, SUBMIT, PUT, "/v1/workflows/{id}", this::start),
        new Route(NAMESPACE, READ, GET, "/v1/workflows/{id}", this::status),
        new Route(NAMESPACE, SUBMIT, DELETE, "/v1/workflows/{id}", this::cancel),
        new Route(NAMESPACE, SUBMIT, PUT, "/v1/transactions/{id}", this::transact),
        new Route(NAMESPACE, READ, POST, "/v1/reads", Limits.MAX_READ_BYTES, this::read),
        new Route(NAMESPACE, READ, GET, "/v1/changes", this::changes),
        new Route(NAMESPACE, READ, GET, "/v1/placement", this::placement));
  }

  private void start(Exchange exchange) {
    var trace = Parameters.trace(exchange.header(TRACE));
    bodies.parseStart(
        exchange,
        StartForm::of,
        StartForm::type,
        StartForm::input,
        withStatus(exchange, 202),
        (admitted, form) -> admitted.start(form.type(), form.input(), trace));
  }

  private void status(Exchange exchange) {
    long waitMillis = Parameters.waitMillis(exchange.parameter("wait"));
    exchange.tenant().status(exchange.subject(), waitMillis, withStatus(exchange, 200));
  }

  /** A condition may turn false and true again, so a cancel that has one needs a stamp. */
  private void cancel(Exchange exchange) {
    var reason = Parameters.pauseReason(exchange.parameter("reason"));
    var labels = exchange.labelsBeside("reason", "stamp");
    BiConsumer<Exchange, Stamp> cancel =
        (it, stamp) ->
            it.tenant()
                .intervene(
                    it.subject(),
                    id ->
                        Intervention.cancel(id)
                            .ifPausedAs(reason)
                            .ifLabelled(labels)
                            .stamped(stamp),
                    withStatus(it, 200));
    if (reason.isEmpty() && labels.isEmpty()) {
      cancel.accept(exchange, Stamps.NONE);
    } else {
      stamping.of(cancel).accept(exchange);
    }
  }

  private void transact(Exchange exchange) {
    bodies.parseTransaction(
        exchange,
        exchange.tenant()::checkTransaction,
        withStatus(exchange, 200),
        Tenant.Admitted::transact);
  }

  static Consumer<Outcome<Status>> withStatus(Exchange exchange, int code) {
    return exchange.whenDone(
        status ->
            exchange.answer(code, status.getSerializedSize(), () -> Documents.status(status)));
  }

  private void read(Exchange exchange) {
    var tenant = exchange.tenant();
    bodies.parse(
        exchange,
        body -> ReadForm.of(tenant, body),
        form -> {
          if (form.bytesBesideCursor() > Route.MAX_JSON_BYTES) {
            exchange.refuse(new Problem(413, "The body may have 1 MiB at most, beside 'after'."));
          } else {
            read(exchange, form, form.limit());
          }
        });
  }

  private void read(Exchange exchange, ReadForm form, int limit) {
    Consumer<Snapshots.Reading> answer =
        page ->
            exchange.answerWithPage(
                Documents.reading(page),
                page.results().stream().mapToInt(List::size).sum(),
                fewer -> read(exchange, form, fewer));
    exchange.tenant().read(form.queries(), limit, form.after(), exchange.whenDone(answer));
  }

  private static Query query(Tenant tenant, JsonBody form) {
    var channel =
        tenant.channel(
            form.optionalText("namespace"),
            form.text("channel"),
            form.has("key") ? form.text("key") : "");
    var pattern =
        ClientQueries.pattern(
            channel,
            form.has("match") ? form.value("match") : null,
            form.has("where") ? form.value("where") : null,
            form.optionalText("order"));
    return Query.newBuilder().setPattern(pattern).setEveryKey(!form.has("key")).build();
  }

  private void changes(Exchange exchange) {
    var channel = exchange.parameter("channel");
    if (channel == null) {
      throw new IllegalArgumentException("Name the channel to follow, as in ?channel=orders.");
    }
    var request =
        new ChangeFeed.Request(
            exchange.namespace(),
            exchange.tenant().channel(exchange.parameter("namespace"), channel, "").getName(),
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
              Documents.changes(page, exchange.namespace()),
              Math.min(rows, request.limit()),
              fewer ->
                  changes(
                      exchange,
                      new ChangeFeed.Request(
                          exchange.namespace(), request.channel(), request.after(), fewer, 0)));
        };
    exchange.tenant().changes(request, exchange.whenDone(answer));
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
    exchange.whenDone(answer).accept(exchange.tenant().shardOf(subject));
  }
}
