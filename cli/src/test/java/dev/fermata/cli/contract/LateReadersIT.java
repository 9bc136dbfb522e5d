package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More large pages wait for their readers than the node has room for. */
class LateReadersIT {
  private static final String READ = "{\"queries\":[{\"channel\":\"notes\"}]}";
  private static final String PUT = "{'channel': 'notes', 'key': 'k%d', 'tuple': {'text': '%s'}}";

  @Test
  void eachGetsAWholePage(@TempDir Path dir) throws IOException {
    try (var cluster = smallNode(dir)) {
      var http = new Http(cluster.urls(), HttpClient.Version.HTTP_1_1);
      for (int batch = 0; batch < 8; batch++) {
        var text = Integer.toString(batch).repeat(8_000);
        var puts = IntStream.range(0, 100).mapToObj(key -> PUT.formatted(key, text));
        http.transact("notes-" + batch, puts.collect(joining(",", "{'put': [", "]}")));
      }
      var read = "POST /v1/reads HTTP/1.0\r\nContent-Length: " + READ.length() + "\r\n\r\n" + READ;
      var url = URI.create(cluster.urls().getFirst());

      var readers = new ArrayList<Socket>();
      for (int i = 0; i < 10; i++) {
        readers.add(begin(url, read, "200"));
      }

      for (var reader : readers) {
        try (reader) {
          var rest = new String(reader.getInputStream().readAllBytes(), UTF_8);
          assertThat(Http.parse(rest.substring(rest.indexOf('{'))).at("/results/0").size())
              .isPositive();
        }
      }
    }
  }

  @Test
  void soDoAHundredThatRepeatAStartWithALargeResult(@TempDir Path dir) throws IOException {
    try (var cluster = smallNode(dir.resolve("cluster"))) {
      var jar =
          Files.write(dir.resolve("wordy.jar"), Program.pack(List.of(Wordy.class)).toByteArray());
      var url = URI.create(cluster.urls().getFirst());
      fermata("deploy", jar, "--cluster", url).succeeds();
      var start = "{\"type\":\"essay\",\"input\":{}}";
      var http = new Http(cluster.urls(), HttpClient.Version.HTTP_1_1);
      http.put("/v1/workflows/w", start).is(202);
      var _ = http.ending("w");

      // The kernel takes the first few responses of a connection off the node.
      var again =
          "PUT /v1/workflows/w HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: "
              + start.length()
              + "\r\n\r\n"
              + start;
      var requests = again.formatted("").repeat(7) + again.formatted("Connection: close\r\n");
      var readers = new ArrayList<Socket>();
      for (int i = 0; i < 100; i++) {
        readers.add(begin(url, requests, "202|503"));
      }

      for (var reader : readers) {
        try (reader) {
          var rest = new String(reader.getInputStream().readAllBytes(), UTF_8);
          assertThat(rest.split("HTTP/1.1 (202|503)", -1).length).as("responses").isEqualTo(8);
          assertThat(rest.charAt(rest.length() - 1)).isEqualTo('}');
        }
      }
    }
  }

  private static LocalCluster smallNode(Path dir) {
    fermata(
            "up",
            "--dir",
            dir,
            "--port",
            0,
            "--nodes",
            1,
            "--shards",
            1,
            "--node-flag=--lanes=1",
            "--jvm-flag=-Xmx400m")
        .succeeds();
    return LocalCluster.open(dir);
  }

  /** Reads only the status. */
  private static Socket begin(URI node, String request, String status) throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress(node.getHost(), node.getPort()));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12))
        .asString(UTF_8)
        .matches("HTTP/1.1 (" + status + ")");
    return socket;
  }
}
