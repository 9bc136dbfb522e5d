package dev.fermata.node.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Packet;
import dev.fermata.node.security.Authority;
import dev.fermata.node.security.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MutualTlsTest {
  private static final String HOST = "127.0.0.1";
  private static final Packet SMALL = Packet.newBuilder().setLane(1).setSeek(true).build();

  @TempDir private Path dir;
  private final List<Peer> peers = new ArrayList<>();

  @AfterEach
  void nothingFailed() {
    peers.forEach(Peer::close);
    peers.forEach(peer -> assertThat(peer.failures).isEmpty());
  }

  @Test
  void ordinaryAndBulkLinksCarryPacketsOnAnyLane() throws Exception {
    var ours = certified("ours", HOST);
    var a = peer("a", ours);
    var b = peer("b", ours);
    introduce(a, b);
    var large = SMALL.toBuilder().setReplication(ByteString.copyFrom(new byte[3 << 20])).build();

    assertThat(deliver(() -> a.on(1, network -> network.send("b", SMALL)), b)).isEqualTo(SMALL);
    assertThat(deliver(() -> b.on(1, network -> network.sendBulk("a", large)), a)).isEqualTo(large);
  }

  @Test
  void aCallerWithoutTlsIsNotHeard() throws Exception {
    assertRefused(peer("a", null), peer("b", certified("ours", HOST)));
  }

  @Test
  void aCallerThatTrustsUsButIsCertifiedByAnotherIsNotHeard() throws Exception {
    var ours = certified("ours", HOST);
    var theirs = certified("theirs", HOST);
    var authority = "authority.pem";
    Files.copy(
        ours.resolve(authority), theirs.resolve(authority), StandardCopyOption.REPLACE_EXISTING);
    assertRefused(peer("a", theirs), peer("b", ours));
  }

  @Test
  void nothingIsToldToANodeWithAnotherHostsCertificate() throws Exception {
    assertRefused(peer("a", certified("ours", HOST)), peer("b", certified("ours", "127.0.0.9")));
  }

  @Test
  void aRevokedCertificateLosesItsOpenLinksUntilItIsRenewed() throws Exception {
    var folder = certified("ours", HOST);
    var honest = Security.load(folder);
    var stolenCertificate =
        Files.copy(certified("ours", HOST).resolve("node.pem"), dir.resolve("x"));
    var stolen = Security.load(folder);
    var a = new Peer("a", Peer.freeAddress(), stolen);
    var b = new Peer("b", Peer.freeAddress(), honest);
    peers.addAll(List.of(a, b));
    introduce(a, b);
    assertThat(deliver(() -> a.send("b", SMALL), b)).isEqualTo(SMALL);

    a.losses.clear();
    new Authority(dir.resolve("ours")).revokeCertificate(stolenCertificate);
    certified("ours", HOST);
    assertThat(honest.reload(HOST)).isEmpty();
    a.losses.take();
    b.arrivals.clear();
    assertRefused(a, b);

    assertThat(stolen.reload(HOST)).isEmpty();
    assertThat(deliver(() -> a.send("b", SMALL), b)).isEqualTo(SMALL);
  }

  /** Any packet may be lost, as it is when a first handshake takes long on a busy machine. */
  private static Packet deliver(Runnable send, Peer to) throws InterruptedException {
    while (true) {
      send.run();
      var arrival = to.arrivals.poll(3, SECONDS);
      if (arrival != null) {
        return arrival.packet();
      }
    }
  }

  private static void assertRefused(Peer a, Peer b) throws InterruptedException {
    introduce(a, b);
    for (int tries = 0; tries < 3; tries++) {
      a.send("b", SMALL);
      a.losses.take();
      a.losses.take();
    }
    assertThat(b.arrivals).isEmpty();
  }

  private static void introduce(Peer a, Peer b) {
    a.join("cluster", "b", b.address);
    b.join("cluster", "a", a.address);
  }

  private Path certified(String authority, String host) {
    return new Authority(dir.resolve(authority)).certify(host, Authority.NODE_LIFETIME);
  }

  private Peer peer(String id, Path folder) throws IOException {
    peers.add(new Peer(id, Peer.freeAddress(), folder == null ? null : Security.load(folder)));
    return peers.getLast();
  }
}
