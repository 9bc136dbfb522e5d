package dev.fermata.spring;

import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.valves.ValveBase;
import org.apache.coyote.AbstractProtocol;

/**
 * A Tomcat that begins to stop just after a request's first line skips the headers, and then
 * answers 400 because they are missing. A node would take that as final, so this makes it a 503.
 */
final class StoppingValve extends ValveBase {
  StoppingValve() {
    super(true);
  }

  @Override
  public void invoke(Request request, Response response) throws IOException, ServletException {
    if (response.getStatus() == HttpServletResponse.SC_BAD_REQUEST
        && request.getConnector().getProtocolHandler() instanceof AbstractProtocol<?> protocol
        && protocol.isPaused()) {
      response.getCoyoteResponse().setStatus(HttpServletResponse.SC_SERVICE_UNAVAILABLE);
    }
    getNext().invoke(request, response);
  }
}
