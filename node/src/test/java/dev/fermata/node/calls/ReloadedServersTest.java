package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Once calls to nginx and Apache with their default settings, while those reload and restart. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReloadedServersTest {
  private static final ByteString BODY = ByteString.copyFromUtf8("{}");

  @TempDir private Path folder;
  @AutoClose private final SlowLink link = new SlowLink();
  @AutoClose private final Threads threads = new Threads(1, Throwable::printStackTrace);
  private final LaneLoop loop = threads.loops().getFirst();
  private final HttpCallTransport transport =
      new HttpCallTransport(loop, ServiceCredentials.NONE, 600);
  private final Map<String, CompletableFuture<Result>> calls = new LinkedHashMap<>();

  @ParameterizedTest
  @CsvSource({"nginx, http, HUP", "nginx, h2c, HUP", "apache, http, USR1", "apache, h2c, USR1"})
  void eachIsServedOnceAndAnsweredThroughReloads(String server, String scheme, String signal)
      throws Exception {
    try (var servers = new RealServers(folder)) {
      int port = server.equals("nginx") ? servers.loggingNginx(scheme) : servers.apache();
      var url = scheme + "://127.0.0.1:" + link.to(port);
      for (int i = 1; i <= 400; i++) {
        var _ = call(url);
        Thread.sleep(10);
        if (i % 100 == 50) {
          servers.signal(port, signal);
        }
      }

      assertEachWasServedOnceAndAnswered(port);
    }
  }

  @ParameterizedTest
  @CsvSource({"nginx, http, QUIT", "nginx, h2c, QUIT", "apache, http, WINCH", "apache, h2c, WINCH"})
  void soAreThoseMadeWhileItIsDown(String server, String scheme, String signal) throws Exception {
    try (var servers = new RealServers(folder)) {
      int port = server.equals("nginx") ? servers.loggingNginx(scheme) : servers.apache();
      var url = scheme + "://127.0.0.1:" + port;
      call(url).join();

      servers.stop(port, signal);
      for (int i = 0; i < 20; i++) {
        var _ = call(url);
        Thread.sleep(10);
      }
      servers.startAgain(port);

      assertEachWasServedOnceAndAnswered(port);
    }
  }

  /** Apache closes its idle connections whenever all its workers are busy. */
  @ParameterizedTest
  @CsvSource({"http", "h2c"})
  void soItIsInBurstsBeyondApachesWorkers(String scheme) throws Exception {
    try (var servers = new RealServers(folder)) {
      int port = servers.apache();
      for (int i = 0; i < 3_000; i++) {
        var _ = call(scheme + "://127.0.0.1:" + port);
      }

      assertEachWasServedOnceAndAnswered(port);
    }
  }

  private void assertEachWasServedOnceAndAnswered(int port) throws Exception {
    assertThat(
            calls.values().stream()
                .map(CompletableFuture::join)
                .filter(it -> !it.equals(new Responded(200, BODY))))
        .isEmpty();
    var log = folder.resolve(port + ".served");
    while (Files.readAllLines(log).size() < calls.size()) {
      Thread.sleep(50);
    }
    assertThat(Files.readAllLines(log).stream().sorted().toList())
        .isEqualTo(calls.keySet().stream().sorted().toList());
  }

  private CompletableFuture<Result> call(String url) {
    var workflow = "w" + calls.size();
    var http = HttpOptions.getDefaultInstance();
    var post =
        new Post("bank", url, "pay", workflow, "key", "token", "", BODY, 0, http, true, true);
    var result = new CompletableFuture<Result>();
    calls.put(workflow, result);
    loop.execute(() -> sendAsAHomeWould(post, result));
    return result;
  }

  private void sendAsAHomeWould(Post post, CompletableFuture<Result> answer) {
    transport.send(
        post,
        result -> {
          if (result instanceof Broken broken && broken.unsent()) {
            loop.after(100, () -> sendAsAHomeWould(post, answer));
          } else {
            answer.complete(result);
          }
        });
  }
}
