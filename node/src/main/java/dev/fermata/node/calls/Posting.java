package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.Outside.Broken;
import dev.fermata.core.port.Outside.Post;
import dev.fermata.core.port.Outside.Responded;
import dev.fermata.core.port.Outside.Result;
import dev.fermata.node.loop.LaneLoop;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One post, from when it waits for a connection until its one result. */
final class Posting {
  /** The same as for an answer that is posted to a reply token. */
  static final int MOST_ANSWER_BYTES = 1 << 20;

  private static final Responded TOO_LARGE =
      new Responded(502, ByteString.copyFromUtf8("the answer was larger than 1 MiB"));
  private static final CharSequence JSON = HttpHeaders.createOptimized("application/json");

  final Post post;
  private final LaneLoop loop;
  private final Consumer<Result> then;
  private final long giveUpAtMillis;
  private @Nullable HttpClientRequest request;
  private ByteString answer = ByteString.EMPTY;
  private boolean over;

  Posting(Post post, LaneLoop loop, Consumer<Result> then) {
    this.post = post;
    this.loop = loop;
    this.then = then;
    this.giveUpAtMillis =
        post.patienceMillis() == 0 ? Long.MAX_VALUE : loop.millis() + post.patienceMillis();
  }

  /**
   * Sends the request.
   *
   * @param ended is given the response once all of it has been read, or null if it never will be
   */
  void send(HttpClientRequest request, Consumer<@Nullable HttpClientResponse> ended) {
    this.request = request;
    // HTTP/2 wants these in lower case, and Vert.x sees to that.
    request
        .putHeader(HttpHeaders.CONTENT_TYPE, JSON)
        .putHeader("Idempotency-Key", post.idempotencyKey())
        .putHeader("Fermata-Workflow", Target.printable(post.workflow()))
        .putHeader("Fermata-Reply-Token", post.replyToken());
    if (!post.trace().isEmpty()) {
      request.putHeader("traceparent", Target.printable(post.trace()));
    }
    Consumer<Throwable> broken =
        failure -> {
          ended.accept(null);
          fail(String.valueOf(failure.getMessage()));
        };
    request.exceptionHandler(_ -> {});
    request.response().onComplete(response -> read(response, ended, broken), broken::accept);
    var _ = request.end(Buffer.buffer(post.body().toByteArray()));
  }

  private void read(
      HttpClientResponse response,
      Consumer<@Nullable HttpClientResponse> ended,
      Consumer<Throwable> broken) {
    response.exceptionHandler(broken::accept);
    response.handler(
        chunk -> {
          if (answer.size() + chunk.length() > MOST_ANSWER_BYTES) {
            abandon(TOO_LARGE);
          } else {
            answer = answer.concat(UnsafeByteOperations.unsafeWrap(chunk.getBytes()));
          }
        });
    response.endHandler(
        _ -> {
          ended.accept(over ? null : response);
          finish(new Responded(response.statusCode(), answer));
        });
  }

  /** Gives up if its patience has run out, and says whether it has. */
  boolean expire(long nowMillis) {
    if (nowMillis >= giveUpAtMillis) {
      abandon(new Broken("no response within " + post.patienceMillis() + " ms"));
    }
    return over;
  }

  void fail(String why) {
    finish(new Broken(why));
  }

  private void abandon(Result result) {
    if (!over) {
      finish(result);
      if (request != null) {
        var _ = request.cancel();
      }
    }
  }

  private void finish(Result result) {
    if (!over) {
      over = true;
      loop.soon(() -> then.accept(result));
    }
  }
}
