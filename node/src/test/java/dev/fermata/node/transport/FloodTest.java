package dev.fermata.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Hello;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connections to the peer port that never say hello. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FloodTest {
  private final Doorway doorway = new Doorway(16);

  /** If only the timeout closed the flood, it would close the older connection first. */
  @Test
  void silentConnectionsDisplaceEachOtherAndNotAPeerThatIsSlow() throws IOException {
    var hello =
        Hello.newBuilder()
            .setJdk(Runtime.version().feature())
            .setFrom("b")
            .setTo("a")
            .setAddress("127.0.0.1:1")
            .build();
    var frame = Unpooled.buffer();
    Frame.write(frame, Frame.Kind.HELLO, hello);
    var bytes = ByteBufUtil.getBytes(frame);
    var flood = new ArrayList<Socket>();
    try (var a = new Peer("a", Peer.freeAddress());
        var slow = new Socket(a.address.host(), a.address.port())) {
      slow.getOutputStream().write(bytes, 0, 1);
      while (flood.size() < 520) {
        flood.add(new Socket(a.address.host(), a.address.port()));
      }
      assertThat(flood.getFirst().getInputStream().read()).isEqualTo(-1);

      slow.getOutputStream().write(bytes, 1, bytes.length - 1);
      assertThat((byte) slow.getInputStream().read()).as("the answer").isEqualTo(bytes[0]);
    } finally {
      for (var socket : flood) {
        socket.close();
      }
    }
  }

  @Test
  void aFloodFromFewAddressesLeavesRoomForANewNode() {
    var newNode = enterFrom("10.0.0.1");
    var flood = IntStream.range(0, 99).mapToObj(n -> enterFrom("10.9.9." + n % 3)).toList();
    assertThat(newNode.isOpen()).isTrue();
    assertThat(flood).filteredOn(EmbeddedChannel::isOpen).hasSize(7);
  }

  @Test
  void aFloodFromManyAddressesLeavesRoomForAKnownPeer() {
    var link = enterFrom("10.0.0.1");
    doorway.admitted(link);
    var peer = List.of(link, enterFrom("10.0.0.1"), enterFrom("10.0.0.1"));
    var flood = IntStream.range(0, 99).mapToObj(n -> enterFrom("10.9.9." + n)).toList();
    assertThat(peer).allMatch(EmbeddedChannel::isOpen);
    assertThat(flood).filteredOn(EmbeddedChannel::isOpen).hasSize(8);
  }

  private EmbeddedChannel enterFrom(String address) {
    var channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(address, 1);
          }
        };
    var _ = doorway.enter(channel);
    return channel;
  }
}
