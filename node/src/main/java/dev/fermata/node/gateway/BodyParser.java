package dev.fermata.node.gateway;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Door;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import io.netty.util.AsciiString;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses the bodies of clients' requests. A small one is parsed at once. A large one waits for its
 * turn in the lane's scheduler, and is then parsed on one thread for the whole node. So however
 * many large bodies arrive, they block no lane and use at most one core.
 */
final class BodyParser {
  private static final AsciiString FLOW = AsciiString.cached("fermata-flow");
  private static final AsciiString REPEAT = AsciiString.cached("fermata-repeat");
  private static final int MAX_FLOW_CHARS = 256;
  private static final int MAX_WAITING = 64;
  private static final Executor THREAD =
      new ThreadPoolExecutor(
          1,
          1,
          1,
          MINUTES,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().daemon().name("large-bodies").factory());

  private final Executor lane;

  private final int connectionBytes;

  BodyParser(Executor lane, int connectionBytes) {
    this.connectionBytes = connectionBytes;
    this.lane = lane;
  }

  private static boolean isLarge(Exchange exchange) {
    return Flows.isLarge(exchange.body().size());
  }

  /**
   * @param parser may run on any thread. It throws an {@link IllegalArgumentException} for a bad
   *     body
   * @param then runs on the lane, perhaps after the headers have been released
   */
  <T> void parse(Exchange exchange, Function<ByteString, T> parser, Consumer<T> then) {
    var body = exchange.body();
    if (!isLarge(exchange)) {
      then.accept(parser.apply(body));
      return;
    }
    exchange
        .tenant()
        .admitLarge(
            body.size(),
            permit -> {
              exchange.onResponse(_ -> permit.release());
              parseOffLane(exchange, body, parser, then);
            },
            exchange.whenDone(_ -> {}));
  }

  /** The same for a start, which then waits at the door with the others of its type. */
  <T> void parseStart(
      Exchange exchange,
      Function<ByteString, T> parser,
      Function<T, String> type,
      Function<T, ByteString> input,
      Consumer<Outcome<Status>> answer,
      BiConsumer<Tenant.Admitted, T> then) {
    var flow = flowOf(exchange);
    boolean isRepeat = isRepeat(exchange);
    int bytes = 2 * exchange.body().size(); // The body, and the input that is parsed from it.
    parse(
        exchange,
        parser,
        form ->
            admit(
                exchange,
                type.apply(form),
                input.apply(form),
                flow,
                isRepeat,
                bytes,
                answer,
                it -> then.accept(it, form)));
  }

  /** The same for a transaction. A small one is parsed only once it is admitted. */
  <T> void parseTransaction(
      Exchange exchange,
      Function<ByteString, T> parser,
      Consumer<Outcome<Status>> answer,
      BiConsumer<Tenant.Admitted, T> then) {
    var flow = flowOf(exchange);
    boolean isRepeat = isRepeat(exchange);
    var body = exchange.body();
    Consumer<Supplier<T>> admit =
        parsed ->
            admit(
                exchange,
                null,
                ByteString.EMPTY,
                flow,
                isRepeat,
                body.size(),
                answer,
                it -> then.accept(it, parsed.get()));
    if (isLarge(exchange)) {
      parse(exchange, parser, parsed -> admit.accept(() -> parsed));
    } else {
      admit.accept(() -> parser.apply(body));
    }
  }

  private void admit(
      Exchange exchange,
      @Nullable String type,
      ByteString input,
      String flow,
      boolean isRepeat,
      int bodyBytes,
      Consumer<Outcome<Status>> answer,
      Consumer<Tenant.Admitted> then) {
    var body = exchange.body();
    exchange
        .tenant()
        .admit(
            exchange.subject(),
            type,
            input,
            flow,
            isRepeat,
            Math.max(Door.bytesOf(bodyBytes), exchange.holdsItsConnection() ? connectionBytes : 0),
            exchange::retryAfter,
            answer,
            admitted -> exchange.handle(body, _ -> then.accept(admitted)));
  }

  private static boolean isRepeat(Exchange exchange) {
    return "true".equals(exchange.header(REPEAT));
  }

  private static String flowOf(Exchange exchange) {
    var flow = exchange.header(FLOW);
    if (flow != null && flow.length() > MAX_FLOW_CHARS) {
      throw new IllegalArgumentException(
          "The header Fermata-Flow may have %d characters at most.".formatted(MAX_FLOW_CHARS));
    }
    return flow == null ? "" : flow;
  }

  private <T> void parseOffLane(
      Exchange exchange, ByteString body, Function<ByteString, T> parser, Consumer<T> then) {
    try {
      var _ =
          CompletableFuture.supplyAsync(() -> parser.apply(body), THREAD)
              .whenCompleteAsync(
                  (parsed, failure) -> {
                    if (failure == null) {
                      exchange.handle(body, _ -> then.accept(parsed));
                    } else if (failure.getCause() instanceof IllegalArgumentException badInput) {
                      exchange.reject(new Problem(400, String.valueOf(badInput.getMessage())));
                    } else {
                      exchange.answerInternalError(failure);
                    }
                  },
                  lane);
    } catch (RejectedExecutionException _) {
      exchange.refuse(new Problem(429, "Too many large requests are waiting. Try again shortly."));
    }
  }
}
