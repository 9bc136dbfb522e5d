package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.node.local.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More large pages wait for their readers than the node has room for. */
class LateReadersIT {
  private static final String READ = "{\"queries\":[{\"channel\":\"notes\"}]}";
  private static final String PUT = "{'channel': 'notes', 'key': 'k%d', 'tuple': {'text': '%s'}}";

  @Test
  void eachGetsAWholePage(@TempDir Path dir) throws IOException {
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
    try (var cluster = LocalCluster.open(dir)) {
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
        readers.add(begin(url, read));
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

  /** Reads only the status. */
  private static Socket begin(URI node, String request) throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress(node.getHost(), node.getPort()));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
    return socket;
  }
}
