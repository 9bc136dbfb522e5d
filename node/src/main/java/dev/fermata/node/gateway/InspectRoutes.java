package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.DEPLOY;
import static dev.fermata.node.security.Role.READ;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.fermata.core.inspect.Coverage;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.tuple.Labels;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes by which the console and the command line inspect workflows. */
final class InspectRoutes {
  private static final int DEFAULT_WORKFLOWS = 50;
  private static final int MAX_WORKFLOWS = 250;

  private final InspectionExecutor inspectionExecutor;
  private final Supplier<Guard> guards;

  InspectRoutes(InspectionExecutor inspectionExecutor, Supplier<Guard> guards) {
    this.guards = guards;

    this.inspectionExecutor = inspectionExecutor;
  }

  List<Route> routes() {
    return List.of(
        new Route(NAMESPACE, READ, GET, "/v1/workflows", this::list),
        new Route(NAMESPACE, READ, GET, "/v1/inspections/{id}", this::inspect),
        new Route(NAMESPACE, DEPLOY, GET, "/v1/admin/journals/{id}", this::export));
  }

  private void list(Exchange exchange) {
    var labels =
        exchange.labelsBeside(
            "state", "type", "prefix", "paused", "reason", "program", "since", "until", "order",
            "after", "limit", "partial", "count");
    var browse =
        Browse.newBuilder()
            .addAllLabels(labels)
            .setState(state(exchange.parameter("state")))
            .setType(requireNonNullElse(exchange.parameter("type"), ""))
            .setPrefix(requireNonNullElse(exchange.parameter("prefix"), ""))
            .setAfter(requireNonNullElse(exchange.parameter("after"), ""))
            .setReason(requireNonNullElse(exchange.parameter("reason"), ""))
            .setProgram(requireNonNullElse(exchange.parameter("program"), ""))
            .setPaused(isOneOf(exchange, "paused", "true", "false", false))
            .setLimit(limit(exchange.parameter("limit")));
    boolean byIndex = browse.getPrefix().isEmpty() || !labels.isEmpty();
    var order = requireNonNullElse(exchange.parameter("order"), "");
    if (!List.of("", "newest", "id").contains(order)) {
      browse.setOrderLabel(labelOf(order)).setDescending(order.startsWith("-"));
    }
    browse.setCounted(isOneOf(exchange, "count", "true", "false", false));
    browse.setNewestFirst(order.equals("newest") || (byIndex && !order.equals("id")));
    wallMillis(exchange, "since").ifPresent(browse::setSinceWallMillis);
    wallMillis(exchange, "until").ifPresent(browse::setUntilWallMillis);
    if (!browse.getProgram().matches("[0-9a-f]{0,64}")) {
      throw new IllegalArgumentException("'program' must be the start of a hash, in hex.");
    }
    Consumer<Outcome<Page>> answer =
        answering(inspectionExecutor.forLists(), exchange, Reports::page);
    exchange.tenant().list(browse, coverage(exchange), answer);
  }

  private static String labelOf(String order) {
    if (!order.startsWith("label.") && !order.startsWith("-label.")) {
      throw new IllegalArgumentException("'order' must be newest, id, label.NAME or -label.NAME.");
    }
    return Labels.of(order.substring(order.indexOf('.') + 1), "").getName();
  }

  private void inspect(Exchange exchange) {
    exchange
        .tenant()
        .inspect(
            exchange.subject(),
            answering(
                inspectionExecutor,
                exchange,
                workflowExport -> Reports.inspection(workflowExport, guards.get())));
  }

  private void export(Exchange exchange) {
    Consumer<ByteString> send = bytes -> exchange.answer(200, "application/x-protobuf", bytes);
    exchange
        .tenant()
        .export(
            exchange.subject(),
            exchange.whenDone(
                export -> inspectionExecutor.prepare(exchange, export::toByteString, send)));
  }

  static <T> Consumer<Outcome<T>> answering(
      InspectionExecutor executor, Exchange exchange, Function<T, ByteString> report) {
    return exchange.whenDone(
        found ->
            executor.prepare(
                exchange, () -> report.apply(found), json -> exchange.answer(200, json)));
  }

  static Coverage coverage(Exchange exchange) {
    boolean partial = isOneOf(exchange, "partial", "true", "false", false);
    return partial ? Coverage.PARTIAL : Coverage.ALL_SHARDS;
  }

  /** Reads a two-valued parameter: true for {@code yes}, and {@code otherwise} if it is absent. */
  private static boolean isOneOf(
      Exchange exchange, String name, String yes, String no, boolean otherwise) {
    var text = requireNonNullElse(exchange.parameter(name), "");
    if (!List.of("", yes, no).contains(text)) {
      throw new IllegalArgumentException("'%s' must be %s or %s.".formatted(name, yes, no));
    }
    return text.isEmpty() ? otherwise : text.equals(yes);
  }

  private static OptionalLong wallMillis(Exchange exchange, String name) {
    var text = requireNonNullElse(exchange.parameter(name), "");
    try {
      return text.isEmpty()
          ? OptionalLong.empty()
          : OptionalLong.of(Math.max(0, Instant.parse(text).toEpochMilli()));
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "'" + name + "' must be a time such as 2027-01-05T12:00:00Z.", e);
    }
  }

  private static Browse.State state(@Nullable String text) {
    return switch (requireNonNullElse(text, "")) {
      case "" -> Browse.State.ANY;
      case "running" -> Browse.State.RUNNING;
      case "committed" -> Browse.State.COMMITTED;
      case "aborted" -> Browse.State.ABORTED;
      default ->
          throw new IllegalArgumentException("'state' must be running, committed or aborted.");
    };
  }

  static int limit(@Nullable String text) {
    if (text == null) {
      return DEFAULT_WORKFLOWS;
    }
    if (!text.matches("[1-9][0-9]{0,2}") || Integer.parseInt(text) > MAX_WORKFLOWS) {
      throw new IllegalArgumentException("'limit' must be from 1 to " + MAX_WORKFLOWS + ".");
    }
    return Integer.parseInt(text);
  }
}
