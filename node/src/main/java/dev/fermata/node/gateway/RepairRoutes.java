package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.DEPLOY;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.WorkflowExport;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** The routes by which an operator pauses, resumes or migrates a workflow, or answers its call. */
record RepairRoutes(InspectionExecutor inspectionExecutor, Supplier<Guard> guards) {

  List<Route> routes(Stamping stamping) {
    return List.of(
        new Route(NAMESPACE, DEPLOY, PUT, "/v1/admin/pauses/{id}", stamping.of(this::pause)),
        new Route(NAMESPACE, DEPLOY, DELETE, "/v1/admin/pauses/{id}", stamping.of(this::resume)),
        new Route(NAMESPACE, DEPLOY, POST, "/v1/admin/retries/{id}", stamping.of(this::retry)),
        new Route(NAMESPACE, DEPLOY, POST, "/v1/admin/migrations", stamping.of(this::migrate)),
        new Route(NAMESPACE, DEPLOY, POST, "/v1/admin/answers/{id}", this::answer));
  }

  private void pause(Exchange exchange, Stamp stamp) {
    var labels = exchange.labelsBeside("stamp");
    intervene(exchange, id -> Intervention.pause(id).ifLabelled(labels).stamped(stamp));
  }

  private void resume(Exchange exchange, Stamp stamp) {
    var reason = Parameters.pauseReason(exchange.parameter("reason"));
    var labels = exchange.labelsBeside("stamp", "reason", "pause", "waive", "accept");
    var pause = Objects.requireNonNullElse(exchange.parameter("pause"), "");
    boolean waive = Parameters.flag("waive", exchange.parameter("waive"));
    boolean accept = Parameters.flag("accept", exchange.parameter("accept"));
    if (waive && accept) {
      throw new IllegalArgumentException("Give either waive or accept, but not both.");
    } else if (pause.isEmpty() && (waive || accept || exchange.parameter("pause") != null)) {
      throw new IllegalArgumentException(
          "Name the pause that you have read with ?pause=, the 'paused.id' of its status.");
    }
    Function<String, Intervention> resume =
        accept ? Intervention::accept : waive ? Intervention::waive : Intervention::resume;
    intervene(
        exchange,
        id ->
            resume.apply(id).ifPausedAs(reason).ifInPause(pause).ifLabelled(labels).stamped(stamp));
  }

  private void retry(Exchange exchange, Stamp stamp) {
    var labels = exchange.labelsBeside("stamp", "reason", "call");
    var call = Objects.requireNonNullElse(exchange.parameter("call"), "");
    var reason = Parameters.pauseReason(exchange.parameter("reason"));
    intervene(
        exchange,
        id -> Intervention.retry(id, call).ifPausedAs(reason).ifLabelled(labels).stamped(stamp));
  }

  private static void intervene(Exchange exchange, Function<String, Intervention> asked) {
    exchange.tenant().intervene(exchange.subject(), asked, ClientRoutes.withStatus(exchange, 200));
  }

  private void migrate(Exchange exchange, Stamp stamp) {
    var form = JsonBody.ofBody(exchange.body(), List.of("ids", "dryRun", "allowRepeats", "to"));
    exchange
        .tenant()
        .migrate(
            form.items("ids").stream().map(id -> JsonBody.text("ids", id)).toList(),
            new Migrator.Options(
                form.flag("dryRun"),
                form.flag("allowRepeats"),
                stamp,
                exchange.labelsBeside("stamp"),
                Objects.requireNonNullElse(form.optionalText("to"), "")),
            exchange.whenDone(results -> exchange.answer(200, document(results))));
  }

  private static ByteString document(List<MigrationResult> results) {
    return Documents.object(
        json -> {
          json.writeArrayFieldStart("results");
          for (var result : results) {
            json.writeStartObject();
            json.writeStringField("id", Namespace.localName(result.id()));
            json.writeStringField(
                "outcome", result.kind().name().toLowerCase(Locale.ROOT).replace('_', '-'));
            Documents.writeIfAny(
                json, "detail", Namespace.of(result.id()).readable(result.detail()));
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  /** Answers a call by hand. The key is required, or a retry could answer the next call too. */
  private void answer(Exchange exchange) {
    var key = exchange.parameter("key");
    if (key == null) {
      throw new IllegalArgumentException("Name the call with ?key=, its Fermata-Call.");
    }
    int status = Parameters.replyStatus(exchange.parameter("status"));
    var body = exchange.body();
    if (status / 100 == 2 && !body.isEmpty() && !"text".equals(exchange.parameter("format"))) {
      var _ = Json.parse(body);
    }
    exchange
        .tenant()
        .inspect(
            exchange.subject(),
            exchange.whenDone(
                workflowExport ->
                    inspectionExecutor.prepare(
                        exchange,
                        () -> plan(exchange, workflowExport, key, status, body),
                        Runnable::run)));
  }

  /** Checks the answer by replaying the program, and returns the task for the lane to run. */
  private Runnable plan(
      Exchange exchange, WorkflowExport workflowExport, String key, int status, ByteString body) {
    var call = workflowExport.findCall(key);
    if (call == null) {
      return () -> exchange.refuse(new Problem(404, "The workflow has no call with that key."));
    }
    var problem =
        status / 100 == 2 ? problemWith(workflowExport, call, body) : Optional.<String>empty();
    if (problem.isPresent()) {
      // Only the first answer is recorded, so one that the program cannot read is refused here.
      var why = "The program could not read this answer, so it is not recorded. " + problem.get();
      return () -> exchange.refuse(new Problem(400, why));
    }

    return () ->
        exchange
            .tenant()
            .answerByHand(
                exchange.subject(), call, status, body, ReplyRoutes.withReceipt(exchange));
  }

  private Optional<String> problemWith(
      WorkflowExport workflowExport, ByteString call, ByteString body) {
    try {
      return guards
          .get()
          .call(
              new Usage(""),
              Reports.REPLAY_LIMITS,
              () -> workflowExport.problemWithAnswer(call, body));
    } catch (Overrun _) {
      return Optional.empty();
    }
  }
}
