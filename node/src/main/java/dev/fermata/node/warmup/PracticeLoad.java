package dev.fermata.node.warmup;

import static dev.fermata.core.port.Invariants.invariant;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.http.Request;
import dev.fermata.http.Response;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.loop.LaneLoop;
import io.netty.util.AsciiString;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Clients that book tickets over HTTP, one after another, and the service that they need. The
 * service posts to the cluster whatever token it is given, so it has a secret path.
 */
final class PracticeLoad implements Request.Handler {
  private static final AsciiString TOKEN = AsciiString.cached("fermata-reply-token");
  private static final int CLIENTS = 64;
  private static final int SOCKETS = 32;
  private static final int KEYS = 100;
  private static final int MAX_AGENTS = 6;
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 50;
  private static final int OK = 200;
  private static final int ACCEPTED = 202;
  private static final int NOT_FOUND = 404;
  private static final int GONE = 410;
  private static final int BUSY = 429;

  /** One request in so many takes a less usual way: HTTP/1.1, or a node that is not its home. */
  private static final int RARELY = 8;

  private final LaneLoop loop;
  private final String address;
  private final List<String> secrets;
  private final HttpCallTransport http;
  private final BooleanSupplier onEnd;
  private final String servicePath = "/" + UUID.randomUUID();
  private int started;

  /** {@code onEnd} is told of each booking's end, and says whether to make another. */
  PracticeLoad(LaneLoop loop, String address, List<String> secrets, BooleanSupplier onEnd) {
    this.onEnd = onEnd;
    this.loop = loop;
    this.address = address;
    this.secrets = secrets;
    this.http = new HttpCallTransport(loop, ServiceCredentials.NONE, SOCKETS);
  }

  String servicePath() {
    return servicePath;
  }

  void start() {
    var puts =
        IntStream.range(0, KEYS)
            .mapToObj(key -> put("seats", "show-" + key) + "," + put("purses", "patron-" + key))
            .collect(Collectors.joining(",", "{\"put\":[", "]}"));
    Runnable open = () -> IntStream.range(0, CLIENTS).forEach(n -> loop.after(n, this::book));
    send("supply", "PUT", "v1/transactions/supply", puts, open);
  }

  private static String put(String channel, String key) {
    return "{\"channel\":\"%s\",\"key\":\"%s\",\"tuple\":{},\"count\":1000000000}"
        .formatted(channel, key);
  }

  private void book() {
    var id = "booking-" + ++started;
    var path = "v1/workflows/" + id;
    var show = "show-" + popularKey();
    var body = new StringBuilder("{\"type\":\"book\",\"input\":{\"show\":\"").append(show);
    body.append("\",\"seats\":").append(loop.random().nextInt(1, 4));
    body.append(",\"patron\":\"patron-").append(popularKey()).append("\",\"agents\":[\"a\"");
    for (int agent = loop.random().nextInt(MAX_AGENTS); agent > 0; agent--) {
      body.append(",\"a").append(agent).append('"');
    }
    send(
        id,
        "PUT",
        path,
        body.append("]}}").toString(),
        () -> send(id, "GET", path + "?wait=20s", "", () -> afterBooking(show)));
  }

  private void afterBooking(String show) {
    if (!onEnd.getAsBoolean()) {
      return;
    }
    if (isRare()) {
      var query = "{\"queries\":[{\"channel\":\"seats\",\"key\":\"" + show + "\"}]}";
      send(show, "POST", "v1/reads", query, this::book);
    } else {
      book();
    }
  }

  /** Shows from {@link #KEYS} on have no seats, and such patrons no money. */
  private int popularKey() {
    double rank = loop.random().nextDouble();
    return (int) ((KEYS + 5) * rank * rank * rank);
  }

  private boolean isRare() {
    return loop.random().nextInt(RARELY) == 0;
  }

  private void send(String about, String method, String target, String body, Runnable then) {
    int nodes = secrets.size();
    int node = isRare() ? loop.random().nextInt(nodes) : Groups.shardOf(about, nodes);
    var secret = HttpHeader.newBuilder().setName(PracticePort.SECRET.toString());
    var options = HttpOptions.newBuilder().setMethod(method).setTarget(target);
    options.addHeaders(secret.setValue(secrets.get(node)));
    var base = (isRare() ? "http://" : "h2c://") + address;
    var bytes = ByteString.copyFromUtf8(body);
    http.send(
        new CallTransport.Post(
            "cluster", base, "", "", "", "", "", bytes, TIMEOUT_MILLIS, options.build()),
        result -> {
          if (result instanceof CallTransport.Responded it && it.status() < BUSY) {
            boolean isServed = it.status() <= ACCEPTED || it.status() == GONE;
            invariant(isServed, "%s %s got %s", method, target, it.status());
            then.run();
          } else {
            loop.after(RETRY_MILLIS, () -> send(about, method, target, body, then));
          }
        });
  }

  /** A price comes in the response, and a consent later. */
  @Override
  public Request.Body begin(Request request) {
    byte[] secret = servicePath.getBytes(UTF_8);
    byte[] named = Arrays.copyOf(request.target().getBytes(UTF_8), secret.length);
    if (!MessageDigest.isEqual(secret, named)) {
      refuse(request, NOT_FOUND);
      return Request.Body.IGNORED;
    }
    boolean asksForPrice = request.target().endsWith("price");
    var token = String.valueOf(request.header(TOKEN));
    return new Request.Body() {
      @Override
      public void end() {
        if (asksForPrice) {
          var price = "{\"cents\":" + loop.random().nextInt(100, 900) + "}";
          loop.after(loop.random().nextLong(20), () -> respond(request, OK, price));
        } else {
          respond(request, ACCEPTED, "");
          var consent = "{\"given\":" + (loop.random().nextInt(50) > 0) + "}";
          loop.after(
              loop.random().nextLong(20, 80),
              () -> send(token, "POST", "v1/replies/" + token, consent, () -> {}));
        }
      }
    };
  }

  @Override
  public void refuse(Request request, int status) {
    respond(request, status, "");
  }

  private static void respond(Request request, int status, String body) {
    request.respond(
        new Response(status, "application/json", List.of(), ByteString.copyFromUtf8(body)));
  }
}
