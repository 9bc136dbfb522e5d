package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.admission.MemoryBudget.Use;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.loop.Threads;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Services that cannot wait to be rid of their answers, while the node has no memory for them. */
class AnswersWithoutMemoryTest {
  private static final int HEAP_BYTES = 128 << 20;
  private static final int TINY_HEAP_BYTES = 64 << 10;
  private static final int ANSWER_BYTES = 8 << 10;
  private static final int LARGE_ANSWER_BYTES = 1 << 20;
  private static final String ONCE = "the result of the once call";

  @TempDir private static Path folder;

  private interface Service {
    void answer(Socket socket, CompletableFuture<Result> ended) throws Exception;
  }

  @Test
  void theAnswerToAKeyedCallIsNotDroppedForWantOfMemory() throws Exception {
    var service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    service.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, ANSWER_BYTES);
          exchange.getResponseBody().write(new byte[ANSWER_BYTES]);
          exchange.close();
        });
    service.start();
    try (var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var memory = new MemoryBudget(HEAP_BYTES);
      var transport =
          new HttpCallTransport(
              loop,
              () -> ServiceCredentials.NONE,
              Proxies.NONE,
              8,
              memory,
              new Spool(folder),
              new ArrivedAnswers());
      var url = "http://127.0.0.1:" + service.getAddress().getPort();
      var post = new Post("bank", url, "pay", "w", "key", "token", "", ByteString.EMPTY, 0);

      // This stands for thousands of answers on their way to the log.
      var unlogged = memory.open(Use.UNLOGGED_ANSWERS);
      unlogged.add(HEAP_BYTES / 4);
      var result = new CompletableFuture<Result>();
      loop.execute(() -> transport.send(post, result::complete));
      while (!result.isDone() && memory.used(Use.ARRIVING_ANSWERS) < ANSWER_BYTES) {
        Thread.sleep(10);
      }
      loop.execute(unlogged::close);

      assertThat(result.get(30, SECONDS))
          .as("an answer that the service has sent")
          .isInstanceOf(Responded.class);
    } finally {
      service.stop(0);
    }
  }

  /**
   * Netty's epoll transport reads all that a closed socket holds, whether or not it is asked to.
   */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aOnceCallIsNotLostIfItsServiceClosesAfterItsAnswer() throws Exception {
    var result =
        callOnceWithoutMemory(
            TINY_HEAP_BYTES,
            (socket, ended) -> {
              socket.getOutputStream().write(head(TINY_HEAP_BYTES / 2));
              socket.getOutputStream().write(new byte[TINY_HEAP_BYTES / 2]);
              socket.shutdownOutput();
              ended.copy().completeOnTimeout(Broken.STALE, 2, SECONDS).join();
            });

    assertThat(result).as(ONCE).isInstanceOf(Responded.class);
  }

  /** The service stands for a Tomcat that has timed out while it waited to send the rest. */
  @Test
  void norIfItsServiceWaitsOnlyAWhileToSendItsAnswer() throws Exception {
    var result =
        callOnceWithoutMemory(
            HEAP_BYTES,
            (socket, _) -> {
              socket.setSendBufferSize(ANSWER_BYTES);
              socket.getOutputStream().write(head(LARGE_ANSWER_BYTES));
              var sent = new FutureTask<>(() -> sendALargeBody(socket));
              Thread.ofPlatform().daemon().start(sent);
              try {
                sent.get(1, SECONDS);
              } catch (TimeoutException _) {
                socket.setSoLinger(true, 0);
              }
            });

    assertThat(result).as(ONCE).isInstanceOf(Responded.class);
  }

  @Test
  @Timeout(120)
  void aCallForWhoseAnswerTheDiskHasNoRoomWaits() throws Exception {
    int calls = 200;
    int answerBytes = 30_000;
    var served = new AtomicInteger();
    var service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), calls);
    service.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, answerBytes);
          exchange.getResponseBody().write(new byte[answerBytes]);
          exchange.close();
          served.incrementAndGet();
        });
    service.start();
    try (var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var memory = new MemoryBudget(HEAP_BYTES);
      var spool = new AtomicReference<Spool>();
      spool.set(
          new Spool(
              folder, new AnswerRoom(() -> (4 << 20) - spool.get().fileBytes(), () -> 1 << 20)));
      var transport =
          new HttpCallTransport(
              loop,
              () -> ServiceCredentials.NONE,
              Proxies.NONE,
              8,
              memory,
              spool.get(),
              new ArrivedAnswers());
      var url = "http://127.0.0.1:" + service.getAddress().getPort();
      var post = new Post("bank", url, "pay", "w", "key", "token", "", ByteString.EMPTY, 0);
      var others = Stream.of(Use.ARRIVING_ANSWERS, Use.UNLOGGED_ANSWERS).map(memory::open).toList();
      others.forEach(it -> it.add(HEAP_BYTES));

      var results = Stream.generate(CompletableFuture<Result>::new).limit(calls).toList();
      loop.execute(() -> results.forEach(it -> transport.send(post, it::complete)));
      while (served.get() == 0) {
        Thread.sleep(10);
      }
      Thread.sleep(1_000);
      // Each call counts as 96 KiB, and a service may take an eighth of the disk.
      assertThat(served).as("calls that were sent").hasValueLessThanOrEqualTo(6);
      assertThat(results).noneMatch(CompletableFuture::isDone);
      loop.execute(() -> others.forEach(MemoryBudget.Account::close));

      assertThat(results.stream().map(CompletableFuture::join))
          .allMatch(it -> it instanceof Responded whole && whole.body().size() == answerBytes);
    } finally {
      service.stop(0);
    }
  }

  /** The node has no memory for answers until the service has returned. */
  private static Result callOnceWithoutMemory(int heapBytes, Service service) throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
        var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var memory = new MemoryBudget(heapBytes);
      var transport =
          new HttpCallTransport(
              loop,
              () -> ServiceCredentials.NONE,
              Proxies.NONE,
              8,
              memory,
              new Spool(folder),
              new ArrivedAnswers());
      var url = "http://127.0.0.1:" + listener.getLocalPort();
      var http = HttpOptions.getDefaultInstance();
      var post =
          new Post("bank", url, "pay", "w", "k", "t", "", ByteString.EMPTY, 0, http, false, true);
      var others = Stream.of(Use.ARRIVING_ANSWERS, Use.UNLOGGED_ANSWERS).map(memory::open).toList();
      others.forEach(it -> it.add(heapBytes));
      var result = new CompletableFuture<Result>();
      loop.execute(() -> transport.send(post, result::complete));

      listener.setSoTimeout(120_000);
      try (var socket = listener.accept()) {
        var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        assertThat(request.lines().anyMatch(String::isEmpty)).isTrue();
        service.answer(socket, result);
      }
      loop.execute(() -> others.forEach(MemoryBudget.Account::close));
      return result.get(120, SECONDS);
    }
  }

  private static boolean sendALargeBody(Socket socket) throws IOException {
    socket.getOutputStream().write(new byte[LARGE_ANSWER_BYTES]);
    return true;
  }

  private static byte[] head(int bodyBytes) {
    return ("HTTP/1.1 200 OK\r\nContent-Length: " + bodyBytes + "\r\n\r\n").getBytes(UTF_8);
  }
}
