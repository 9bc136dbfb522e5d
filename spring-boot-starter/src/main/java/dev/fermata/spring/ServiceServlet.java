package dev.fermata.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.fermata.client.Homes;
import dev.fermata.client.json.JsonValues;
import dev.fermata.spring.Operations.Handler;
import dev.fermata.spring.Operations.Step;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.web.ErrorResponse;
import org.springframework.web.bind.annotation.ResponseStatus;

/**
 * Serves the calls of workflows. It is a servlet of its own and no controller, so that the
 * application's JSON settings and exception handlers cannot change what a workflow sees.
 */
final class ServiceServlet extends HttpServlet {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger(FermataService.class);

  private final transient Map<String, Handler> handlers;
  private final transient Secrets secrets;
  private final int maxRequestBytes;

  /** Null if no handler is a participant. */
  private final transient @Nullable PreparedTransactions transactions;

  ServiceServlet(
      Map<String, Handler> handlers,
      FermataProperties.Services settings,
      @Nullable PreparedTransactions transactions) {
    this.transactions = transactions;
    this.handlers = handlers;
    this.secrets = new Secrets(settings);
    this.maxRequestBytes =
        (int) Math.min(settings.maxRequestSize().toBytes(), Integer.MAX_VALUE - 1);
    LOG.info("Workflows can call these below {}: {}", settings.path(), handlers.keySet());
  }

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    try {
      var handler = handlerOf(request, response);
      var call = callOf(request);
      var answer = invoke(handler, bodyOf(request, handler), call);
      if (call.isDeferred()) {
        response.setStatus(202);
      } else {
        send(response, 200, "application/json", answer);
      }
    } catch (CallRefusedException e) {
      if (e instanceof BusyException) {
        response.setHeader("Fermata-Busy", "true");
      }
      var problem = JsonNodeFactory.instance.objectNode().put("status", e.status());
      var body = JsonValues.print(problem.put("detail", String.valueOf(e.getMessage())));
      send(response, e.status(), "application/problem+json", body);
    }
  }

  @Override
  public void destroy() {
    if (transactions != null) {
      transactions.close();
    }
  }

  private Handler handlerOf(HttpServletRequest request, HttpServletResponse response) {
    if (!secrets.admit(request.getHeader("Authorization"))) {
      response.setHeader("WWW-Authenticate", "Bearer");
      throw new CallRefusedException(
          401, "Give the nodes one of fermata.services.secrets with --service-headers.");
    }
    var handler = handlers.get(Objects.toString(request.getPathInfo(), ""));
    if (handler == null) {
      // Not 404, which a workflow would take for the operation's own answer.
      throw new CallRefusedException(501, "This application has only " + handlers.keySet() + ".");
    }
    if (!request.getMethod().equals("POST")) {
      response.setHeader("Allow", "POST");
      throw new CallRefusedException(405, "Leave the operation's method as POST.");
    }
    return handler;
  }

  private static ServiceCall callOf(HttpServletRequest request) {
    var call = header(request, "Fermata-Call");
    var key = Objects.requireNonNullElse(request.getHeader("Idempotency-Key"), call);
    var token = header(request, "Fermata-Reply-Token");
    // The header is percent-encoded, and the token has the id as it is.
    var workflow = Homes.workflowOf(token).orElseGet(() -> header(request, "Fermata-Workflow"));
    return new ServiceCall(call, key, request.getHeader("Fermata-Namespace"), workflow, token);
  }

  private static String header(HttpServletRequest request, String name) {
    var value = request.getHeader(name);
    if (value == null) {
      throw new CallRefusedException(400, "A workflow's call has the header " + name + ".");
    }
    return value;
  }

  private Object bodyOf(HttpServletRequest request, Handler handler) throws IOException {
    if (handler.step() == Step.CONFIRM || handler.step() == Step.RELEASE) {
      // Only their headers count. They are larger than their prepare, and must never be refused.
      return request.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    var bytes = request.getInputStream().readNBytes(maxRequestBytes + 1);
    if (bytes.length > maxRequestBytes) {
      throw new CallRefusedException(413, "This is over fermata.services.max-request-size.");
    }
    try {
      return JsonValues.fromJson(JsonValues.parse(bytes), handler.request());
    } catch (IllegalArgumentException e) {
      throw new CallRefusedException(400, "The request does not fit: " + e.getMessage());
    }
  }

  private byte[] invoke(Handler handler, Object body, ServiceCall call) {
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
    if (thrown instanceof ErrorResponse error && error.getStatusCode().isError()) {
      var detail = Objects.toString(error.getBody().getDetail(), "");
      return new CallRefusedException(error.getStatusCode().value(), detail);
    }
    var status =
        AnnotatedElementUtils.findMergedAnnotation(thrown.getClass(), ResponseStatus.class);
    if (status != null && status.code().isError()) {
      return new CallRefusedException(status.code().value(), status.reason());
    }
    LOG.error("{} failed for the workflow {}", at.method(), call.workflowId(), thrown);
    // The message could hold data that does not belong in a workflow's journal.
    return new CallRefusedException(
        500, thrown.getClass().getName() + ". The application's log has more.");
  }

  private static void send(HttpServletResponse response, int status, String type, byte[] body)
      throws IOException {
    response.setStatus(status);
    response.setContentType(type);
    response.setContentLength(body.length);
    response.getOutputStream().write(body);
  }
}
