package dev.fermata.verification.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;

/** The approver on the web: a service for the cluster to call, and a page for the person. */
final class ApproverSite implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_BODY_BYTES = 4_096;
  private static final String POLICY =
      "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'";

  private final Approvals approvals;
  private final String console;
  private final String page;
  private final HttpServer server;

  ApproverSite(Approvals approvals, String console) throws IOException {
    this.approvals = approvals;
    this.console = console;
    try (var template = Objects.requireNonNull(getClass().getResourceAsStream("approver.html"))) {
      page = new String(template.readAllBytes(), UTF_8);
    }
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/approve", this::serveCall);
    server.createContext("/", this::servePerson);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void serveCall(HttpExchange exchange) throws IOException {
    try (exchange) {
      var token = exchange.getRequestHeaders().getFirst("Fermata-Reply-Token");
      if (token == null) {
        exchange.sendResponseHeaders(400, -1);
        return;
      }
      var verdict =
          approvals.receive(JSON.readValue(body(exchange), Approvals.Request.class), token);
      if (verdict.isPresent()) {
        send(exchange, "application/json", JSON.writeValueAsString(verdict.get()));
      } else {
        exchange.sendResponseHeaders(202, -1);
      }
    }
  }

  private void servePerson(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!exchange.getRequestMethod().equals("POST")) {
        var items = approvals.pendingApprovals().stream().map(this::item).collect(joining("\n"));
        exchange.getResponseHeaders().set("Content-Security-Policy", POLICY);
        send(exchange, "text/html; charset=utf-8", page.replace("<!-- purchases -->", items));
      } else if (url().equals(exchange.getRequestHeaders().getFirst("Origin"))) {
        var order = exchange.getRequestURI().getQuery();
        if (order == null) {
          approvals.order();
        } else {
          approvals.decide(order, body(exchange).equals("approved=true"));
        }
        exchange.getResponseHeaders().set("Location", "/");
        exchange.sendResponseHeaders(303, -1);
      } else {
        exchange.sendResponseHeaders(403, -1);
      }
    }
  }

  private String item(Approvals.Item item) {
    var request = item.request();
    var order = plain(request.order());
    return "<li><a href=\"%s/#/workflow?id=%s\">%s</a><span>%s asks for $%,.2f</span>%s</li>"
        .formatted(
            console,
            order,
            order,
            plain(request.buyer()),
            request.listValue() / 100.0,
            item.outcome() == null ? buttons(order) : "<b>" + plain(item.outcome()) + "</b>");
  }

  private static String buttons(String order) {
    return """
      <form method="post" action="/?%s">
        <button name="approved" value="false">Reject</button>
        <button name="approved" value="true">Approve</button>
      </form>"""
        .formatted(order);
  }

  /** The demo's own words need no more than these characters, none of which HTML minds. */
  private static String plain(String text) {
    return text.replaceAll("[^\\w :-]", "_");
  }

  private static String body(HttpExchange exchange) throws IOException {
    return new String(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES), UTF_8);
  }

  private static void send(HttpExchange exchange, String type, String text) throws IOException {
    var bytes = text.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(200, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
