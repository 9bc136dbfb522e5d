package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once calls to nginx, directly and through Squid. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealServersTest {
  @TempDir private static Path folder;
  @AutoClose private static RealServers servers;
  private static int squid;
  private static Map<String, Integer> ports;

  @AutoClose private final Threads threads = new Threads(1, Throwable::printStackTrace);
  private final LaneLoop loop = threads.loops().getFirst();

  @BeforeAll
  static void start() throws Exception {
    servers = new RealServers(folder);
    squid = servers.squid();
    var answer = "location / { return 200 '$request_uri$http_proxy_authorization$ssl_client_s_dn'; }";
    ports =
        Map.of(
            "http", servers.nginx("listen ADDRESS;" + answer),
            "h2c", servers.nginx("listen ADDRESS http2;" + answer));
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void callsGoThroughTheProxyWhichKeepsItsPassword(String scheme) {
    var transport = through("ann:p%40ss");

    for (int i = 0; i < 3; i++) {
      assertThat(call(transport, scheme, "bank.test")).isEqualTo("/v2/pay");
    }
  }

  @ParameterizedTest
  @CsvSource({"ann:wrong, bank.test, 407", "ann:p%40ss, other.test, 403"})
  void aRefusedTunnelLosesNoCall(String user, String host, String status) {
    assertThat(call(through(user), "h2c", host))
        .startsWith("unsent: could not connect through the proxy 127.0.0.1:" + squid)
        .contains("status: " + status);
  }

  private HttpCallTransport through(String user) {
    var url = "http://%s@127.0.0.1:%d".formatted(user, squid);
    var proxies = new Proxies(Map.of("http_proxy", url, "https_proxy", url));
    return new HttpCallTransport(
        loop, ServiceHeaders.NONE, proxies, 64, new MemoryBudget(Long.MAX_VALUE), new Spool(folder, 1));
  }

  private String call(HttpCallTransport transport, String scheme, String host) {
    var url = "%s://%s:%d/v2".formatted(scheme, host, ports.get(scheme));
    var body = ByteString.copyFromUtf8("{}");
    var http = HttpOptions.getDefaultInstance();
    var post = new Post("bank", url, "pay", "w", "key", "token", "", body, 20_000, http, false, true);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> transport.send(post, result::complete));
    return switch (result.join()) {
      case Responded response -> response.body().toStringUtf8();
      case Broken(var why, var unsent) -> (unsent ? "unsent: " : "lost: ") + why;
    };
  }
}
