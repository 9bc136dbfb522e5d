package dev.fermata.node.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Network;
import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.Hello;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Response;
import dev.fermata.node.transport.Peer.Arrival;
import dev.fermata.node.transport.Peer.Loss;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransportTest {
  private static final Packet GOSSIP =
      Packet.newBuilder().setGossip(Gossip.getDefaultInstance()).build();

  private Peer a;
  private Peer b;

  @BeforeEach
  void start() throws IOException {
    a = new Peer("a", Peer.freeAddress());
    b = new Peer("b", Peer.freeAddress());
    a.join("ours", "b", b.address);
    b.join("ours", "a", a.address);
  }

  @AfterEach
  void stop() {
    assertThat(a.failures).isEmpty();
    assertThat(b.failures).isEmpty();
    a.close();
    b.close();
  }

  private static Packet packet(int lane, long id) {
    return Packet.newBuilder().setLane(lane).setId(id).build();
  }

  /** Nothing leaves within one turn, so all that is sent in it waits. */
  @Test
  void theLinksOfALaneShareOneLimitButEachKeepsALittleRoom() throws Exception {
    var large = Packet.newBuilder().setReplication(ByteString.copyFrom(new byte[1 << 20])).build();
    try (var c = new Peer("c", Peer.freeAddress())) {
      a.on(
          0,
          network -> {
            for (var node : List.of(c.address.toString(), "b")) {
              IntStream.range(0, 80).forEach(_ -> network.send(node, large));
            }
          });
      for (int i = 0; i < 4; i++) {
        b.arrivals.take();
      }

      a.send("b", large.toBuilder().setId(7).build());
      assertThat(b.arrivals.take().packet().getId()).isEqualTo(7);
    }
  }

  @Test
  void everyPacketReachesItsLaneOnceEvenIfBothEndsDialAtOnce() throws InterruptedException {
    for (int id = 0; id < 4_000; id++) {
      var packet = packet(id % 2, id);
      a.on(id / 2 % 2, network -> network.send("b", packet));
      b.on(id / 2 % 2, network -> network.send("a", packet));
    }
    for (var peer : List.of(a, b)) {
      var ids = new HashSet<Long>();
      while (ids.size() < 4_000) {
        var arrival = peer.arrivals.take();
        assertThat(arrival.lane()).isEqualTo(arrival.packet().getLane());
        assertThat(ids.add(arrival.packet().getId())).isTrue();
      }
    }
  }

  @Test
  void batchedPacketsOfABusyNodeKeepTheirOrderAndNeedNoOtherToFollow() throws Exception {
    a.send("b", packet(0, 0));
    b.arrivals.take();
    a.keepBusy(Duration.ofSeconds(2));

    for (int round = 0; round < 100; round++) {
      var packets = List.of(batched(packet(0, 1)), packet(0, 2), batched(packet(0, 3)));
      packets.forEach(packet -> a.send("b", packet));
      for (var packet : packets) {
        assertThat(b.arrivals.take().packet()).isEqualTo(packet);
      }
      Thread.sleep(10);
    }
  }

  @Test
  void aDelayedPacketLeavesByTheEarliestDeadlineOfThoseThatWait() throws Exception {
    a.send("b", packet(0, 0));
    b.arrivals.take();
    var patient = packet(0, 1).toBuilder().setDelayMillis(3_600_000).build();
    var lessPatient = packet(0, 2).toBuilder().setDelayMillis(5).build();
    a.send("b", patient);
    a.send("b", lessPatient);
    assertThat(b.arrivals.take().packet()).isEqualTo(patient);
    assertThat(b.arrivals.take().packet()).isEqualTo(lessPatient);
  }

  /** The two lanes' links would otherwise each carry one direction, and acknowledge it apart. */
  @Test
  void aResponseReturnsByTheLinkOfTheLaneThatAsked() throws Exception {
    a.send("b", packet(1, 1));
    b.arrivals.take();
    var response = packet(0, 1).toBuilder().setResponse(Response.getDefaultInstance()).build();
    b.on(1, network -> network.send("a", response));
    assertThat(a.arrivals.take()).isEqualTo(new Arrival("b", 0, response));

    var ownTraffic = new CompletableFuture<Network.Traffic>();
    b.on(1, network -> ownTraffic.complete(network.takeTraffic("a")));
    assertThat(ownTraffic.get()).isEqualTo(Network.Traffic.NONE);
  }

  private static Packet batched(Packet packet) {
    return packet.toBuilder().setBatched(true).build();
  }

  @Test
  void aPacketForAnotherLaneOfThisNodeIsNotCopied() throws InterruptedException {
    var packet = packet(1, 7);
    a.send("a", packet);
    assertThat(a.arrivals.take().packet()).isSameAs(packet);
  }

  @Test
  void theLargestPacketsArriveWhole() throws InterruptedException {
    var bytes = new byte[20 << 20];
    new Random(1).nextBytes(bytes);
    var large = Packet.newBuilder().setReplication(ByteString.copyFrom(bytes)).build();
    a.on(0, network -> network.sendBulk("b", large));
    assertThat(b.arrivals.take().packet().equals(large)).isTrue();
  }

  @Test
  void aBurstThatOverfillsAConnectionLosesOnlyItsEndAndNoSmallPacket() throws Exception {
    var large = packet(0, 0).toBuilder().setReplication(ByteString.copyFrom(new byte[7 << 20]));
    var hadRoom = new CompletableFuture<List<Boolean>>();
    a.on(
        0,
        network -> {
          for (int id = 1; id <= 12; id++) {
            network.send("b", large.setId(id).build());
          }
          network.send("b", packet(0, 13));
          hadRoom.complete(List.of(network.hasRoom("b", true), network.hasRoom("b", false)));
        });

    var ids = new HashSet<Long>();
    while (ids.size() < 10) {
      ids.add(b.arrivals.take().packet().getId());
    }
    assertThat(ids).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 13L);
    assertThat(hadRoom.get()).containsExactly(false, true);
  }

  @Test
  void aLinkThatOnlyOneEndUsesIsNotTakenForSilent() throws InterruptedException {
    a.send("b", packet(0, 1));
    b.arrivals.take();
    assertThat(a.losses.poll(10 * Link.TICK_MILLIS, MILLISECONDS)).isNull();
  }

  @Test
  void everyLaneHearsOfALostLinkAndTheNextPacketMakesANewOne() throws Exception {
    a.send("b", packet(0, 1));
    b.arrivals.take();
    b.close();
    assertThat(List.of(a.losses.take(), a.losses.take()))
        .containsExactlyInAnyOrder(new Loss("b", 0), new Loss("b", 1));

    b = new Peer("b", b.address);
    b.join("ours", "a", a.address);
    a.send("b", packet(0, 2));
    assertThat(b.arrivals.take()).isEqualTo(new Arrival("a", 0, packet(0, 2)));
  }

  @Test
  void aLaneThatReplaysItsLogKeepsNoOtherFromMakingLinks() throws Exception {
    var replay = new CompletableFuture<Boolean>();
    b.on(0, _ -> replay.join());
    try {
      Arrival first = null;
      for (int tries = 0; first == null && tries < 100; tries++) {
        a.on(1, network -> network.send("b", packet(1, 1)));
        first = b.arrivals.poll(200, MILLISECONDS);
      }
      assertThat(first).isEqualTo(new Arrival("a", 1, packet(1, 1)));
    } finally {
      replay.complete(true);
    }
  }

  @Test
  void aNodeThatGreetsAndThenFallsSilentIsGivenUp() throws Exception {
    try (var frozen = new ServerSocket(0)) {
      var address = new Address("127.0.0.1", frozen.getLocalPort());
      a.join("ours", "c", address);
      a.send("c", packet(0, 1));
      try (var socket = frozen.accept()) {
        socket.getOutputStream().write(hello("c", address));
        assertThat(a.losses.take().node()).isEqualTo("c");
      }
    }
  }

  @Test
  void aBlankNodeMayOnlyGossipUntilItHasJoined() throws Exception {
    try (var blank = new Peer("c", Peer.freeAddress())) {
      blank.send(a.address.toString(), packet(0, 1));
      blank.send(a.address.toString(), GOSSIP);
      assertThat(a.arrivals.take()).isEqualTo(new Arrival("c", 0, GOSSIP));
      a.send("c", packet(0, 2));
      a.send("c", GOSSIP);
      assertThat(blank.arrivals.take()).isEqualTo(new Arrival("a", 0, GOSSIP));

      blank.join("ours", "a", a.address);
      blank.send(a.address.toString(), packet(0, 3));
      assertThat(a.arrivals.take()).isEqualTo(new Arrival("c", 0, packet(0, 3)));
    }
  }

  @Test
  void aNodeThatHasMovedCanBeAnswered() throws Exception {
    b.close();
    b = new Peer("b", Peer.freeAddress());
    b.send(a.address.toString(), GOSSIP);
    a.send(a.arrivals.take().node(), GOSSIP);
    assertThat(b.arrivals.take()).isEqualTo(new Arrival("a", 0, GOSSIP));
  }

  /** After a power cut the view cannot change until the nodes have found each other. */
  @Test
  void aSeedThatHasMovedIsDialledWhereItWasFound() throws Exception {
    var old = b;
    b = new Peer("b", Peer.freeAddress());
    old.close();
    b.join("ours", "a", a.address);
    a.send(b.address.toString(), GOSSIP);
    assertThat(b.arrivals.take().packet()).isEqualTo(GOSSIP);

    Arrival arrival = null;
    for (int tries = 0; tries < 100 && arrival == null; tries++) {
      a.on(1, network -> network.send("b", packet(1, 1)));
      arrival = b.arrivals.poll(200, TimeUnit.MILLISECONDS);
    }
    assertThat(arrival).isEqualTo(new Arrival("a", 1, packet(1, 1)));
  }

  @Test
  void aNodeOfAnotherClusterIsNeverTakenForOurNodeOfTheSameId() throws Exception {
    try (var other = new Peer("b", Peer.freeAddress())) {
      other.join("theirs", "a", a.address);
      other.send("a", packet(0, 1));
      assertThat(other.losses.take().node()).isEqualTo("a");

      other.send(a.address.toString(), packet(0, 2));
      other.send(a.address.toString(), GOSSIP);
      assertThat(a.arrivals.take()).isEqualTo(new Arrival(other.address.toString(), 0, GOSSIP));

      a.send("b", packet(0, 3));
      assertThat(b.arrivals.take().packet()).isEqualTo(packet(0, 3));
    }
  }

  @Test
  void aTwinIsHeardOnlyOnceTheNodeWithItsIdIsDown() throws Exception {
    a.learn("b", b.address, true);
    try (var twin = new Peer("b", Peer.freeAddress())) {
      twin.join("ours", "a", a.address);
      twin.send("a", packet(0, 1));
      twin.send("a", GOSSIP);
      assertThat(a.arrivals.take()).isEqualTo(new Arrival(twin.address.toString(), 0, GOSSIP));
      a.send("b", packet(0, 2));
      assertThat(b.arrivals.take().packet()).isEqualTo(packet(0, 2));

      a.learn("b", b.address, false);
      assertThat(twin.losses.take().node()).isEqualTo("a");
      twin.send("a", packet(0, 3));
      assertThat(a.arrivals.take()).isEqualTo(new Arrival("b", 0, packet(0, 3)));

      a.learn("b", twin.address, true);
      assertThat(b.losses.take().node()).isEqualTo("a");
    }
  }

  @Test
  void garbageIsHungUpOnAndHarmsNothing() throws Exception {
    var noise = new byte[4_096];
    new Random(2).nextBytes(noise);
    byte[] hugeHello = {(byte) 0xf9, 0, 0x7f, -1, -1, -1};
    var damaged = hello("c", b.address);
    damaged[10] ^= 1;
    for (var garbage : List.of(noise, "GET / HTTP/1.1\r\n\r\n".getBytes(), hugeHello, damaged)) {
      try (var socket = new Socket(a.address.host(), a.address.port())) {
        socket.getOutputStream().write(garbage);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      } catch (SocketException _) {
        // A reset also counts as closing.
      }
    }
    b.send("a", packet(0, 1));
    assertThat(a.arrivals.take()).isEqualTo(new Arrival("b", 0, packet(0, 1)));
  }

  @Test
  void badFramesInsideACompressedOneAreHungUpOnAndHarmNothing() throws Exception {
    var plain = Unpooled.buffer();
    var zeros = Packet.newBuilder().setReplication(ByteString.copyFrom(new byte[1 << 20]));
    Frame.write(plain, Frame.Kind.PACKET, zeros.build());
    var damaged = plain.copy().setByte(100, 1);
    var oversized = plain.copy().setInt(2, Integer.MAX_VALUE);
    var cutShort = plain.copy(0, 5_000);
    var nested = CompressedFrames.ifShorter(plain);
    for (var inner : List.of(damaged, oversized, cutShort, nested)) {
      var sent = CompressedFrames.ifShorter(inner);
      assertThat(Frame.Kind.values()[sent.getByte(1)]).isEqualTo(Frame.Kind.COMPRESSED);
      Frame.write(sent, Frame.Kind.PACKET, packet(0, 2));
      try (var socket = new Socket(a.address.host(), a.address.port())) {
        socket.getOutputStream().write(hello("b", b.address));
        assertThat(socket.getInputStream().read()).as("its hello").isPositive();
        socket.getOutputStream().write(ByteBufUtil.getBytes(sent));
        sent.release();
        var _ = socket.getInputStream().readAllBytes(); // Returns once it hangs up.
      } catch (SocketException _) {
        // A reset also counts as closing.
      }
    }
    b.send("a", packet(0, 1));
    assertThat(a.arrivals.take()).isEqualTo(new Arrival("b", 0, packet(0, 1)));
  }

  @Test
  void aNodeOfAnotherReleaseIsRefusedWithWhatToDo() {
    var frame = hello("c", b.address);
    frame[0] = (byte) 0xf3;

    assertThatThrownBy(() -> Frame.read(Unpooled.wrappedBuffer(frame), Frame.MAX_HELLO_BYTES))
        .hasMessageContaining("an earlier release")
        .hasMessageContaining("Stop all nodes");
  }

  @Test
  void soIsOneOnAnotherJdk() throws ProtocolException {
    var hello = new Directory("b", b.address).hello("a", 0, false);
    var directory = new Directory("a", a.address);

    assertThat(directory.admit(hello)).isEqualTo("b");
    assertThatThrownBy(() -> directory.admit(hello.toBuilder().setJdk(24).build()))
        .hasMessageContaining("it runs on JDK 24");
  }

  @Test
  void aLaterReleaseIsAPeerWhileItTalksToThisFormat() throws ProtocolException {
    var hello = new Directory("b", b.address).hello("a", 0, false).toBuilder();
    var directory = new Directory("a", a.address);

    hello.setOldestFormat(Formats.NEWEST).setNewestFormat(Formats.NEWEST + 100);
    assertThat(directory.admit(hello.build())).isEqualTo("b");
    assertThatThrownBy(() -> directory.admit(hello.setOldestFormat(Formats.NEWEST + 1).build()))
        .hasMessageContaining("a later release");
  }

  @Test
  void noFlippedBitOfAFrameGoesUnnoticed() {
    var frame = hello("c", b.address);
    for (int bit = 0; bit < frame.length * 8; bit++) {
      var flipped = Unpooled.buffer().writeBytes(frame).writeZero(Frame.MAX_HELLO_BYTES);
      flipped.setByte(bit / 8, frame[bit / 8] ^ (1 << bit % 8));
      assertThatThrownBy(() -> Frame.read(flipped, Frame.MAX_HELLO_BYTES))
          .isInstanceOf(ProtocolException.class);
    }
  }

  private static byte[] hello(String from, Address address) {
    var hello =
        Hello.newBuilder()
            .setJdk(Runtime.version().feature())
            .setCluster("ours")
            .setFrom(from)
            .setTo("a")
            .setAddress(address.toString());
    var buffer = Unpooled.buffer();
    Frame.write(buffer, Frame.Kind.HELLO, hello.build());
    return ByteBufUtil.getBytes(buffer);
  }
}
