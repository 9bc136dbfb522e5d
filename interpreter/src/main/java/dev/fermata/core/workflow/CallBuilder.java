package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Participation;
import dev.fermata.core.schema.RetryPolicy;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.binding.HttpRequests;
import org.jspecify.annotations.Nullable;

/**
 * Builds the intents of one workflow's calls. They mostly come in rows to one operation, so its
 * names are checked and its retry policy is built only when they change.
 */
final class CallBuilder {
  private static final int MAX_NAME_CHARS = 200;

  private final Intent.Builder intent = Intent.newBuilder();
  private final Namespace namespace;
  private String storedService = "";
  private @Nullable String checkedService;
  private @Nullable String checkedOperation;
  private Retry retry = Retry.standard();

  /** Null for the standard one. */
  private @Nullable RetryPolicy policy;

  CallBuilder(Namespace namespace) {
    this.namespace = namespace;
  }

  /** Returns all of the intent but its key. Call {@link #finish} before any code of the program. */
  Intent.Builder begin(Operation<?, ?> operation, Record request) {
    if (!operation.name().equals(checkedOperation)) {
      var _ = name(HttpRequests.withoutPlaceholders(operation.name()));
      checkedOperation = operation.name();
    }
    var sent = HttpRequests.encode(operation, request);
    if (!operation.service().equals(checkedService)) {
      checkedService = name(operation.service());
      storedService = namespace.stored(checkedService);
    }
    var service = storedService;
    var body = Requests.message(sent.body());
    var options = operation.options();
    var business = options.keys().business().orElse(null);
    var sharedKey =
        business == null ? null : businessKey(service, operation, business.apply(request));

    intent.clear();
    intent
        .setKind(operation.resent() ? Intent.Kind.KEYED : Intent.Kind.ONCE)
        .setService(service)
        .setOperation(operation.name())
        .setQuestion(operation.isQuestion())
        .setRequest(body)
        .setTimeoutMillis(Requests.millis(operation.timeout()))
        .setKeepsTimeout(operation.timeout().isPositive());
    if (sent.http().getSerializedSize() > 0) {
      intent.setHttp(sent.http());
    }
    if (!options.onCancel().isEmpty()) {
      intent.setOnCancel(name(options.onCancel()));
    }
    if (!options.keys().lifetime().equals(Operation.Keys.STANDARD.lifetime())) {
      intent.setKeyLifetimeMillis(Requests.millis(options.keys().lifetime()));
    }
    if (sharedKey != null) {
      intent.setSharedKey(true).setBusinessKey(true).setIdempotencyKey(sharedKey);
    }
    if (options.endings().isPresent()) {
      if (sharedKey != null || !options.onCancel().isEmpty()) {
        throw new IllegalArgumentException(
            "%s/%s prepares, so it can have neither keyedBy nor onCancel."
                .formatted(operation.service(), operation.name()));
      }
      var endings = options.endings().get();
      intent.setPrepares(
          Participation.newBuilder()
              .setConfirm(name(endings.confirm()))
              .setRelease(name(endings.release())));
    }
    if (!options.retry().equals(retry)) {
      policy = options.retry().equals(Retry.standard()) ? null : policy(options.retry()).build();
      retry = options.retry();
    }
    return policy == null ? intent : intent.setRetry(policy);
  }

  /** The same for a prepare that is made once the workflow has returned. */
  Intent.Builder beginVote(Operation<?, ?> operation, Record request) {
    if (operation.options().endings().isEmpty()) {
      throw new IllegalArgumentException(
          "atCommit needs an operation that prepares. Add prepares() to %s/%s."
              .formatted(operation.service(), operation.name()));
    }
    boolean patient = operation.timeout().isZero();
    var vote = begin(patient ? operation.within(Prepares.VOTE_TIMEOUT) : operation, request);
    return vote.setPrepares(vote.getPrepares().toBuilder().setAtCommit(true).setPatient(patient));
  }

  Intent finish(ByteString key) {
    var call = intent.setCall(key).build();
    intent.clear(); // A request may be large.
    return call;
  }

  /**
   * Services remember what this returns, so it must never change. The stored name keeps the equal
   * keys of two namespaces apart.
   */
  private static String businessKey(
      String service, Operation<?, ?> operation, @Nullable Object key) {
    var json = key == null ? Json.Literal.NULL : Json.parse(Requests.encoded(key));
    if (json == Json.Literal.NULL || json.equals(new Json.Text(""))) {
      throw new IllegalArgumentException(
          "The business key of a call of %s/%s is null or empty."
              .formatted(operation.service(), operation.name()));
    }
    var scope = service + " " + operation.options().method() + " " + operation.name();
    return IdempotencyKeys.of(ByteString.copyFromUtf8(scope + " ").concat(json.canonical()));
  }

  private static RetryPolicy.Builder policy(Retry retry) {
    var policy = RetryPolicy.newBuilder().setAttempts(retry.attempts());
    if (!retry.statuses().isEmpty()) {
      policy.addAllStatuses(retry.statuses());
    }
    if (!retry.firstBackoff().equals(Retry.standard().firstBackoff())) {
      policy.setFirstBackoffMillis(Requests.millis(retry.firstBackoff()));
    }
    if (!retry.longestBackoff().equals(Retry.standard().longestBackoff())) {
      policy.setLongestBackoffMillis(Requests.millis(retry.longestBackoff()));
    }
    return policy;
  }

  /** Checks the name of a service or an operation, which becomes part of a URL. */
  private static String name(String name) {
    boolean fits = !name.isEmpty() && name.length() <= MAX_NAME_CHARS && !name.contains("..");
    for (int i = 0; fits && i < name.length(); i++) {
      char c = name.charAt(i);
      fits = c < 128 && (Character.isLetterOrDigit(c) || "-_./:".indexOf(c) >= 0);
    }
    if (!fits) {
      throw new IllegalArgumentException(
          "\"" + name + "\" cannot name a service or an operation. Use letters, digits and -_./:");
    }
    return name;
  }
}
