package dev.fermata.node.gateway;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.fermata.core.tuple.Json;
import dev.fermata.http.Request;
import dev.fermata.http.Response;
import dev.fermata.node.security.AuditLog;
import dev.fermata.node.security.AuditLogs;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Records every request of an {@linkplain Route#isAudited audited} route, and every request that is
 * refused for who sent it. No record holds a token or a request's body, which may be secret.
 */
final class RequestAudit {
  private static final int MAX_RESULT_BYTES = 2_000;
  private static final int SYNC_SECONDS = 5;

  /** What a namespace's response says of the action. Any other field may hold a team's data. */
  private static final Set<String> RECORDED_FIELDS =
      Set.of("id", "name", "state", "program", "hash", "types", "results", "outcome", "repeat");

  private static final Problem UNRECORDED =
      new Problem(
          503, "This node cannot write its audit log, so it did nothing. Ask another node.");

  private static final AtomicLong REQUESTS = new AtomicLong();

  private final AuditLogs logs;
  private final AccessMode accessMode;
  private final Executor lane;

  RequestAudit(AuditLogs logs, AccessMode accessMode, Executor lane) {
    this.lane = lane;
    this.logs = logs;
    this.accessMode = accessMode;
  }

  /**
   * Records a refusal. It logs the route, since the path is untrusted and may hold a reply token.
   */
  void refused(Request request, Route route, Problem problem) {
    refused(
        describe(request, RequestAuthorizer.holder(accessMode, request), route.template()),
        problem);
  }

  /** The same for a request that its token has let in, such as one that lacks a grant. */
  void refused(Request request, Route route, Principal principal, Problem problem) {
    refused(describe(request, principal, route.template()), problem);
  }

  private void refused(ObjectNode facts, Problem problem) {
    ObjectNode record = AuditLog.newRecord("refused").setAll(facts);
    logs.refusals().add(record.put("status", problem.status()).put("why", problem.detail()));
  }

  /** Whether a request may be served now. One that needs a record waits until the log has room. */
  boolean hasRoomFor(Route route, Principal principal) {
    return !route.isAudited() || logOf(principal).isKeepingUp();
  }

  private AuditLog logOf(Principal principal) {
    return principal.rulesCluster() ? logs.actions() : logs.teams();
  }

  /**
   * Records the request before it may take effect, and then its answer. The target is never cut, or
   * padding could hide its end. HTTP limits it to 16 KiB.
   */
  void admitted(Request request, Route route, Exchange exchange) {
    if (!route.isAudited()) {
      return;
    }
    var target = request.target();
    var path = Parameters.path(target);
    var log = logOf(exchange.principal());
    var facts =
        describe(request, exchange.principal(), path).put("request", REQUESTS.incrementAndGet());
    var synced = log.sync(AuditLog.newRecord("requested").setAll(facts));
    exchange.handleThrough(action -> actOnceSynced(synced, exchange, action));
    exchange.onResponse(
        response -> {
          ObjectNode record = AuditLog.newRecord("answered").setAll(facts);
          record.put("status", response.status());
          // Details are left out for a refusal, whose query may hold a password.
          if (response.status() < 300) {
            addDetails(record, route, target, response);
          }
          log.add(record);
        });
  }

  private void actOnceSynced(
      CompletableFuture<Boolean> synced, Exchange exchange, Runnable action) {
    var _ =
        synced
            .completeOnTimeout(false, SYNC_SECONDS, TimeUnit.SECONDS)
            .thenAccept(
                isOnDisk -> lane.execute(isOnDisk ? action : () -> exchange.refuse(UNRECORDED)));
  }

  /** A client's route answers with a workflow's own data, which no record may hold. */
  private static void addDetails(ObjectNode record, Route route, String target, Response response) {
    if (target.contains("?")) {
      record.put("query", target.substring(target.indexOf('?') + 1));
    }
    if (route.template().startsWith("/v1/admin/")
        && "application/json".contentEquals(response.type())
        && response.body().size() <= MAX_RESULT_BYTES) {
      var result =
          route.scope() == Scope.CLUSTER
              ? response.body()
              : withoutData(Json.parse(response.body())).canonical();
      record.putRawValue("result", new RawValue(result.toStringUtf8()));
    }
  }

  private static Json withoutData(Json json) {
    return switch (json) {
      case Json.Fields(var fields) -> {
        var kept = new TreeMap<>(fields);
        kept.keySet().retainAll(RECORDED_FIELDS);
        kept.replaceAll((_, value) -> withoutData(value));
        yield new Json.Fields(kept);
      }
      case Json.Items(var items) ->
          new Json.Items(items.stream().map(RequestAudit::withoutData).toList());
      default -> json;
    };
  }

  private static ObjectNode describe(Request request, Principal principal, String path) {
    return describe(request, principal.holder(), path)
        .put("namespace", principal.namespace().name());
  }

  private static ObjectNode describe(Request request, @Nullable String holder, String path) {
    var facts = JsonNodeFactory.instance.objectNode();
    facts.put("holder", holder).put("from", request.remoteHost());
    return facts.put("method", request.method()).put("path", path);
  }
}
