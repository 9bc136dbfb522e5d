package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.loop.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Why a once call is lost when its service closes its port: see docs/promises.md. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClosingPortTest {
  /** The kernel has taken the request, and the service closes its port without accepting it. */
  @Test
  @Assumption(
      that = "A service accepts its waiting connections before it closes its port",
      failsWith = "known to be unsent")
  void aOnceCallInTheListenQueueOfAClosingPortIsNotLost() throws Exception {
    assertThat(onceCallUntilAReset(false).unsent()).as("known to be unsent").isTrue();
  }

  /** This is why: whatever would send that call again would make this deed twice. */
  @Test
  void itEndsJustLikeOneThatTheServiceHasRead() throws Exception {
    assertThat(onceCallUntilAReset(false)).isEqualTo(onceCallUntilAReset(true));
  }

  private static Broken onceCallUntilAReset(boolean isRead) throws Exception {
    try (var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var transport = new HttpCallTransport(loop, ServiceCredentials.NONE, 8);
      var result = new CompletableFuture<Result>();
      try (var port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
        var url = "http://127.0.0.1:" + port.getLocalPort();
        var body = ByteString.copyFromUtf8("{}");
        var post =
            new Post(
                "bank",
                url,
                "pay",
                "w",
                "k",
                "t",
                "",
                body,
                0,
                HttpOptions.getDefaultInstance(),
                false,
                true);
        loop.execute(() -> transport.send(post, result::complete));
        while (!hasUnreadRequest(port.getLocalPort())) {
          Thread.sleep(20);
        }
        if (isRead) {
          try (var accepted = port.accept()) {
            accepted.setSoLinger(true, 0);
            var in = accepted.getInputStream();
            assertThat(in.readNBytes(in.available())).endsWith(body.toByteArray());
          }
        }
      }
      return (Broken) result.join();
    }
  }

  /** Whether a connection to this port has more than a knock in its receive queue. */
  private static boolean hasUnreadRequest(int port) throws IOException {
    assumeTrue(Files.exists(Path.of("/proc/net/tcp")), "this is not Linux");
    for (var table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (var line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        var fields = line.trim().split("[ :]+", -1);
        if (fields[2].equals("%04X".formatted(port)) && Long.parseLong(fields[7], 16) > 64) {
          return true;
        }
      }
    }
    return false;
  }
}
