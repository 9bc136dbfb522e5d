package dev.fermata.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.fermata.http.Port;
import dev.fermata.http.Request;
import dev.fermata.http.Server;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import dev.fermata.node.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A {@link PracticeCluster} under a {@link PracticeLoad}, on one thread of their own. The compiler
 * specializes code for the classes that it has met, so work on simulated loops and sockets prepares
 * it badly for real ones.
 */
final class Practice implements AutoCloseable {
  /** The optimizing compiler takes up a method after about so many calls. */
  private static final int ENOUGH_BOOKINGS = 6_000;

  /** The same for the quick compiler, in a JVM that has no other. */
  private static final int ENOUGH_WITHOUT_OPTIMIZER = 200;

  /** The cluster keeps its data on the heap, and should take only a small part of that. */
  private static final long HEAP_BYTES_FOR_A_BOOKING = 512 << 10;

  /** A node falls silent this often, so that the compiler leaves no branch of a failover out. */
  private static final int BOOKINGS_BETWEEN_SILENCES = 500;

  private static final long SILENCE_MILLIS = 400;
  private static final int SOCKETS = 256;

  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private final Threads threads = new Threads(1, done::completeExceptionally);
  private final LaneLoop loop = threads.loops().getFirst();
  private final int bookings;
  private int ended;

  Practice(int bookings, Duration atMost) {
    this.bookings = bookings;
    var _ = done.completeOnTimeout(false, atMost.toMillis(), MILLISECONDS);
  }

  static int usualBookings() {
    long room = Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_A_BOOKING;
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    boolean optimizes = jvm.getVMOption("TieredStopAtLevel").getValue().equals("4");
    return (int) Math.min(optimizes ? ENOUGH_BOOKINGS : ENOUGH_WITHOUT_OPTIMIZER, room);
  }

  void start(JitWarmup.Parts parts) {
    loop.execute(
        () -> {
          var cluster = new PracticeCluster(loop, parts);
          var port = new PracticePort(cluster.gateways());
          var load = new PracticeLoad(loop, listen(port), port.secrets(), () -> onEnd(cluster));
          cluster.open("h2c://" + listen(load) + load.servicePath(), load::start);
        });
  }

  /** Returns whether another booking is wanted. */
  private boolean onEnd(PracticeCluster cluster) {
    if (++ended >= bookings) {
      done.complete(true);
    } else if (ended % BOOKINGS_BETWEEN_SILENCES == 0) {
      cluster.silence(ended / BOOKINGS_BETWEEN_SILENCES, SILENCE_MILLIS);
    }
    return !done.isDone();
  }

  /** Makes no more bookings. Any thread may call it. */
  void cutShort() {
    done.complete(false);
  }

  /** Returns true after the last booking, or false if it is cut short. Throws if it fails. */
  boolean await() {
    return done.join();
  }

  private String listen(Request.Handler handler) {
    var server = new Server(loop, handler, null, Server.Limits.of(SOCKETS));
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try {
      var bound = Port.open(threads.acceptor(), anyPort, List.of(server));
      return new Address(bound.getAddress().getHostAddress(), bound.getPort()).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends its threads, and so closes its ports. */
  @Override
  public void close() {
    threads.close();
  }
}
