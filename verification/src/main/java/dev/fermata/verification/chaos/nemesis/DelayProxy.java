package dev.fermata.verification.chaos.nemesis;

import com.google.protobuf.ByteString;
import dev.fermata.stubs.Clock;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** A TCP proxy on loopback that holds the bytes of each direction back for a changeable time. */
final class DelayProxy implements AutoCloseable {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MAX_CHUNKS = 4_096;

  /** No bytes mean the end of the stream. */
  private record Chunk(ByteString bytes, long dueAtMicros) {}

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  private final ServerSocket listener;

  DelayProxy(InetSocketAddress target, IntSupplier thereMillis, IntSupplier backMillis) {
    try {
      listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    inBackground(
        () -> {
          while (true) {
            join(listener.accept(), target, thereMillis, backMillis);
          }
        },
        listener);
  }

  int port() {
    return listener.getLocalPort();
  }

  private static void join(
      Socket caller, InetSocketAddress target, IntSupplier thereMillis, IntSupplier backMillis)
      throws IOException {
    try {
      var callee = new Socket(target.getAddress(), target.getPort());
      pump(caller, callee, thereMillis);
      pump(callee, caller, backMillis);
    } catch (ConnectException _) {
      caller.close();
    }
  }

  private static void pump(Socket from, Socket to, IntSupplier delayMillis) throws IOException {
    to.setTcpNoDelay(true);
    var chunks = new LinkedBlockingQueue<Chunk>(MAX_CHUNKS);
    inBackground(
        () -> {
          var buffer = new byte[CHUNK_BYTES];
          for (int n = from.getInputStream().read(buffer);
              n > 0;
              n = from.getInputStream().read(buffer)) {
            long dueAt = Clock.LOCAL.now() + 1_000L * delayMillis.getAsInt();
            chunks.put(new Chunk(ByteString.copyFrom(buffer, 0, n), dueAt));
          }
        },
        () -> chunks.add(new Chunk(ByteString.EMPTY, 0)));
    inBackground(
        () -> {
          for (var chunk = chunks.take(); !chunk.bytes.isEmpty(); chunk = chunks.take()) {
            TimeUnit.MICROSECONDS.sleep(chunk.dueAtMicros - Clock.LOCAL.now());
            chunk.bytes.writeTo(to.getOutputStream());
          }
        },
        to);
  }

  private static void inBackground(Work work, Closeable atEnd) {
    Thread.startVirtualThread(
        () -> {
          try (atEnd) {
            work.run();
          } catch (IOException | InterruptedException _) {
            // One end has hung up, and closing tells the other.
          }
        });
  }

  @Override
  public void close() {
    try {
      listener.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
