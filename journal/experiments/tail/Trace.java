package dev.fermata.core.port;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Writes what each lane and each log's thread does at every moment, and when each workflow passes
 * each point. A record is two longs: the time and a label, and an argument.
 */
public final class Trace {
  private static final String FOLDER = System.getenv("TRACE");
  private static final long PID = ProcessHandle.current().pid();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Map<String, Integer> LABELS = new HashMap<>();
  private static final String[] VARIANTS = System.getenv().getOrDefault("VARIANTS", "base").split(" ");
  private static final long PERIOD = Long.parseLong(System.getenv().getOrDefault("PERIOD_MS", "2000")) * 1_000_000;
  private static final ClassValue<Integer> CLASSES =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return label(type.getName().replaceAll(".*\\.|\\$\\$Lambda.*", ""));
        }
      };
  private static final Trace OFF = new Trace(null);
  private static final ThreadLocal<Trace> OWN =
      ThreadLocal.withInitial(() -> {
        var name = Thread.currentThread().getName();
        return name.matches("lane-.*|log-sync|main") ? new Trace(name) : OFF;
      });

  /** The switches of spikes. All processes of a machine change them at the same moments. */
  public static volatile Map<String, Long> switches = Map.of();

  static {
    Thread.ofPlatform().daemon().name("variants").start(() -> {
      while (true) {
        var next = new HashMap<String, Long>();
        for (var word : VARIANTS[(int) (System.nanoTime() / PERIOD % VARIANTS.length)].split("\\+")) {
          var pair = word.split("=");
          next.put(pair[0], pair.length > 1 ? Long.parseLong(pair[1]) : 1);
        }
        switches = next;
        java.util.concurrent.locks.LockSupport.parkNanos(PERIOD - System.nanoTime() % PERIOD);
      }
    });
  }

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(32 << 10).order(ByteOrder.LITTLE_ENDIAN);
  private final FileChannel file;
  private int current;

  private Trace(String thread) {
    try {
      file = thread == null ? null : FileChannel.open(
          Path.of(FOLDER, PID + "." + Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName() + "." + thread + ".trace"),
          StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long value(String name, long usual) {
    var value = switches.get(name);
    return value == null ? usual : value;
  }

  public static boolean on(String name) {
    return switches.containsKey(name);
  }

  /** Labels that begin with '@' are points, and all others are activities. */
  public static synchronized int label(String name) {
    return LABELS.computeIfAbsent(name, _ -> {
      try {
        Files.writeString(Path.of(FOLDER, PID + ".labels"), name + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return LABELS.size() + 1;
    });
  }

  private static final Map<String, Integer> KNOWN = new java.util.concurrent.ConcurrentHashMap<>();

  private static int id(String name) {
    var id = KNOWN.get(name);
    return id != null ? id : KNOWN.computeIfAbsent(name, Trace::label);
  }

  public static int enter(String activity) {
    return enter(id(activity));
  }

  public static int enter(Class<?> task) {
    return enter(CLASSES.get(task));
  }

  /** Returns the activity before, which is entered again to leave this one. */
  public static int enter(int label) {
    var own = OWN.get();
    int before = own.current;
    own.current = label;
    own.add(System.nanoTime(), label, 0);
    return before;
  }

  public static void point(String name, long argument) {
    OWN.get().add(System.nanoTime(), id(name), argument);
  }

  public static void cpu() {
    point("@cpu", THREADS.getCurrentThreadCpuTime());
  }

  public static void mark(String workflow, String point) {
    mark(workflow, point, System.nanoTime());
  }

  public static void mark(String workflow, String point, long nanos) {
    long hash = 0xcbf29ce484222325L;
    for (int i = 0; i < workflow.length(); i++) {
      hash = (hash ^ workflow.charAt(i)) * 0x100000001b3L;
    }
    OWN.get().add(nanos, id(point), hash);
  }

  private void add(long nanos, int label, long argument) {
    if (file != null) {
      buffer.putLong(nanos << 10 | label).putLong(argument);
      if (!buffer.hasRemaining()) {
        flush();
      }
    }
  }

  public static void flushOwn() {
    OWN.get().flush();
  }

  private void flush() {
    try {
      file.write(buffer.flip());
      buffer.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
