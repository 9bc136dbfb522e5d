package dev.fermata.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Packet;
import java.net.ProtocolException;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompressedFramesTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.2, 300, 2000, 100, true",
    "127.0.0.2, 2, 5000000, 100, true",
    "127.0.0.2, 300, 2000, 2000, false",
    "127.0.0.2, 1, 20000000, 100, false",
    "127.0.0.1, 300, 2000, 100, false"
  })
  void packetsArriveWholeAndInOrderAndShrinkBetweenHosts(
      String host, int count, int bytes, int randomBytes, boolean shrinks) throws Exception {
    var random = new Random(1);
    var packets =
        IntStream.range(0, count).mapToObj(_ -> packet(random, bytes, randomBytes)).toList();
    try (var a = new Peer("a", Peer.freeAddress());
        var b = new Peer("b", new Address(host, Peer.freeAddress().port()))) {
      a.join("ours", "b", b.address);
      b.join("ours", "a", a.address);
      a.on(0, network -> packets.forEach(packet -> network.send("b", packet)));

      for (var packet : packets) {
        assertThat(b.arrivals.take().packet().equals(packet)).isTrue();
      }
      assertThat(a.bytesSent() < (long) count * bytes / 2).isEqualTo(shrinks);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "00000010", "ffffffff00", "0010000000", "00000010ffffff"})
  void aMalformedBodyIsRefused(String hex) {
    assertThatThrownBy(() -> CompressedFrames.expand(HexFormat.of().parseHex(hex)))
        .isInstanceOf(ProtocolException.class);
  }

  private static Packet packet(Random random, int bytes, int randomBytes) {
    var noise = new byte[randomBytes];
    random.nextBytes(noise);
    var zeros = ByteString.copyFrom(new byte[bytes - randomBytes]);
    return Packet.newBuilder().setReplication(ByteString.copyFrom(noise).concat(zeros)).build();
  }
}
