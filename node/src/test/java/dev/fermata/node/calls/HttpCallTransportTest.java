package dev.fermata.node.calls;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.core.service.DeclaredCharsets;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.PfxOptions;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpCallTransportTest {
  private static final int MAX_SOCKETS = 40;
  private static final int HEAP_BYTES = 128 << 20;
  private static final ByteString BODY = ByteString.copyFromUtf8("{\"n\":1}");
  private static final Responded ECHO = new Responded(200, BODY);

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Threads threads = new Threads(1, failures::add);
  private final LaneLoop loop = threads.loops().getFirst();
  private final MemoryBudget memory = new MemoryBudget(HEAP_BYTES);
  private final HttpCallTransport outside =
      new HttpCallTransport(loop, ServiceHeaders.NONE, MAX_SOCKETS, memory);

  private final Vertx service = Vertx.vertx();
  private final List<HttpServerRequest> seen = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> hungUp = new CompletableFuture<>();
  private final int port =
      service
          .createHttpServer()
          .connectionHandler(connection -> connection.closeHandler(_ -> hungUp.complete(true)))
          .exceptionHandler(_ -> {})
          .requestHandler(request -> request.body().onSuccess(body -> serve(request, body)))
          .listen(0, "127.0.0.1")
          .await()
          .actualPort();

  private void serve(HttpServerRequest request, Buffer body) {
    seen.add(request);
    var response = request.response();
    switch (request.path().substring("/base/".length())) {
      case "echo", "caf%C3%A9/echo" -> response.end(body);
      case "sized" ->
          response.putHeader("content-length", "100").putHeader("set-cookie", "a=b").end();
      case "latin" -> response.putHeader("Content-Type", "text/csv; charset=latin1").end(body);
      case "packed" -> response.putHeader("Content-Encoding", "gzip").end(body);
      case "last" -> response.putHeader("connection", "close").end(body);
      case "redirect" -> response.setStatusCode(307).putHeader("location", "/base/echo").end();
      case "huge" -> response.end(Buffer.buffer(new byte[PendingCall.MAX_ANSWER_BYTES + 1]));
      case "medium" -> response.end(Buffer.buffer(new byte[AnswerGate.FREE_BYTES]));
      case "exact" -> response.end(Buffer.buffer(new byte[AnswerGate.UNCHARGED_BYTES]));
      case "large" -> response.end(Buffer.buffer(new byte[PendingCall.MAX_ANSWER_BYTES]));
      case "stall" -> response.setChunked(true).write(Buffer.buffer(new byte[100_000]));
      case "trickle" -> {
        response.setChunked(true).write(Buffer.buffer(new byte[100_000]));
        service.setPeriodic(1_000, _ -> response.write(" "));
      }
      case "drop" -> request.connection().shutdown(0, SECONDS);
      case "cut" ->
          response
              .putHeader("content-length", "100")
              .write("half")
              .onComplete(_ -> request.connection().shutdown(0, SECONDS));
      default -> {}
    }
  }

  @AfterEach
  void close() {
    assertThat(failures).isEmpty();
    threads.close();
    service.close().await();
  }

  private CompletableFuture<Result> call(
      String name, String url, String operation, long timeoutMillis) {
    var post = new Post(name, url, operation, "pö-1", "key", "token", "", BODY, timeoutMillis);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> outside.send(post, once -> assertThat(result.complete(once)).isTrue()));
    return result;
  }

  private Result call(String scheme, String operation) {
    return call("service", url(scheme), operation, 0).join();
  }

  private String url(String scheme) {
    return scheme + "://127.0.0.1:" + port + "/base/";
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void postsWithTheContractsHeadersAndKeepsTheConnection(String scheme) {
    assertThat(List.of(call(scheme, "echo"), call(scheme, "echo"))).containsOnly(ECHO);
    var request = seen.getFirst();
    assertThat(request.getHeader("Idempotency-Key")).isEqualTo("key");
    assertThat(request.getHeader("Fermata-Workflow")).isEqualTo("p%C3%B6-1");
    assertThat(request.getHeader("Fermata-Reply-Token")).isEqualTo("token");
    assertThat(request.authority().port()).isEqualTo(port);
    assertThat(request.version() == HttpVersion.HTTP_2).isEqualTo(scheme.equals("h2c"));
    assertThat(seen.getLast().connection()).isSameAs(request.connection());
  }

  /** A proxy may repeat a request that has a key and no body. */
  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void onlyAOnceCallWithoutABodyHasNoKey(String scheme) {
    var http = HttpOptions.getDefaultInstance();
    for (boolean once : List.of(true, false)) {
      for (var body : List.of(ByteString.EMPTY, BODY)) {
        var post =
            new Post(
                "service", url(scheme), "echo", "w", "k", "t", "", body, 0, http, false, once, "c");
        var result = new CompletableFuture<Result>();
        loop.execute(() -> outside.send(post, result::complete));
        result.join();
      }
    }

    assertThat(seen)
        .extracting(it -> it.getHeader("Idempotency-Key"))
        .containsExactly(null, "k", "k", "k");
    assertThat(seen).extracting(it -> it.getHeader("Fermata-Call")).containsOnly("c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b", "a%20b", "100%"})
  void aWorkflowsIdCanBeDecodedFromItsHeader(String id) {
    var post = new Post("service", url("http"), "echo", id, "key", "token", "", BODY, 0);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> outside.send(post, result::complete));

    assertThat(result.join()).isEqualTo(ECHO);
    assertThat(URI.create("/" + seen.getFirst().getHeader("Fermata-Workflow"))).hasPath("/" + id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void largeAnswersWaitUntilEarlierOnesAreLoggedAndSmallOnesDoNot(String scheme) {
    var unlogged = memory.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    unlogged.add(HEAP_BYTES);
    var large = Stream.generate(() -> call("service", url(scheme), "large", 0)).limit(8).toList();
    assertThat(call("service", url(scheme), "large", 500).join()).isInstanceOf(Broken.class);
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(large).noneMatch(CompletableFuture::isDone);

    unlogged.close();
    var whole = new Responded(200, ByteString.copyFrom(new byte[PendingCall.MAX_ANSWER_BYTES]));
    assertThat(large.stream().map(CompletableFuture::join)).containsOnly(whole);
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(memory.used(MemoryBudget.Use.ANSWERS_BEING_READ)).isZero();
  }

  @Test
  void answersThatWaitToBeReadAreGivenUpBeforeTheirBeginningsFillTheHeap() {
    int heapBytes = 1 << 20;
    var small = new MemoryBudget(heapBytes);
    var transport = new HttpCallTransport(loop, ServiceHeaders.NONE, MAX_SOCKETS, small);
    var unlogged = small.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    unlogged.add(small.share(MemoryBudget.Use.UNLOGGED_ANSWERS));
    var results = new LinkedBlockingQueue<Result>();
    int calls = 60;
    var post = new Post("service", url("h2c"), "large", "w", "key", "token", "", BODY, 0);
    loop.execute(() -> IntStream.range(0, calls).forEach(_ -> transport.send(post, results::add)));

    int mostThatFit = heapBytes / 4 / AnswerGate.FREE_BYTES;
    for (int i = mostThatFit; i < calls; i++) {
      assertThat(next(results)).as("an answer beyond the budget").isInstanceOf(Broken.class);
    }
    unlogged.close();
    var rest = Stream.generate(() -> next(results)).limit(mostThatFit).toList();
    assertThat(rest).doesNotContainNull().hasAtLeastOneElementOfType(Responded.class);

    loop.execute(() -> transport.send(post, results::add));
    assertThat(next(results)).isInstanceOf(Responded.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void soAreAnswersTooSmallToWaitWhileUnloggedOnesFillTheHeap(String scheme) {
    var unlogged = memory.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    unlogged.add(HEAP_BYTES / 8);
    assertThat(call(scheme, "medium")).isInstanceOf(Responded.class);

    unlogged.add(HEAP_BYTES / 8);
    assertThat(call(scheme, "medium")).isInstanceOf(Broken.class);
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
  }

  /** The budget has room for few beginnings, and for no answer on its way to the log. */
  @ParameterizedTest
  @CsvSource({"http, medium", "http, large", "h2c, medium", "h2c, large", "h2c, exact"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void answersToOnceCallsWaitInstead(String scheme, String operation) throws InterruptedException {
    var small = new MemoryBudget(1 << 20);
    var transport = new HttpCallTransport(loop, ServiceHeaders.NONE, 1_000, small);
    var unlogged = small.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    var http = HttpOptions.getDefaultInstance();
    var post =
        new Post("service", url(scheme), operation, "w", "k", "t", "", BODY, 0, http, false, true);
    var results = new LinkedBlockingQueue<Result>();
    int calls = 60;
    loop.execute(
        () -> {
          IntStream.range(0, calls).forEach(_ -> transport.send(post, results::add));
          unlogged.add(1 << 20);
        });
    while (seen.size() < calls) {
      Thread.sleep(10);
    }
    Thread.sleep(300); // Lets the answers come, which would be dropped.

    loop.execute(unlogged::close);
    for (int i = 0; i < calls; i++) {
      assertThat(results.take()).isInstanceOf(Responded.class);
    }
    var left = new CompletableFuture<Long>();
    loop.execute(
        () -> left.complete(Stream.of(MemoryBudget.Use.values()).mapToLong(small::used).sum()));
    assertThat(left.join()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void aNarrowConnectionGivesWholeAnswersOfAnySize(String scheme) {
    memory.open(MemoryBudget.Use.RESERVED_ANSWERS).add(HEAP_BYTES);
    var http = HttpOptions.getDefaultInstance();
    for (int size : new int[] {0, 2_047, 2_048, 2_049, 16_385, 32_768, 32_769, 900_000}) {
      var body = ByteString.copyFromUtf8("x".repeat(size));
      var post =
          new Post("service", url(scheme), "echo", "w", "k", "t", "", body, 0, http, false, true);
      var result = new CompletableFuture<Result>();
      loop.execute(() -> outside.send(post, result::complete));

      assertThat(result.join()).isEqualTo(new Responded(200, body));
    }
  }

  private static Result next(BlockingQueue<Result> results) {
    try {
      return results.poll(20, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anAnswerThatStallsHoldsUpTheOthersOfItsServiceOnlyForAWhile() {
    var beingRead = memory.open(MemoryBudget.Use.ANSWERS_BEING_READ);
    beingRead.add(HEAP_BYTES);
    var schemes = List.of("http", "h2c");
    var stalled = schemes.stream().map(it -> call(it, url(it), "stall", 0)).toList();
    while (memory.used(MemoryBudget.Use.ANSWERS_BEING_READ)
        < HEAP_BYTES + 2L * PendingCall.MAX_ANSWER_BYTES) {
      assertThat(call("http", "echo")).isEqualTo(ECHO);
    }

    var large = schemes.stream().map(it -> call(it, url(it), "large", 0)).toList();

    assertThat(large.stream().map(CompletableFuture::join)).hasOnlyElementsOfType(Responded.class);
    assertThat(stalled.stream().map(CompletableFuture::join)).hasOnlyElementsOfType(Broken.class);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void soDoesOneThatOnlyTrickles() {
    memory.open(MemoryBudget.Use.ANSWERS_BEING_READ).add(HEAP_BYTES);
    var trickling = call("service", url("http"), "trickle", 0);
    while (memory.used(MemoryBudget.Use.ANSWERS_BEING_READ)
        < HEAP_BYTES + PendingCall.MAX_ANSWER_BYTES) {
      assertThat(call("http", "echo")).isEqualTo(ECHO);
    }

    assertThat(call("service", url("http"), "large", 60_000).join()).isInstanceOf(Responded.class);
    assertThat(trickling.join()).isInstanceOf(Broken.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void aBrokenConnectionIsNoAnswerAndIsNotTriedAgain(String scheme) {
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(call(scheme, "drop")).isInstanceOf(Broken.class);
    assertThat(call(scheme, "cut")).isInstanceOf(Broken.class);
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(seen).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void aHeadGetsNoBodyAndLeavesItsConnectionUsable(String scheme) {
    var http =
        HttpOptions.newBuilder().setMethod("HEAD").setTarget("sized?a=1").setReadsHeaders(true);
    http.addHeadersBuilder().setName("x-own").setValue("1");
    var post =
        new Post(
            "service",
            url(scheme),
            "",
            "po",
            "key",
            "token",
            "",
            ByteString.EMPTY,
            0,
            http.build());
    var result = new CompletableFuture<Result>();
    loop.execute(() -> outside.send(post, result::complete));

    assertThat(((Responded) result.join()).headers())
        .extracting(it -> it.getName())
        .containsExactly("content-length");
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(seen.getFirst().query()).isEqualTo("a=1");
    assertThat(seen.getFirst().getHeader("x-own")).isEqualTo("1");
    assertThat(seen.getFirst().getHeader("content-type")).isNull();
    assertThat(seen.getLast().connection()).isSameAs(seen.getFirst().connection());
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void onlyACallThatGotNoConnectionIsUnsent(String scheme) {
    assertThat(((Broken) call("dead", scheme + "://127.0.0.1:1", "echo", 0).join()).unsent())
        .isTrue();
    assertThat(((Broken) call(scheme, "drop")).unsent()).isFalse();
  }

  @Test
  void aSecureServiceIsCalledOnlyIfItsCertificateIsItsOwn(@TempDir Path dir) throws Exception {
    var keys = dir.resolve("keys.p12").toString();
    var keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    var command =
        new ArrayList<>(List.of(keytool, "-genkeypair", "-keyalg", "EC", "-keystore", keys));
    command.addAll(
        List.of("-storepass", "secret", "-dname", "CN=localhost", "-ext", "san=dns:localhost"));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    var options =
        new HttpServerOptions()
            .setSsl(true)
            .setUseAlpn(true)
            .setKeyCertOptions(new PfxOptions().setPath(keys).setPassword("secret"));
    int secure =
        service
            .createHttpServer(options)
            .exceptionHandler(_ -> {})
            .requestHandler(request -> request.body().onSuccess(body -> serve(request, body)))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    System.setProperty("javax.net.ssl.trustStore", keys);
    System.setProperty("javax.net.ssl.trustStorePassword", "secret");
    try {
      for (var scheme : List.of("https", "h2")) {
        var url = scheme + "://%s:" + secure + "/base";
        assertThat(call("own", url.formatted("localhost"), "echo", 0).join()).isEqualTo(ECHO);
        assertThat(call("other", url.formatted("127.0.0.1"), "echo", 0).join())
            .isInstanceOf(Broken.class);
      }
    } finally {
      System.clearProperty("javax.net.ssl.trustStore");
      System.clearProperty("javax.net.ssl.trustStorePassword");
    }
  }

  @Test
  void servicesAtOneAddressShareAConnectionButNotTheirCredentials(@TempDir Path dir)
      throws IOException {
    var file = Files.writeString(dir.resolve("headers"), url("h2c") + " Api-Key: secret");
    var guarded = new HttpCallTransport(loop, ServiceHeaders.read(file), MAX_SOCKETS);
    var root = url("h2c").replace("/base/", "");
    for (var post :
        List.of(
            new Post("inner", url("h2c"), "echo", "po", "key", "token", "", BODY, 0),
            new Post("outer", root, "base/echo", "po", "key", "token", "", BODY, 0))) {
      var result = new CompletableFuture<Result>();
      loop.execute(() -> guarded.send(post, result::complete));
      assertThat(result.join()).isEqualTo(ECHO);
    }
    assertThat(seen).extracting(each -> each.getHeader("api-key")).containsExactly("secret", null);
    assertThat(seen.getLast().connection()).isSameAs(seen.getFirst().connection());
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void aCallThatCannotBeEncodedFailsAloneAndIsNotSent(String scheme) throws Exception {
    for (var method : List.of("GET ", "POST /base/echo HTTP/1.1\r\nHost: a\r\n\r\nGET", "É")) {
      var http = HttpOptions.newBuilder().setMethod(method).build();
      var post = new Post("service", url(scheme), "echo", "po", "key", "token", "", BODY, 0, http);
      var result = new CompletableFuture<Result>();
      loop.execute(() -> outside.send(post, result::complete));

      var refusal = (Responded) result.get(20, SECONDS);
      assertThat(refusal.status()).isEqualTo(400);
      assertThat(refusal.body().toStringUtf8()).contains("is no method");
    }
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(seen).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void aSuccessKeepsTheHeaderThatNamesItsCharset(String scheme) {
    assertThat(DeclaredCharsets.of(((Responded) call(scheme, "latin")).headers()))
        .isEqualTo("ISO-8859-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void aCompressedBodyIsNotTakenForTheAnswer(String scheme) {
    assertThat(((Responded) call(scheme, "packed")).truncated()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void aBaseUrlThatIsNotAsciiIsPercentEncoded(String scheme) {
    assertThat(call("service", url(scheme) + "café", "echo", 10_000).join()).isEqualTo(ECHO);
  }

  @Test
  void aRedirectIsAnAnswer() {
    assertThat(((Responded) call("http", "redirect")).status()).isEqualTo(307);
    assertThat(seen).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void anOversizedAnswerIsTruncatedAndKeepsItsStatus(String scheme) {
    var huge = (Responded) call(scheme, "huge");
    assertThat(huge.status()).isEqualTo(200);
    assertThat(huge.truncated()).isTrue();
    assertThat(huge.body().size()).isLessThanOrEqualTo(PendingCall.MAX_ANSWER_BYTES);
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
  }

  @Test
  void noCallIsLostToAServerThatClosesAfterEachAnswer() {
    var calls = Stream.generate(() -> call("service", url("http"), "last", 0)).limit(300).toList();
    assertThat(calls).extracting(CompletableFuture::join).containsOnly(ECHO);
  }

  @Test
  void anIdleHttp2ConnectionIsClosedBeforeTomcatWouldCloseIt() {
    assertThat(call("h2c", "echo")).isEqualTo(ECHO);
    assertThat(hungUp).succeedsWithin(Duration.ofSeconds(15));
  }

  @Test
  void anIdleConnectionIsClosedFromThisEnd() {
    call("http", "echo");
    assertThat(hungUp.join()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void aCallTimesOut(String scheme) {
    assertThat(call("service", url(scheme), "hang", 50).join()).isInstanceOf(Broken.class);
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
  }

  @Test
  void aServiceThatHangsLeavesSocketsForTheOthers() {
    for (int i = 0; i < 2 * MAX_SOCKETS; i++) {
      call("hanging", url("http"), "hang", 0);
    }
    var calls = Stream.generate(() -> call("service", url("http"), "echo", 0)).limit(300).toList();
    assertThat(calls).extracting(CompletableFuture::join).containsOnly(ECHO);
  }

  @Test
  void everyCallToAServiceThatIsDownEnds() throws IOException {
    String url;
    try (var gone = new ServerSocket(0)) {
      url = "http://127.0.0.1:" + gone.getLocalPort();
    }
    var calls = Stream.generate(() -> call("down", url, "echo", 0)).limit(100).toList();
    assertThat(calls).extracting(CompletableFuture::join).hasOnlyElementsOfType(Broken.class);
    assertThat(call("odd", "ftp://nowhere", "echo", 0).join()).isInstanceOf(Broken.class);
  }
}
