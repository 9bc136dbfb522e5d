package dev.fermata.verification.known;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.api.Operation;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.home.leader.HomePolicy;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceHeaders;
import dev.fermata.node.loop.Threads;
import dev.fermata.testkit.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The README's known issues of calls to services. */
class KnownCallBugsTest {
  private static final ByteString EMPTY = ByteString.copyFrom("{}", UTF_8);

  @Test
  @KnownBug(number = 103, failsWith = "the repeat of an acknowledged post")
  void aPostThatEqualsTheResponseIsAcknowledgedAfterTheJournalHasGone() {
    var tokens = new ArrayList<String>();
    var brief = new HomePolicy(Duration.ofSeconds(10), Duration.ofMinutes(10), false);
    var cluster =
        new SoloCluster(
            1,
            1,
            new Shard.Settings(brief),
            loop ->
                (post, then) -> {
                  tokens.add(post.replyToken());
                  loop.soon(() -> then.accept(new CallTransport.Responded(200, EMPTY)));
                });
    var jar = Program.pack(List.of(Asking.class));
    var clients = cluster.lane().clientService();
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(jar, Map.of("desk", "http://desk"), then));
    cluster.<Status>done(then -> clients.start("w", "ask", EMPTY, "", then));
    cluster.scheduler().runFor(1_000);
    Consumer<Consumer<Outcome<Receipt>>> post =
        then -> clients.reply(tokens.getFirst(), 200, EMPTY, then);
    cluster.done(post::accept);
    cluster.scheduler().runFor(30_000);

    var repeats = new ArrayList<Outcome<Receipt>>();
    post.accept(repeats::add);
    cluster.scheduler().runFor(1_000);
    assertThat(repeats.getFirst())
        .as("the repeat of an acknowledged post")
        .isInstanceOf(Outcome.Done.class);
  }

  @Test
  @KnownBug(number = 108, failsWith = "the text that was sent")
  void aTextAnswerIsReadInItsDeclaredCharset() {
    var cluster = TestCluster.of(Asking.class);
    var sent = "ü".getBytes(UTF_8);
    var latin = Map.of("Content-Type", "text/plain; charset=ISO-8859-1");
    cluster
        .stub(
            Operation.<Asking.None, Asking.Page>of("desk", "read", Asking.Page.class),
            Asking.None.class)
        .failWith(200, latin, "ü", 1);

    assertThat(cluster.start("read", new Asking.None()).result(String.class))
        .as("the text that was sent")
        .isEqualTo(new String(sent, ISO_8859_1));
  }

  /** It shows only if handshakes overlap while the queue fills. */
  @Test
  @KnownBug(number = 104, failsWith = "calls that were lost", always = false)
  void noCallIsLostToAServiceWhoseListenQueueIsFull() throws IOException, InterruptedException {
    var results = new CopyOnWriteArrayList<CallTransport.Result>();
    try (var threads = new Threads(1, _ -> {});
        var busy = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      var loop = threads.loops().getFirst();
      var transport = new HttpCallTransport(loop, ServiceHeaders.NONE, 100);
      var url = "http://127.0.0.1:" + busy.getLocalPort();
      var post = new CallTransport.Post("desk", url, "ask", "w", "key", "token", "", EMPTY, 0);
      for (int i = 0; i < 80; i++) {
        loop.execute(() -> transport.send(post, results::add));
      }
      busy.setSoTimeout(700);
      for (int i = 0; i < 25; i++) {
        Thread.sleep(700);
        answerOne(busy);
      }

      assertThat(results)
          .as("calls that were lost")
          .noneMatch(it -> it instanceof CallTransport.Broken broken && !broken.unsent());
    }
  }

  private static void answerOne(ServerSocket service) {
    try (var socket = service.accept()) {
      socket.setSoTimeout(5_000);
      if (socket.getInputStream().read(new byte[4_096]) > 0) {
        socket.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n{}".getBytes(UTF_8));
      }
    } catch (IOException _) {
      // Nobody has called, or its request has not come.
    }
  }
}
