package dev.fermata.cli.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a page of another site can make a browser send to a cluster on loopback. */
@ExtendWith(Rig.Shared.class)
class BrowserIT {
  @ParameterizedTest(name = "Host {0}, Origin {1}: {2}")
  @CsvSource({
    "127.0.0.1:7100,    ,                          200",
    "127.9.9.9:7100,    ,                          200",
    "[::1]:7100,        ,                          200",
    "localhost:7100,    http://localhost:7100,     200",
    "127.0.0.1:7100,    https://evil.example,      403",
    "127.0.0.1:7100,    http://127.0.0.1:8080,     403",
    "127.0.0.1:7100,    null,                      403",
    "evil.example:7100, http://evil.example:7100,  403",
    "evil.example:7100, ,                          403",
    "localhost.evil.example, ,                     403",
    "127.0.0.1.evil.example, ,                     403",
  })
  void aFormsPost(String host, String origin, int status, Rig rig) throws IOException {
    var body = "{\"queries\": [{\"channel\": \"stock\", \"key\": \"none\"}]}";
    var request =
        "POST /v1/reads HTTP/1.1\r\nHost: %s\r\n%sContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                host, origin == null ? "" : "Origin: " + origin + "\r\n", body.length(), body);
    var node = URI.create(rig.url());
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 " + status);
    }
  }
}
