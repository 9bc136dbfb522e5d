package dev.fermata.node.calls;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.core.schema.Repeat;
import dev.fermata.core.service.DeclaredCharsets;
import dev.fermata.core.tuple.Namespace;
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
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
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

  @TempDir private static Path folder;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Threads threads = new Threads(1, failures::add);
  private final LaneLoop loop = threads.loops().getFirst();
  private final MemoryBudget memory = new MemoryBudget(HEAP_BYTES);
  private final AtomicLong diskBytes = new AtomicLong(Long.MAX_VALUE);
  private final Spool spool =
      new Spool(folder, new AnswerRoom(folder.toFile()::getUsableSpace, diskBytes::get));
  private final ArrivedAnswers arrived = new ArrivedAnswers();
  private final HttpCallTransport outside =
      new HttpCallTransport(
          loop, () -> ServiceCredentials.NONE, Proxies.NONE, MAX_SOCKETS, memory, spool, arrived);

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
      case "medium" -> response.end(Buffer.buffer(new byte[AnswerGate.SMALL_BYTES]));
      case "exact" -> response.end(Buffer.buffer(new byte[AnswerGate.UNCHARGED_BYTES]));
      case "large" -> response.end(Buffer.buffer(new byte[PendingCall.MAX_ANSWER_BYTES]));
      case "stall" -> response.setChunked(true).write(Buffer.buffer(new byte[100_000]));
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
    assertThat(request.getHeader("User-Agent")).isEqualTo("Fermata");
    assertThat(request.getHeader("Accept-Encoding")).isEqualTo("identity");
    assertThat(request.authority().port()).isEqualTo(port);
    assertThat(request.version() == HttpVersion.HTTP_2).isEqualTo(scheme.equals("h2c"));
    assertThat(seen.getLast().connection()).isSameAs(request.connection());
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void onlyARepeatSaysWhyAndWhenItWasWritten(String scheme) {
    var post = post(url(scheme), "echo", ByteString.EMPTY, false);
    var why =
        Repeat.newBuilder()
            .setAttempts(2)
            .setReason(Repeat.Reason.SENDER_LOST)
            .setFailedWallMillis(7);
    var _ = send(post).join();
    long before = System.currentTimeMillis();
    var result = new CompletableFuture<Result>();
    loop.execute(() -> outside.repeat(post, why.build(), result::complete));
    var _ = result.join();

    assertThat(seen.getFirst().getHeader("Fermata-Repeat")).isNull();
    var parts = seen.getLast().getHeader("Fermata-Repeat").split(", sent=", -1);
    assertThat(parts[0]).isEqualTo("attempt=3, reason=sender-lost, failed=7");
    assertThat(Long.parseLong(parts[1])).isBetween(before, System.currentTimeMillis());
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
                "service",
                url(scheme),
                "echo",
                "w",
                "k",
                "t",
                "",
                body,
                0,
                http,
                false,
                once,
                "c",
                () -> false);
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
  @ValueSource(strings = {"http", "h2c"})
  void aRequestThatIsTakenBackEndsAndFreesItsConnection(String scheme) throws Exception {
    var http = HttpOptions.getDefaultInstance();
    BooleanSupplier hasArrived = () -> !seen.isEmpty();
    var post =
        new Post(
            "service",
            url(scheme),
            "hang",
            "w",
            "k",
            "t",
            "",
            BODY,
            0,
            http,
            false,
            false,
            "c",
            hasArrived);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> outside.send(post, result::complete));

    assertThat(result.get()).isEqualTo(new Broken("its workflow no longer waits for it"));
    assertThat(hungUp.get()).isTrue();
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
    var overdue = waitingBeyondItsTimeout(scheme, "large");
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(large).noneMatch(CompletableFuture::isDone);

    unlogged.close();
    var whole = new Responded(200, ByteString.copyFrom(new byte[PendingCall.MAX_ANSWER_BYTES]));
    assertThat(large.stream().map(CompletableFuture::join)).containsOnly(whole);
    assertThat(overdue.join()).isEqualTo(whole);
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(arrived.hasAnyOf(List.of("overdue"))).isFalse();
    assertThat(memory.used(MemoryBudget.Use.ARRIVING_ANSWERS)).isZero();
  }

  /** The budget has room for few answers, and for none on its way to the log. */
  @ParameterizedTest
  @CsvSource({
    "http, medium, true",
    "http, large, true",
    "h2c, medium, true",
    "h2c, large, true",
    "h2c, exact, true",
    "http, medium, false",
    "h2c, medium, false",
    "h2c, large, false"
  })
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void answersThatFindNoMemoryWaitOnDisk(String scheme, String operation, boolean once)
      throws InterruptedException {
    var small = new MemoryBudget(1 << 20);
    var transport =
        new HttpCallTransport(
            loop,
            () -> ServiceCredentials.NONE,
            Proxies.NONE,
            1_000,
            small,
            spool,
            new ArrivedAnswers());
    var unlogged = small.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    unlogged.add(1 << 20);
    var post = post(url(scheme), operation, BODY, once);
    var results = new LinkedBlockingQueue<Result>();
    int calls = 60;
    loop.execute(() -> IntStream.range(0, calls).forEach(_ -> transport.send(post, results::add)));
    var arriving = MemoryBudget.Use.ARRIVING_ANSWERS;
    while (!seen.stream()
        .filter(it -> it.response().ended())
        .skip(calls - 1)
        .findAny()
        .isPresent()) {
      Thread.sleep(10);
    }
    Thread.sleep(300); // Lets the answers come.
    assertThat(small.used(arriving)).isLessThanOrEqualTo(small.share(arriving));
    assertThat(results).hasSize(operation.equals("exact") ? calls : 0);

    loop.execute(unlogged::close);
    for (int i = 0; i < calls; i++) {
      assertThat(results.take()).isInstanceOf(Responded.class);
    }
    assertThat(seen).hasSize(calls);
    assertThat(onLane(() -> Stream.of(MemoryBudget.Use.values()).mapToLong(small::used).sum()))
        .isZero();
    assertThat(onLane(spool::fileBytes)).isZero();
    assertThat(folder).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void smallAnswersPassWhileLargeOnesWait(String scheme) {
    var unlogged = memory.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    unlogged.add(memory.share(MemoryBudget.Use.UNLOGGED_ANSWERS) / 4 * 3);
    var large = call("service", url(scheme), "large", 0);
    assertThat(call(scheme, "medium")).isInstanceOf(Responded.class);

    unlogged.add(HEAP_BYTES);
    var medium = waitingBeyondItsTimeout(scheme, "medium");
    assertThat(call(scheme, "echo")).isEqualTo(ECHO);
    assertThat(List.of(large, medium)).noneMatch(CompletableFuture::isDone);
  }

  private CompletableFuture<Result> waitingBeyondItsTimeout(String scheme, String operation) {
    var call =
        send(new Post("service", url(scheme), operation, "w", "overdue", "t", "", BODY, 5_000));
    var passed = new CompletableFuture<Boolean>();
    loop.execute(() -> loop.after(5_500, () -> passed.complete(true)));
    passed.join();
    assertThat(call).isNotDone();
    assertThat(arrived.hasAnyOf(List.of("overdue"))).isTrue();
    return call;
  }

  @ParameterizedTest
  @CsvSource({"http, 0", "h2c, 0", "http, 100000000", "h2c, 100000000"})
  void answersOfAnySizeComeWholeFromTheDisk(String scheme, long allowance) {
    diskBytes.set(allowance);
    memory.open(MemoryBudget.Use.ARRIVING_ANSWERS).add(HEAP_BYTES);
    var random = new Random(1);
    var bodies =
        IntStream.of(
                0, 2_047, 2_048, 2_049, 16_384, 16_385, 32_768, 32_769, 65_537, 900_000, 1 << 20)
            .mapToObj(byte[]::new)
            .peek(random::nextBytes)
            .map(ByteString::copyFrom)
            .toList();

    var calls = bodies.stream().map(body -> send(post(url(scheme), "latin", body, true))).toList();

    var answers = calls.stream().map(call -> (Responded) call.join()).toList();
    assertThat(answers.stream().map(Responded::body).toList()).isEqualTo(bodies);
    assertThat(answers)
        .allMatch(it -> !it.truncated() && DeclaredCharsets.of(it.headers()).equals("ISO-8859-1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void beyondTheDisksAllowanceAnswersWaitInTheirSockets(String scheme) throws InterruptedException {
    diskBytes.set(3L * PendingCall.MAX_ANSWER_BYTES);
    memory.open(MemoryBudget.Use.ARRIVING_ANSWERS).add(HEAP_BYTES);
    var unlogged = memory.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    unlogged.add(HEAP_BYTES);
    var calls = Stream.generate(() -> call("service", url(scheme), "large", 0)).limit(16).toList();
    while (seen.size() < calls.size() || onLane(spool::fileBytes) < diskBytes.get()) {
      Thread.sleep(10);
    }
    Thread.sleep(300); // Lets more come than should.

    assertThat(onLane(spool::fileBytes)).isLessThan(diskBytes.get() + calls.size() * (128 << 10));
    loop.execute(unlogged::close);
    assertThat(calls.stream().map(call -> ((Responded) call.join()).body().size()))
        .containsOnly(PendingCall.MAX_ANSWER_BYTES);
  }

  /** More answers pause than the heap has room for, and for longer than any timer of the node. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void answersThatPauseAreNotGivenUpAndHoldUpNoOthers() throws InterruptedException {
    memory.open(MemoryBudget.Use.ARRIVING_ANSWERS).add(HEAP_BYTES);
    var urls = List.of(url("http"), url("h2c") + "#believe-refusals");
    var paused =
        IntStream.range(0, 20)
            .mapToObj(i -> send(post(urls.get(i % 2), "stall", BODY, true)))
            .toList();
    while (onLane(spool::fileBytes) < paused.size() * 100_000L) {
      Thread.sleep(10);
    }
    var pausing = List.copyOf(seen);

    assertThat(List.of(call("http", "large"), call("h2c", "large")))
        .hasOnlyElementsOfType(Responded.class);
    Thread.sleep(12_000);
    pausing.forEach(request -> request.response().end("end"));

    assertThat(paused.stream().map(call -> ((Responded) call.join()).body().size()))
        .containsOnly(100_003);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void stalledAnswersThatHaveAllTheDiskHoldUpNoOtherService(String scheme)
      throws InterruptedException {
    diskBytes.set(0);
    var stalled = call("stalling", url(scheme), "stall", 0);
    while (memory.used(MemoryBudget.Use.ARRIVING_ANSWERS) < 100_000) {
      Thread.sleep(10);
    }

    assertThat(call(scheme, "large")).isInstanceOf(Responded.class);
    assertThat(stalled).isNotDone();
  }

  @Test
  void aDiskThatFailsBreaksOnlyTheCallsThatNeedIt() {
    var gone = new Spool(folder.resolve("gone"));
    var transport =
        new HttpCallTransport(
            loop,
            () -> ServiceCredentials.NONE,
            Proxies.NONE,
            8,
            new MemoryBudget(4 << 20),
            gone,
            new ArrivedAnswers());
    var results =
        Stream.of("large", "medium")
            .map(it -> send(transport, post(url("h2c"), it, BODY, true)).join())
            .toList();

    assertThat(results.getFirst()).isInstanceOf(Broken.class).asString().contains("disk");
    assertThat(results.getLast()).isInstanceOf(Responded.class);
  }

  private static Post post(String url, String operation, ByteString body, boolean once) {
    var http = HttpOptions.getDefaultInstance();
    return new Post("service", url, operation, "w", "k", "t", "", body, 0, http, false, once);
  }

  private CompletableFuture<Result> send(Post post) {
    return send(outside, post);
  }

  private CompletableFuture<Result> send(HttpCallTransport transport, Post post) {
    var result = new CompletableFuture<Result>();
    loop.execute(() -> transport.send(post, result::complete));
    return result;
  }

  private long onLane(LongSupplier reading) {
    return CompletableFuture.supplyAsync(reading::getAsLong, loop).join();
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
  void aNamespaceGetsOnlyTheCredentialsThatNameIt(@TempDir Path dir) throws IOException {
    var root = url("h2c").replace("/base/", "");
    var lines =
        List.of(
            root + " Old-Key: old",
            url("h2c") + " Api-Key: secret",
            url("h2c") + " namespaces buying");
    var guarded =
        new HttpCallTransport(
            loop, ServiceCredentials.read(Files.write(dir.resolve("headers"), lines)), MAX_SOCKETS);
    for (var name : List.of("default", "buying", "rival")) {
      var namespace = Namespace.named(name);
      var post =
          new Post(
              namespace.stored("bank"),
              url("h2c"),
              "echo",
              namespace.stored("po"),
              "key",
              "token",
              "",
              BODY,
              0);
      var result = new CompletableFuture<Result>();
      loop.execute(() -> guarded.send(post, result::complete));
      assertThat(result.join()).isEqualTo(ECHO);
    }
    assertThat(seen)
        .extracting(each -> each.getHeader("old-key"))
        .containsExactly("old", null, null);
    assertThat(seen)
        .extracting(each -> each.getHeader("api-key"))
        .containsExactly(null, "secret", null);
  }

  @Test
  void servicesAtOneAddressShareAConnectionButNotTheirCredentials(@TempDir Path dir)
      throws IOException {
    var file = Files.writeString(dir.resolve("headers"), url("h2c") + " Api-Key: secret");
    var guarded = new HttpCallTransport(loop, ServiceCredentials.read(file), MAX_SOCKETS);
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
