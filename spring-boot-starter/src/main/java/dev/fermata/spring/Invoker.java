package dev.fermata.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.json.JsonValues;
import dev.fermata.spring.Operations.Handler;
import dev.fermata.spring.Operations.Step;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.util.ClassUtils;
import org.springframework.web.ErrorResponse;
import org.springframework.web.bind.annotation.ResponseStatus;

/** Runs the application's operations, whether their calls are pushed or pulled. */
final class Invoker {
  private static final Logger LOG = LoggerFactory.getLogger(FermataService.class);
  private static final boolean HAS_SPRING_WEB =
      ClassUtils.isPresent("org.springframework.web.ErrorResponse", Invoker.class.getClassLoader());

  /** By path, such as {@code /accounts/authorize}. */
  final Map<String, Handler> handlers;

  /** Null if no handler is a participant. */
  private final @Nullable PreparedTransactions transactions;

  Invoker(ListableBeanFactory beans, FermataProperties properties) {
    handlers = Operations.in(beans);
    var participants = handlers.values().stream().filter(it -> it.step() == Step.PREPARE).toList();
    if (participants.isEmpty()) {
      transactions = null;
      return;
    }
    var source = beans.getBeanProvider(DataSource.class).getIfUnique();
    if (source == null) {
      throw new IllegalStateException(
          "A @FermataParticipant needs spring-boot-starter-jdbc, and one primary DataSource.");
    }
    transactions = new PreparedTransactions(participants, source, properties.participants(), beans);
  }

  /** Only the headers of a confirm or a release count, so its body is never refused. */
  static boolean readsBody(Handler handler) {
    return handler.step() != Step.CONFIRM && handler.step() != Step.RELEASE;
  }

  static Object read(Handler handler, Supplier<JsonNode> body) {
    try {
      return JsonValues.fromJson(body.get(), handler.request());
    } catch (IllegalArgumentException e) {
      throw new CallRefusedException(400, "The request does not fit: " + e.getMessage());
    }
  }

  /** Returns the answer as JSON, or throws a {@link CallRefusedException}. */
  byte[] invoke(Handler handler, Object body, ServiceCall call) {
    var declared = handler.method().getGenericReturnType();
    try {
      if (handler.step() != Step.CALL) {
        participate(handler, body, call);
        return "{}".getBytes(UTF_8);
      }
      var answer = handler.invoke(body, call, null);
      if (declared == void.class || call.isDeferred()) {
        return "{}".getBytes(UTF_8);
      }
      Objects.requireNonNull(answer, "The operation returned null.");
      return JsonValues.print(JsonValues.toJson(answer, declared));
    } catch (UndeclaredThrowableException e) {
      throw refusalFor(e.getUndeclaredThrowable(), handler, call);
    } catch (RuntimeException e) {
      throw refusalFor(e, handler, call);
    }
  }

  private void participate(Handler handler, Object body, ServiceCall call) {
    var database = Objects.requireNonNull(transactions);
    switch (handler.step()) {
      case CONFIRM -> database.confirm(call);
      case RELEASE -> database.release(call);
      default -> database.prepare(handler, body, call);
    }
  }

  private static CallRefusedException refusalFor(Throwable thrown, Handler at, ServiceCall call) {
    if (thrown instanceof CallRefusedException refusal) {
      return refusal;
    }
    var declared = HAS_SPRING_WEB ? WebErrors.refusalFor(thrown) : null;
    if (declared != null) {
      return declared;
    }
    LOG.error("{} failed for the workflow {}", at.method(), call.workflowId(), thrown);
    // The message could hold data that does not belong in a workflow's journal.
    return new CallRefusedException(
        500, thrown.getClass().getName() + ". The application's log has more.");
  }

  void close() {
    if (transactions != null) {
      transactions.close();
    }
  }

  /** An application that only pulls may lack these classes. */
  private static final class WebErrors {
    static @Nullable CallRefusedException refusalFor(Throwable thrown) {
      if (thrown instanceof ErrorResponse error && error.getStatusCode().isError()) {
        var detail = Objects.toString(error.getBody().getDetail(), "");
        return new CallRefusedException(error.getStatusCode().value(), detail);
      }
      var status =
          AnnotatedElementUtils.findMergedAnnotation(thrown.getClass(), ResponseStatus.class);
      return status != null && status.code().isError()
          ? new CallRefusedException(status.code().value(), status.reason())
          : null;
    }
  }
}
