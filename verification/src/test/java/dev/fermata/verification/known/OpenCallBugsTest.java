package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.loop.Threads;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OpenCallBugsTest {
  private static final String NGINX = "/usr/sbin/nginx";
  private static final String TWO_BACKENDS =
      """
      daemon off; master_process off; pid pid; events {}
      http {
        access_log off; client_body_temp_path t; proxy_temp_path t;
        fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
        upstream bank { server 127.0.0.1:%1$d; server 127.0.0.1:%1$d; }
        server { listen 127.0.0.1:%2$d; location / { proxy_pass http://bank; } }
      }
      """;

  /** The backend acts, and dies before it responds. */
  @Test
  @KnownBug(number = 1084, failsWith = "the requests behind the proxy")
  void aServicesOwnProxyDoesNotRepeatAOnceCall(@TempDir Path folder) throws Exception {
    assumeTrue(Files.isExecutable(Path.of(NGINX)), NGINX + " is not installed");
    var arrivals = new AtomicInteger();
    var bank = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    bank.createContext(
        "/",
        exchange -> {
          arrivals.incrementAndGet();
          exchange.close();
        });
    bank.start();
    int port;
    try (var free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    Files.writeString(
        folder.resolve("conf"), TWO_BACKENDS.formatted(bank.getAddress().getPort(), port));
    var nginx =
        new ProcessBuilder(NGINX, "-e", "errors", "-p", folder.toString(), "-c", "conf").start();
    try {
      deleteOnce("http://127.0.0.1:" + port);
    } finally {
      nginx.destroyForcibly().waitFor();
      bank.stop(0);
    }

    assertThat(arrivals).hasPositiveValue();
    assertThat(arrivals).as("the requests behind the proxy").hasValue(1);
  }

  private static void deleteOnce(String url) throws InterruptedException {
    try (var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var transport = new HttpCallTransport(loop, ServiceCredentials.NONE, 8);
      var http = HttpOptions.newBuilder().setMethod("DELETE").build();
      var post =
          new Post("bank", url, "pay", "w", "k", "t", "", ByteString.EMPTY, 0, http, false, true);
      for (boolean unsent = true; unsent; Thread.sleep(50)) {
        var result = new CompletableFuture<Result>();
        loop.execute(() -> transport.send(post, result::complete));
        unsent = result.join() instanceof Broken broken && broken.unsent();
      }
    }
  }
}
