package dev.fermata.verification.known;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.home.leader.Home;
import dev.fermata.core.home.state.Revisions;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Appended;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Start;
import dev.fermata.memory.MemoryStore;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.loop.Threads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenCallBugsTest {
  private final Home home = new Home(new MemoryStore());
  private int appends;

  @Test
  @KnownBug(number = 870, failsWith = "the status of a call")
  void nodesDoNotEndEachOthersAccessToken(@TempDir Path folder) throws IOException {
    var issued = new AtomicInteger();
    var bank = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    bank.createContext(
        "/token",
        exchange -> {
          var body = ("{\"access_token\": \"t" + issued.incrementAndGet() + "\"}").getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    bank.createContext(
        "/pay",
        exchange -> {
          var given = exchange.getRequestHeaders().getFirst("Authorization");
          exchange.sendResponseHeaders(given.equals("Bearer t" + issued) ? 204 : 401, -1);
          exchange.close();
        });
    bank.start();
    try (var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var url = "http://127.0.0.1:" + bank.getAddress().getPort();
      var line = "%1$s oauth %1$s/token client_id=a client_secret=b".formatted(url);
      var credentials = ServiceCredentials.read(Files.writeString(folder.resolve("headers"), line));
      var one = new HttpCallTransport(loop, credentials, 8);
      var other = new HttpCallTransport(loop, credentials, 8);
      var post = new Post("bank", url, "pay", "w", "key", "token", "", ByteString.EMPTY, 0);

      for (var node : List.of(one, other, one)) {
        var result = new CompletableFuture<Result>();
        loop.execute(() -> node.send(post, result::complete));
        assertThat(((Responded) result.join()).status()).as("the status of a call").isEqualTo(204);
      }
    } finally {
      bank.stop(0);
    }
  }

  /** That attempt may yet report a {@code Retry-After}. */
  @Test
  @KnownBug(number = 1083, failsWith = "the calls that leave again")
  void aCallThatIsWantedAgainWaitsForItsAttemptThatIsStillOut() {
    var call = ByteString.copyFrom(new byte[16]);
    var intent = Intent.newBuilder().setCall(call).setKind(Intent.Kind.KEYED).setService("bank");
    home.apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow("w")).build(), 1);
    assertThat(append(Progress.newBuilder().addIntents(intent)).getCallsList()).contains(call);
    append(Progress.newBuilder().addCancels(call));

    var again = append(Progress.newBuilder().addIntents(intent.setReopen(true)));

    assertThat(again.getCallsList()).as("the calls that leave again").isEmpty();
  }

  private Appended append(Progress.Builder progress) {
    var append = Append.newBuilder().setWorkflow("w").setProgress(progress);
    append.setRevision(Revisions.first(1) + appends).setNonce(++appends);
    var appended = home.apply(HomeCommand.newBuilder().setAppend(append).build(), 1).getAppended();
    assertThat(appended.getAccepted()).isTrue();
    return appended;
  }
}
