package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.loop.Threads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node of four lanes calls a service that responds only when the test says so. */
@Timeout(120)
class RoomForCallsTest {
  private static final int LANES = 4;
  private static final long PLENTY_OF_DISK = 1L << 40;
  private static final int PLENTY_OF_SOCKETS = 10_000;

  private final Threads threads = new Threads(LANES, Throwable::printStackTrace);
  private final HttpServer service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 500);
  private final BlockingQueue<HttpExchange> arrived = new LinkedBlockingQueue<>();
  private final List<HttpCallTransport> lanes = new ArrayList<>();
  @TempDir Path folder;

  RoomForCallsTest() throws IOException {
    service.createContext("/", arrived::add);
    service.start();
  }

  @AfterEach
  void stop() {
    service.stop(0);
    threads.close();
  }

  /**
   * The manual asks for 1 MiB for each call in flight. All calls of a shard leave from one lane.
   */
  @Test
  void oneLaneMayUseTheWholeNodesRoomAndSockets() throws Exception {
    int calls = 100;
    startNode((long) calls << 20, 2 * calls);

    var results = new ArrayList<CompletableFuture<Result>>();
    var inFlight = new ArrayList<HttpExchange>();
    for (int n = 0; n < calls; n++) {
      results.add(call(LANES - 1, 0, false));
      inFlight.add(arrived.take());
    }
    for (var exchange : inFlight) {
      respond(exchange);
    }

    assertThat(results).map(CompletableFuture::join).hasOnlyElementsOfType(Responded.class);
  }

  @ParameterizedTest
  @CsvSource({"1, " + PLENTY_OF_SOCKETS, PLENTY_OF_DISK + ", 1"})
  void aCallThatTheNodeIsShortForIsNoFailureOfItsService(long diskBytes, int sockets)
      throws Exception {
    startNode(diskBytes, sockets);
    call(0, 0, false);
    arrived.take();

    assertThat(call(1, 300, false).join()).isEqualTo(Broken.STALE);
    assertThat(arrived).isEmpty();
  }

  @Test
  void aCallLeavesOnceAnotherLaneHasGivenItsRoomBack() throws Exception {
    startNode(1, PLENTY_OF_SOCKETS);
    call(0, 0, false);
    var first = arrived.take();
    var second = call(1, 0, false);
    call(1, 300, false).join();
    assertThat(second).isNotDone();

    respond(first);
    respond(arrived.take());

    assertThat(second.join()).isInstanceOf(Responded.class);
  }

  @Test
  void aCallThatUnblocksOthersDoesNotWaitForTheirRoom() throws Exception {
    startNode(1, PLENTY_OF_SOCKETS);
    call(0, 0, false);
    arrived.take();

    var unblocking = call(0, 0, true);
    respond(arrived.take());

    assertThat(unblocking.join()).isInstanceOf(Responded.class);
  }

  private void startNode(long freeBytes, int sockets) {
    lanes.add(
        new HttpCallTransport(
            threads.loops().getFirst(),
            () -> ServiceCredentials.NONE,
            Proxies.NONE,
            sockets,
            new MemoryBudget(Long.MAX_VALUE),
            new Spool(folder, new AnswerRoom(() -> freeBytes)),
            new ArrivedAnswers()));
    threads.loops().stream().skip(1).forEach(loop -> lanes.add(lanes.getLast().forLane(loop)));
  }

  private CompletableFuture<Result> call(int lane, long timeoutMillis, boolean unblocks) {
    var url = "http://127.0.0.1:" + service.getAddress().getPort();
    var http = HttpOptions.newBuilder().setUnblocks(unblocks).build();
    var post =
        new Post("bank", url, "pay", "w", "k", "t", "", ByteString.EMPTY, timeoutMillis, http);
    var result = new CompletableFuture<Result>();
    threads.loops().get(lane).execute(() -> lanes.get(lane).send(post, result::complete));
    return result;
  }

  private static void respond(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(200, -1);
    exchange.close();
  }
}
