package dev.fermata.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that break the rules of RFC 9113, flood the server, stall, or never read. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostileClientTest implements Request.Handler {
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RESET = 3;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int GO_AWAY = 7;
  private static final int WINDOW_UPDATE = 8;
  private static final int CONTINUATION = 9;

  private static final String PREFACE =
      "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, "");
  private static final String GET_ROOT = "\u0082\u0086\u0084";
  private static final String GET_LARGE = "\u0082\u0086\4\6/large";
  private static final String TRAILER = "\0\1x\1y";
  private static final String CANCEL = "\0\0\0\10";
  private static final ByteString LARGE = ByteString.copyFrom(new byte[12 << 20]);

  private final EventLoop loop = Netty.eventLoops("server", 1).next();
  private final LinkedBlockingQueue<Server.Abuse> abuses = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final LinkedBlockingQueue<Request> held = new LinkedBlockingQueue<>();
  private int port;

  private void serve(long requestTimeoutMillis) throws IOException {
    serve(new Server.Limits(100, 32 << 20, requestTimeoutMillis, 1_000));
  }

  private void serve(Server.Limits limits) throws IOException {
    var servers = List.of(new Server(ConnectionLoop.on(loop), this, null, limits));
    port = Port.open(loop, new InetSocketAddress("127.0.0.1", 0), servers).getPort();
  }

  @AfterEach
  void close() throws IOException {
    for (var socket : sockets) {
      socket.close();
    }
    loop.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }

  /** Holds "/" for ever. */
  @Override
  public Request.Body begin(Request request) {
    if (request.target().startsWith("/trusted") && !request.trust(request.target())) {
      refuse(request, 429);
      return Request.Body.IGNORED;
    }
    return new Request.Body() {
      @Override
      public void end() {
        if (request.target().equals("/little")) {
          refuse(request, 404);
        } else if (request.target().equals("/large?ifRoom")
            && !request.hasSpareRoomFor(LARGE.size())) {
          refuse(request, 429);
        } else if (!request.target().equals("/")) {
          var body = request.target().startsWith("/large") ? LARGE : ByteString.EMPTY;
          request.respond(new Response(200, "text/plain", List.of(), body));
        } else {
          held.add(request);
        }
      }

      @Override
      public void timedOut() {
        refuse(request, 408);
      }
    };
  }

  @Override
  public void refuse(Request request, int status) {
    request.respond(new Response(status, "text/plain", List.of(), ByteString.copyFromUtf8("no")));
  }

  @Override
  public void gaveUp(Server.Abuse why) {
    abuses.add(why);
  }

  private static String frame(int type, int flags, int stream, String payload) {
    var head = ByteBuffer.allocate(9).putInt(payload.length() << 8 | type).put((byte) flags);
    return new String(head.putInt(stream).array(), ISO_8859_1) + payload;
  }

  private static String whole(int stream) {
    return frame(HEADERS, 5, stream, GET_ROOT);
  }

  private static String begun(int stream) {
    return frame(HEADERS, 4, stream, GET_ROOT);
  }

  private static String streams(int count, IntFunction<String> each) {
    return IntStream.range(0, count).mapToObj(i -> each.apply(2 * i + 1)).collect(joining());
  }

  private Socket send(String bytes) throws IOException {
    var socket = new Socket("127.0.0.1", port);
    sockets.add(socket);
    try {
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    } catch (SocketException _) {
      // The server did not wait for the end.
    }
    return socket;
  }

  /** Returns the first RST_STREAM, GOAWAY or ping acknowledgement. */
  private static String verdictOn(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    while (true) {
      int head = in.readInt();
      in.skipNBytes(5);
      var payload = ByteBuffer.wrap(in.readNBytes(head >>> 8));
      switch (head & 0xff) {
        case RESET -> {
          return "reset " + payload.getInt(0);
        }
        case GO_AWAY -> {
          return "goodbye " + payload.getInt(4);
        }
        case PING -> {
          return "served";
        }
        default -> {}
      }
    }
  }

  static List<Arguments> violations() {
    return List.of(
        arguments("data on an idle stream", frame(DATA, 0, 1, "x"), "goodbye 1"),
        arguments("a reset of an idle stream", frame(RESET, 0, 1, CANCEL), "goodbye 1"),
        arguments("a window for an idle stream", frame(WINDOW_UPDATE, 0, 1, CANCEL), "goodbye 1"),
        arguments("a continuation of nothing", frame(CONTINUATION, 4, 1, GET_ROOT), "goodbye 1"),
        arguments("an even stream", whole(2), "goodbye 1"),
        // Netty cannot tell this from a closed stream. The RFC asks for GOAWAY.
        arguments("a stream below the last", whole(5) + whole(3), "reset 5"),
        arguments("data after the end", whole(1) + frame(DATA, 0, 1, "x"), "reset 5"),
        // Netty reports an extra header block. The RFC asks for error code 5.
        arguments("headers after the end", whole(1) + frame(HEADERS, 5, 1, TRAILER), "reset 1"),
        arguments(
            "data after a reset",
            begun(1) + frame(RESET, 0, 1, CANCEL) + frame(DATA, 0, 1, "x"),
            "reset 5"),
        arguments(
            "trailers that do not end it", begun(1) + frame(HEADERS, 4, 1, TRAILER), "reset 1"),
        arguments("no path", frame(HEADERS, 5, 1, "\u0082\u0086"), "reset 1"),
        arguments("a name in upper case", frame(HEADERS, 5, 1, GET_ROOT + "\0\1X\1y"), "reset 1"),
        arguments(
            "a body that is too short",
            frame(HEADERS, 4, 1, GET_ROOT + "\134\0012") + frame(DATA, 1, 1, "x"),
            "reset 1"),
        arguments(
            "rapid resets",
            streams(1_500, id -> whole(id) + frame(RESET, 0, id, CANCEL)),
            "goodbye 11"),
        arguments("empty data", begun(1) + frame(DATA, 0, 1, "").repeat(100), "goodbye 11"),
        arguments(
            "empty continuations",
            frame(HEADERS, 1, 1, GET_ROOT) + frame(CONTINUATION, 0, 1, "").repeat(100),
            "goodbye 11"),
        arguments(
            "a few resets", streams(500, id -> whole(id) + frame(RESET, 0, id, CANCEL)), "served"));
  }

  /** The numbers are RFC 9113's error codes. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("violations")
  void aViolationIsRefused(String name, String frames, String verdict) throws IOException {
    serve(60_000);
    var socket = send(PREFACE + frames + frame(PING, 0, 0, "12345678"));
    assertThat(verdictOn(socket)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PUT /a HTTP/1.1\r\nContent-Length: 9\r\n\r\n",
        "PUT /a HTTP/1.1\r\nContent-Length: 9\r\n\r\nhalf",
        "GET /a HTTP/1.1\r\n\r\nPUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n"
      })
  void aBodyThatNeverComesIsTimedOut(String request) throws IOException {
    serve(200);
    var heard = new String(send(request).getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(heard).contains("HTTP/1.1 408");
    assertThat(abuses).containsExactly(Server.Abuse.SLOW_REQUEST);
  }

  @Test
  void aStalledStreamOrHeadIsTimedOutButAWaitIsNot() throws IOException {
    serve(200);
    var waiting = send("GET / HTTP/1.1\r\n\r\n");
    var multiplexed = send(PREFACE + whole(1) + begun(3));

    assertThat(verdictOn(multiplexed)).isEqualTo("reset 0");
    assertThat(send("GET /a HTTP/1.1\r\nHalf: a hea").getInputStream().read()).isEqualTo(-1);
    assertThat(abuses).hasSize(2);
    assertThat(waiting.getInputStream().available()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsThatNeverReadAreClosedOnceTheyHoldTooMuchTogether(boolean http2) throws Exception {
    serve(60_000);
    for (int i = 0; i < 10; i++) {
      send(http2 ? PREFACE + frame(HEADERS, 5, 1, GET_LARGE) : "GET /large HTTP/1.1\r\n\r\n");
    }
    for (int i = 0; i < 4; i++) {
      assertThat(abuses.take()).isEqualTo(Server.Abuse.UNREAD_RESPONSES);
    }
    assertThat(send("GET /a HTTP/1.0\r\n\r\n").getInputStream().readAllBytes())
        .asString(ISO_8859_1)
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void aHandlerThatAsksForRoomCutsOffNoLateReader() throws IOException {
    serve(60_000);
    var served = new ArrayList<Socket>();
    for (int i = 0; i < 10; i++) {
      var socket = send("GET /large?ifRoom HTTP/1.0\r\n\r\n");
      if (statusLineOn(socket).equals("HTTP/1.1 200")) {
        served.add(socket);
      }
    }
    assertThat(served).hasSize(2);
    for (var socket : served) {
      assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(LARGE.size());
    }
    assertThat(abuses).isEmpty();
  }

  @Test
  void clientsThatNeverReadKeepTheRoomOnlyForTheirTime() throws Exception {
    serve(300);
    for (int served = 0; served < 4; Thread.sleep(50)) {
      var socket = send("GET /large?ifRoom HTTP/1.0\r\n\r\n");
      if (statusLineOn(socket).equals("HTTP/1.1 200")) {
        served++;
      } else {
        socket.close();
      }
    }
    assertThat(abuses).contains(Server.Abuse.UNREAD_RESPONSES);
  }

  @Test
  void unfinishedStreamsCountWithTheirHeaders() throws IOException {
    serve(60_000);
    var streams = streams(600, id -> frame(HEADERS, 4, id, GET_ROOT + TRAILER.repeat(230)));
    var socket = send(PREFACE + streams + frame(PING, 0, 0, "12345678"));
    assertThat(verdictOn(socket)).isEqualTo("reset 7");
  }

  @Test
  void thousandsOfTinyHeadersAreRefused() throws IOException {
    serve(60_000);
    var socket = send("GET /a HTTP/1.0\r\n" + "a:b\r\n".repeat(1_500) + "\r\n");
    assertThat(statusLineOn(socket)).isEqualTo("HTTP/1.1 431");
  }

  static List<Arguments> hoards() {
    var headers = "a:b\r\n".repeat(250);
    return List.of(
        arguments("an unfinished head", "GET /a HTTP/1.1\r\n" + headers),
        arguments("pipelined requests", "GET / HTTP/1.1\r\n\r\n".repeat(100)),
        arguments(
            "responses without a window",
            PREFACE
                + frame(SETTINGS, 0, 0, "\0\4\0\0\0\0")
                + streams(40, id -> frame(HEADERS, 5, id, "\u0082\u0086\4\7/little"))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("hoards")
  void whatAConnectionKeepsIsCounted(String name, String bytes) throws Exception {
    serve(new Server.Limits(100, 512 << 10, 600_000, 1_000));
    for (int i = 0; i < 30; i++) {
      send(bytes);
    }
    assertThat(abuses.take()).isEqualTo(Server.Abuse.UNREAD_RESPONSES);
  }

  @Test
  void responsesAreCountedWithinTheTurnThatWritesThem() throws Exception {
    serve(60_000);
    var polls = new ArrayList<Request>();
    while (polls.size() < 20) {
      send("GET / HTTP/1.1\r\n\r\n");
      polls.add(held.take());
    }
    var response = new Response(200, "text/plain", List.of(), LARGE);
    Callable<Integer> closedInOneTurn =
        () -> {
          polls.forEach(poll -> poll.respond(response));
          return abuses.size();
        };
    assertThat(loop.submit(closedInOneTurn).get()).isGreaterThan(10);
  }

  @Test
  void connectionsDoNotPileUpWhileTheirThreadIsBusy() throws Exception {
    var acceptor = Netty.eventLoops("acceptor", 1).next();
    var servers = List.of(new Server(ConnectionLoop.on(loop), this, null, Server.Limits.of(3)));
    port = Port.open(acceptor, new InetSocketAddress("127.0.0.1", 0), servers).getPort();
    var over = new CompletableFuture<Void>();
    loop.execute(over::join);
    try {
      for (int i = 0; i < 30; i++) {
        send("");
      }
      sockets.getLast().setSoTimeout(30_000);
      assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
    } finally {
      over.complete(null);
      acceptor.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 5", "6, 100"})
  void strangersDisplaceEachOtherAndNoTrustedClient(int maxSockets, int maxStrangers)
      throws IOException {
    serve(Server.Limits.of(maxSockets, 32 << 20, maxStrangers));
    var trusted = send("GET /trusted HTTP/1.1\r\n\r\n");
    assertThat(statusLineOn(trusted)).isEqualTo("HTTP/1.1 200");
    var oldest = send("GET /a HTTP/1.1\r\n\r\n");
    assertThat(statusLineOn(oldest)).isEqualTo("HTTP/1.1 200");
    for (int i = 0; i < 20; i++) {
      assertThat(statusLineOn(send("GET /a HTTP/1.1\r\n\r\n"))).isEqualTo("HTTP/1.1 200");
    }

    assertThat(oldest.getInputStream().readAllBytes())
        .as("the rest, until it is closed")
        .isNotEmpty();
    trusted.getOutputStream().write("GET /a HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
    assertThat(trusted.getInputStream().readAllBytes())
        .asString(ISO_8859_1)
        .contains("HTTP/1.1 200");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 64})
  void oneCallerCannotKeepAllConnectionsFromAnother(int maxStrangers) throws IOException {
    serve(Server.Limits.of(10, 32 << 20, maxStrangers));

    assertThat(connectionsGrantedTo("batch", 30)).isEqualTo(10);
    assertThat(connectionsGrantedTo("shop", 30)).isEqualTo(5);
    assertThat(connectionsGrantedTo("batch", 30)).isZero();
  }

  private int connectionsGrantedTo(String caller, int wanted) throws IOException {
    int granted = 0;
    for (int i = 0; i < wanted; i++) {
      var status = statusLineOn(send("GET /trusted/" + caller + " HTTP/1.1\r\n\r\n"));
      assertThat(status).isIn("HTTP/1.1 200", "HTTP/1.1 429");
      granted += status.endsWith("200") ? 1 : 0;
    }
    return granted;
  }

  private static String statusLineOn(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), ISO_8859_1);
  }
}
