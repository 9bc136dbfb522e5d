package dev.fermata.benchmarks.peers;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.fermata.stubs.Clock;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * The least that an answer can wait for its ack: two writes, one after the other, each on the disks
 * of a leader and of the faster of two followers. There is nothing here but sockets and fdatasync.
 */
final class ReplicatedWrites {
  private static final int SAMPLES = 150;
  private static final int RECORD_BYTES = 512;
  private static final int TIMEOUT_MILLIS = 30_000;

  private ReplicatedWrites() {}

  /** Times pairs of writes in this folder, so many a second. */
  static Latency timeTwo(Path folder, double rate) throws IOException {
    try (var leader = new Replica(folder);
        var one = new Replica(folder);
        var other = new Replica(folder)) {
      var followers = List.of(one, other);
      followers.forEach(follower -> Thread.ofPlatform().daemon().start(follower::follow));
      var micros = LongStream.builder();
      for (int sample = 0; sample < SAMPLES; sample++) {
        Await.sleep(Duration.ofNanos((long) (1e9 / rate)));
        long began = Clock.LOCAL.now();
        leader.replicate(2 * sample, followers);
        leader.replicate(2 * sample + 1, followers);
        micros.add(Clock.LOCAL.now() - began);
      }
      return Latency.of(micros.build());
    }
  }

  private static final class Replica implements AutoCloseable {
    private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    private final DatagramPacket packet = new DatagramPacket(new byte[RECORD_BYTES], RECORD_BYTES);
    private final FileChannel log;

    /** The log is filled beforehand, so that a sync has no change of its size to record. */
    Replica(Path folder) throws IOException {
      var file = Files.createDirectories(folder).resolve("fermata-" + UUID.randomUUID());
      log = FileChannel.open(file, CREATE_NEW, WRITE, DELETE_ON_CLOSE);
      log.write(ByteBuffer.allocate(2 * SAMPLES * RECORD_BYTES), 0);
      log.force(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
    }

    void replicate(int index, List<Replica> followers) throws IOException {
      ByteBuffer.wrap(packet.getData()).putInt(index);
      for (var follower : followers) {
        packet.setSocketAddress(follower.socket.getLocalSocketAddress());
        socket.send(packet);
      }
      append();
      do {
        socket.receive(packet);
      } while (ByteBuffer.wrap(packet.getData()).getInt() != index);
    }

    void follow() {
      try {
        while (true) {
          socket.receive(packet);
          append();
          socket.send(packet);
        }
      } catch (IOException _) {
        // It was closed. After any other failure, the leader's wait times out.
      }
    }

    @Override
    public void close() throws IOException {
      socket.close();
      log.close();
    }

    private void append() throws IOException {
      log.write(ByteBuffer.wrap(packet.getData()));
      log.force(false);
    }
  }
}
