package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.ScriptedCluster.status;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Receipt;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A text answer is read in the charset that its service declares. */
class CharsetsTest {
  private static final Map<String, String> SERVICES = Map.of("shipper", "http://shipper");

  private ScriptedCluster cluster = new ScriptedCluster(1).deploy(SERVICES);

  @ParameterizedTest
  @CsvSource({
    "200, text/plain; charset=ISO-8859-1, c3bc, Ã¼",
    "200, text/plain;CHARSET=\"latin1\"; a=b, 4dfc, Mü",
    "200, text/plain; charset=windows-1252, 80, €",
    "200, text/plain; charset=UTF-16, fffe4d00, M",
    "200, text/plain; charset=utf8, c3bc, ü",
    "200, text/plain; charset=us-ascii, c3bc, ü",
    "200, text/plain; charset=binary, c3bc, ü",
    "200, text/plain; charset=-, c3bc, ü",
    "200, text/plain, c3bc, ü",
    "200, text/plain; charset=windows-1252, 81, UNREADABLE \ufffd",
    "404, text/plain; charset=ISO-8859-1, 4dfc, REFUSED Mü",
  })
  void aResponse(int status, String type, String hex, String read) {
    respondWith(status, type, hex);
    cluster.start("w", "read", 0);

    assertThat(cluster.result("w")).isEqualTo(read);
  }

  @Test
  void aPost() {
    cluster.service = _ -> status(202);
    cluster.start("w", "read", 0);
    cluster.pass(ofSeconds(1));
    cluster.failOver();
    var token = cluster.arrivals.getFirst().post().replyToken();
    var body = ByteString.fromHex("4dfc");
    cluster.<Receipt>done(
        then -> cluster.lane().clientService().reply(token, 200, body, "ISO-8859-1", then));

    assertThat(cluster.result("w")).isEqualTo("Mü");
  }

  private void respondWith(int status, String type, String hex) {
    var header = HttpHeader.newBuilder().setName("content-type").setValue(type).build();
    cluster.service =
        _ -> new CallTransport.Responded(status, ByteString.fromHex(hex), List.of(header));
  }
}
