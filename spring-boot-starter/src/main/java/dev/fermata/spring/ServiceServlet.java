package dev.fermata.spring;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.fermata.client.Homes;
import dev.fermata.client.json.JsonValues;
import dev.fermata.spring.Operations.Handler;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the calls of workflows. It is a servlet of its own and no controller, so that the
 * application's JSON settings and exception handlers cannot change what a workflow sees.
 */
final class ServiceServlet extends HttpServlet {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger(FermataService.class);

  private final transient Invoker invoker;
  private final transient Secrets secrets;
  private final int maxRequestBytes;

  ServiceServlet(Invoker invoker, FermataProperties.Services settings) {
    this.invoker = invoker;
    this.secrets = new Secrets(settings);
    this.maxRequestBytes =
        (int) Math.min(settings.maxRequestSize().toBytes(), Integer.MAX_VALUE - 1);
    LOG.info("Workflows can call these below {}: {}", settings.path(), invoker.handlers.keySet());
  }

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    try {
      var handler = handlerOf(request, response);
      var call = callOf(request);
      var answer = invoker.invoke(handler, bodyOf(request, handler), call);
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
    invoker.close();
  }

  private Handler handlerOf(HttpServletRequest request, HttpServletResponse response) {
    if (!secrets.admit(request.getHeader("Authorization"))) {
      response.setHeader("WWW-Authenticate", "Bearer");
      throw new CallRefusedException(
          401, "Give the nodes one of fermata.services.secrets with --service-headers.");
    }
    var handler = invoker.handlers.get(Objects.toString(request.getPathInfo(), ""));
    if (handler == null) {
      // Not 404, which a workflow would take for the operation's own answer.
      throw new CallRefusedException(
          501, "This application has only " + invoker.handlers.keySet() + ".");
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
    return new ServiceCall(
        call, key, request.getHeader("Fermata-Namespace"), workflow, token, () -> false);
  }

  private static String header(HttpServletRequest request, String name) {
    var value = request.getHeader(name);
    if (value == null) {
      throw new CallRefusedException(400, "A workflow's call has the header " + name + ".");
    }
    return value;
  }

  private Object bodyOf(HttpServletRequest request, Handler handler) throws IOException {
    if (!Invoker.readsBody(handler)) {
      return request.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    var bytes = request.getInputStream().readNBytes(maxRequestBytes + 1);
    if (bytes.length > maxRequestBytes) {
      throw new CallRefusedException(413, "This is over fermata.services.max-request-size.");
    }
    return Invoker.read(handler, () -> JsonValues.parse(bytes));
  }

  private static void send(HttpServletResponse response, int status, String type, byte[] body)
      throws IOException {
    response.setStatus(status);
    response.setContentType(type);
    response.setContentLength(body.length);
    response.getOutputStream().write(body);
  }
}
