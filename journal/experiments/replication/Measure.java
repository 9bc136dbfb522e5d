package dev.fermata.node.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.sun.management.OperatingSystemMXBean;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Machine;
import dev.fermata.core.port.Store;
import dev.fermata.replication.Replicas;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Three nodes of 64 groups in one JVM, each with one loop and a real data folder, and no sockets.
 * Compile it against the node module's test classes. Argument: an empty scratch folder.
 */
public class Measure {
  static final int GROUPS = 64;
  static final Map<String, Node> nodes = new ConcurrentHashMap<>();
  static final Counter[] leaders = new Counter[GROUPS];
  static final AtomicLong elections = new AtomicLong(), messages = new AtomicLong();
  static final OperatingSystemMXBean os = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  /** Looks a missing key up and stores the command under it. */
  record Counter(Node node, int group, Log<BytesValue, Boolean> log, Store store) implements Machine<BytesValue, Boolean> {
    public Boolean apply(BytesValue command) {
      byte[] value = command.getValue().toByteArray(), key = Arrays.copyOf(value, 12);
      boolean fresh = store.get(key) == null;
      store.put(key, value);
      return fresh;
    }
    public void save() {}
    public void lead(long term) { leaders[group] = this; elections.incrementAndGet(); }
    public void follow() { if (leaders[group] == this) leaders[group] = null; }
  }

  static class Node {
    final ThreadLoop loop = new ThreadLoop();
    final Storage storage;
    final Replicas replicas;
    final List<Log<BytesValue, Boolean>> logs = new ArrayList<>();

    Node(String name, Path folder, boolean founding) {
      storage = Storage.open(folder);
      storage.claim("measure " + name);
      replicas = new Replicas(name, loop, storage.diskFor(loop));
      nodes.put(name, this);
      loop.call(() -> {
        replicas.connect((to, group, message, _) -> {
          messages.incrementAndGet();
          Node other = nodes.get(to);
          if (other != null) other.loop.execute(() -> other.replicas.receive(name, group, message));
        });
        for (int g = 0; g < GROUPS; g++) {
          int group = g;
          var founders = new ArrayList<>(List.of("a", "b", "c"));
          Collections.rotate(founders, g);
          logs.add(replicas.open(g, founders, founding, BytesValue.parser(), (log, store) -> new Counter(this, group, log, store)));
        }
        return true;
      });
    }

    boolean isWhole() {
      return loop.call(() -> logs.stream().allMatch(log -> log.report().waitingFor().isEmpty()));
    }
  }

  public static void main(String[] args) throws Exception {
    Path root = Path.of(args[0]);
    for (String name : List.of("a", "b", "c")) new Node(name, root.resolve(name), true);
    timed("founded", () -> Arrays.stream(leaders).allMatch(Objects::nonNull));
    load("warm-up", 10_000, 256, 8);
    load("1k/s", 1000, 256, 5);
    load("20k/s", 20_000, 256, 8);
    load("4 KB at 4k/s", 4000, 4096, 15);
    Thread.sleep(10_000);
    long cpu = os.getProcessCpuTime();
    Thread.sleep(5000);
    System.gc();
    System.out.printf("idle: %.3f cores a node, heap of all three %d MB, %s%n", (os.getProcessCpuTime() - cpu) / 15e9,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        Files.readAllLines(Path.of("/proc/self/status")).stream().filter(l -> l.startsWith("VmRSS")).toList());
    new ProcessBuilder("du", "-sm", root + "/a/log", root + "/a/state").inheritIO().start().waitFor();

    for (String folder : List.of("c", "empty")) {
      var background = Thread.ofPlatform().start(() -> load("meanwhile", 2000, 256, folder.equals("c") ? 6 : 25));
      Thread.sleep(1000);
      Node old = nodes.remove("c");
      old.loop.close();
      for (int g = 0; g < GROUPS; g++) if (leaders[g] != null && leaders[g].node == old) leaders[g] = null;
      timed("failover", () -> Arrays.stream(leaders).allMatch(Objects::nonNull));
      old.storage.close();
      long start = System.nanoTime();
      Node fresh = new Node("c", root.resolve(folder), false);
      System.out.println("opened in " + (System.nanoTime() - start) / 1_000_000 + " ms");
      timed("whole again from folder " + folder, fresh::isWhole);
      background.join();
    }
    Runtime.getRuntime().halt(0);
  }

  static void timed(String what, java.util.function.BooleanSupplier done) throws Exception {
    long start = System.nanoTime();
    while (!done.getAsBoolean()) Thread.sleep(5);
    System.out.println(what + ": " + (System.nanoTime() - start) / 1_000_000 + " ms");
  }

  /** Open loop, timed from when each write was due. */
  static void load(String what, int rate, int bytes, int seconds) {
    long[] micros = new long[rate * seconds];
    var random = new SplittableRandom();
    long cpu = os.getProcessCpuTime(), elected = elections.get(), sent = messages.get(), start = System.nanoTime();
    for (int i = 0; i < micros.length; i++) {
      int n = i;
      long due = start + i * 1_000_000_000L / rate;
      while (System.nanoTime() < due) LockSupport.parkNanos(due - System.nanoTime());
      byte[] value = new byte[bytes];
      random.nextBytes(value);
      Counter leader = leaders[random.nextInt(GROUPS)];
      if (leader != null) leader.node.loop.execute(() -> {
        if (leaders[leader.group] == leader)
          leader.log.propose(BytesValue.of(ByteString.copyFrom(value)), _ -> micros[n] = (System.nanoTime() - due) / 1000);
      });
    }
    LockSupport.parkNanos(300_000_000);
    long[] done = Arrays.stream(micros).filter(m -> m > 0).sorted().toArray();
    System.out.printf("%s: %d of %d acked, p50 %d us, p99 %d us, max %d us, CPU %d us each, %.2f messages each, %d elections%n", what,
        done.length, micros.length, done[done.length / 2], done[done.length / 100 * 99], done[done.length - 1],
        (os.getProcessCpuTime() - cpu) / 1000 / done.length, (double) (messages.get() - sent) / done.length, elections.get() - elected);
  }
}
