package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.route.Outcome;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request, and its one response. */
final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final CharSequence JSON = HttpHeaders.createOptimized("application/json");
  private static final CharSequence PROBLEM =
      HttpHeaders.createOptimized("application/problem+json");

  private final HttpServerRequest request;
  private final IntConsumer answered;
  private ByteString body = ByteString.EMPTY;
  private boolean over;

  Exchange(HttpServerRequest request, IntConsumer answered) {
    this.request = request;
    this.answered = answered;
  }

  void handle(ByteString body, Consumer<Exchange> handler) {
    this.body = body;
    try {
      handler.accept(this);
    } catch (IllegalArgumentException badInput) {
      refuse(new Problem(400, String.valueOf(badInput.getMessage())));
    } catch (RuntimeException bug) {
      apologise(bug);
    } finally {
      this.body = ByteString.EMPTY;
    }
  }

  ByteString body() {
    return body;
  }

  /** The last segment of the path, decoded. */
  String subject() {
    var path = request.path();
    return Parameters.decode(path.substring(path.lastIndexOf('/') + 1));
  }

  @Nullable String parameter(String name) {
    return request.query() == null ? null : request.getParam(name);
  }

  List<String> parameters(String name) {
    return request.params().getAll(name);
  }

  @Nullable String header(String name) {
    return request.getHeader(name);
  }

  /** A callback that answers every outcome but success itself. Nothing escapes from it. */
  <T> Consumer<Outcome<T>> whenDone(Consumer<T> then) {
    return outcome -> {
      try {
        switch (outcome) {
          case Outcome.Done<T>(var value) -> then.accept(value);
          case Outcome.Refused<T>(var why, var detail) -> refuse(Problem.of(why, detail));
          case Outcome.Unknown<T>(var detail) -> refuse(new Problem(503, detail));
        }
      } catch (RuntimeException bug) {
        apologise(bug);
      }
    };
  }

  void addHeader(String name, String value) {
    if (!over) {
      request.response().putHeader(name, value);
    }
  }

  void answer(int status, Buffer json) {
    answer(status, JSON, json);
  }

  void refuse(Problem problem) {
    if (problem.invitesRetry() && !over) {
      request.response().putHeader("retry-after", "1");
    }
    if (problem.status() == 401) {
      addHeader("www-authenticate", "Bearer");
    }
    answer(problem.status(), PROBLEM, problem.document());
  }

  void answer(int status, CharSequence type, Buffer content) {
    if (over) {
      return;
    }
    over = true;
    answered.accept(status);
    var response = request.response();
    if (!response.closed()) {
      var _ = response.setStatusCode(status).putHeader(HttpHeaders.CONTENT_TYPE, type).end(content);
    }
  }

  void apologise(Throwable bug) {
    var path = request.path().replaceFirst("(?<=^/v1/replies/).*", "{token}");
    LOG.error("Failed to handle {} {}", request.method(), path, bug);
    refuse(new Problem(500, "This node failed; its log says why. The outcome is unknown."));
  }
}
