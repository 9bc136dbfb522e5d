package dev.fermata.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server against two other people's clients, and against bytes that no client would send. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerTest implements Request.Handler {
  private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, "");

  /** GET, http and "/", from HPACK's static table. */
  private static final String GET_ROOT = "\u0082\u0086\u0084";

  private final EventLoop loop = Netty.eventLoops("server", 1).next();
  private final LinkedBlockingQueue<Request> held = new LinkedBlockingQueue<>();
  private final Semaphore cuts = new Semaphore(0);
  private final Vertx client = Vertx.vertx();
  private final Server server =
      new Server(ConnectionLoop.on(loop), this, null, Server.Limits.of(3));
  private final int port;

  ServerTest() throws IOException {
    port = Port.open(loop, new InetSocketAddress("127.0.0.1", 0), List.of(server)).getPort();
  }

  @AfterEach
  void close() {
    client.close().await();
    loop.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
  }

  /** Echoes the target and the body, but holds "/" and answers "/curt" before its body. */
  @Override
  public Request.Body begin(Request request) {
    if (request.target().equals("/curt")) {
      refuse(request, 403);
      return Request.Body.IGNORED;
    }
    return new Request.Body() {
      private final StringBuilder text = new StringBuilder(request.target());

      @Override
      public void add(ByteBuf chunk) {
        text.append(chunk.toString(ISO_8859_1));
      }

      @Override
      public void end() {
        if (request.target().equals("/")) {
          held.add(request);
        } else {
          long millis = request.target().equals("/slow") ? 50 : 0;
          var _ = loop.schedule(() -> answer(request, 200, text), millis, MILLISECONDS);
        }
      }

      @Override
      public void cut() {
        cuts.release();
      }
    };
  }

  @Override
  public void refuse(Request request, int status) {
    answer(request, status, "no");
  }

  private static void answer(Request request, int status, CharSequence text) {
    var body = ByteString.copyFromUtf8(text.toString());
    request.respond(new Response(status, "text/plain", List.of(), body));
  }

  @Test
  void closingItsConnectionsEndsARequestThatIsHeld() throws Exception {
    try (var socket = send("GET / HTTP/1.1\r\nHost: here\r\n\r\n")) {
      var request = held.take();
      assertThat(loop.submit(request::isAbandoned).get()).isFalse();

      loop.submit(server::closeConnections).sync();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private Socket send(String bytes) throws IOException {
    var socket = new Socket("127.0.0.1", port);
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    return socket;
  }

  /** What comes back until the server hangs up. */
  private String say(String bytes) throws IOException {
    try (var socket = send(bytes)) {
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  private static String frame(int type, int flags, int stream, String payload) {
    var head = ByteBuffer.allocate(9).putInt(payload.length() << 8 | type).put((byte) flags);
    return new String(head.putInt(stream).array(), ISO_8859_1) + payload;
  }

  private HttpClientAgent http2() {
    return client.createHttpClient(
        new HttpClientOptions()
            .setProtocolVersion(HttpVersion.HTTP_2)
            .setHttp2ClearTextUpgrade(false));
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    var requests =
        "GET /slow HTTP/1.1\r\n\r\n"
            + "HEAD /bare HTTP/1.1\r\n\r\n"
            + "PUT /curt HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc"
            + "PUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nb\r\n1\r\nc\r\n0\r\n\r\n"
            + "GET /kept HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"
            + "GET /last HTTP/1.0\r\n\r\n"
            + "GET /unheard HTTP/1.1\r\n\r\n";
    var bodies = say(requests).split("(?s)HTTP/1.1 .*?\r\n\r\n", -1);
    assertThat(bodies).containsExactly("", "/slow", "", "no", "/abc", "/kept", "/last");
  }

  @Test
  void aClientThatAsksFirstIsToldWhetherToSendItsBody() throws IOException {
    var rest = " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n";
    assertThat(say("PUT /curt" + rest + "\r\n")).startsWith("HTTP/1.1 403");
    assertThat(say("PUT /a" + rest + "Connection: close\r\n\r\nb"))
        .startsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200")
        .endsWith("/ab");
  }

  @Test
  void aBodyThatStopsHalfWayIsCut() throws Exception {
    send("PUT /a HTTP/1.1\r\nContent-Length: 9\r\n\r\nhalf").close();
    cuts.acquire();
    try (var _ = send(PREFACE + frame(1, 4, 1, GET_ROOT) + frame(3, 0, 1, "\0\0\0\10"))) {
      cuts.acquire();
    }
    assertThat(held).isEmpty();
  }

  @Test
  void theJdksClientUpgradesWithALargeBodyAndGoesOn() throws Exception {
    var body = "0123456789".repeat(300_000);
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/a"))
            .PUT(BodyPublishers.ofString(body))
            .build();
    try (var jdk = HttpClient.newHttpClient()) {
      // Together they are more than the connection's window, in both directions.
      for (int i = 0; i < 30; i++) {
        var response = jdk.send(request, BodyHandlers.ofString());
        assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
        assertThat(response.body().equals("/a" + body)).isTrue();
      }
    }
  }

  @Test
  void answersDoNotPileUpForAClientThatKeepsItsWindowShut() throws Exception {
    var requests = new StringBuilder(PREFACE).append(frame(4, 0, 0, "\0\4\0\0\0\0"));
    for (int stream = 1; stream < 400; stream += 2) {
      requests.append(frame(1, 5, stream, GET_ROOT));
    }
    var large = new Response(200, "text/plain", List.of(), ByteString.copyFrom(new byte[1 << 20]));
    try (var socket = send(requests.toString())) {
      for (int i = 0; i < 200; i++) {
        var request = held.take();
        loop.execute(() -> request.respond(large));
      }
      var calmDown = frame(3, 0, 399, "\0\0\0\13");
      var heard = new StringBuilder();
      while (heard.indexOf(calmDown) < 0) {
        heard.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
      }
      assertThat(heard).doesNotContain(frame(3, 0, 1, "\0\0\0\13"));
    }
  }

  @Test
  void largeAnswersShareASmallWindow() {
    var http = http2();
    var bodies = IntStream.range(0, 50).mapToObj(i -> (i + ",").repeat(i * i * 100)).toList();
    var answers =
        bodies.stream()
            .map(
                body ->
                    http.request(HttpMethod.PUT, port, "127.0.0.1", "/a")
                        .compose(request -> request.send(body).compose(HttpClientResponse::body))
                        .map(Buffer::toString)
                        .map(("/a" + body)::equals))
            .toList();
    assertThat(answers.stream().map(answer -> answer.await()).toList()).containsOnly(true);
  }

  @Test
  void headersThatAreTooLongCostOnlyTheirOwnRequest() throws Exception {
    var header = "\0\1x\u007f\u00c1\u003f" + "y".repeat(127 + 65 + 63 * 128);
    try (var _ = send(PREFACE + frame(1, 5, 1, GET_ROOT + header) + frame(1, 5, 3, GET_ROOT))) {
      assertThat(held.take().header(AsciiString.of("x"))).isNull();
    }
    assertThat(held).isEmpty();
  }

  @Test
  void aClientThatBreaksTheRulesIsToldSoAndHungUpOn() throws IOException {
    assertThat(say(PREFACE + frame(1, 5, 2, GET_ROOT))).containsPattern(goodbye(1));
    assertThat(say(PREFACE + frame(0, 0, 0, "data"))).containsPattern(goodbye(1));
    assertThat(say(PREFACE + frame(8, 0, 0, "\u007f\u00ff\u00ff\u00ff")))
        .containsPattern(goodbye(3));
  }

  /**
   * A last frame that is a GOAWAY with this error, for any last stream and with any explanation.
   */
  private static String goodbye(int error) {
    return "(?s)\7\0\0\0\0\0....\0\0\0" + (char) error + "[ -~]*$";
  }

  /** Telling every stream of every failed write would take this test hours. */
  @Test
  void aClientThatVanishesWithManyWaitsCostsOneClose() throws Exception {
    int waits = 100_000;
    var requests = new StringBuilder(PREFACE);
    IntStream.range(0, waits).forEach(i -> requests.append(frame(1, 5, 2 * i + 1, GET_ROOT)));
    var socket = send(requests.toString());
    socket.setSoLinger(true, 0);
    var waiting = new Request[waits];
    for (int i = 0; i < waits; i++) {
      waiting[i] = held.take();
    }
    var closed = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          closed.join();
          List.of(waiting).forEach(request -> answer(request, 200, ""));
        });
    socket.close();
    closed.complete(true);
    assertThat(say("GET /next HTTP/1.0\r\n\r\n")).endsWith("/next");
  }

  @Test
  void aClientThatPingsAndNeverReadsIsHungUpOn() throws IOException {
    var pings = frame(6, 0, 0, "12345678").repeat(1 << 16).getBytes(ISO_8859_1);
    try (var socket = send(PREFACE)) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int i = 0; i < 200; i++) {
                  socket.getOutputStream().write(pings);
                }
              });
    }
  }

  @Test
  void connectionsBeyondTheBoundAreClosed() throws Exception {
    var wait = "GET / HTTP/1.1\r\n\r\n";
    try (var _ = send(wait);
        var _ = send(wait);
        var _ = send(wait)) {
      assertThat(say("")).isEmpty();
    }
  }
}
