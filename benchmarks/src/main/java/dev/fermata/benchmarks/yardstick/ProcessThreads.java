package dev.fermata.benchmarks.yardstick;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The threads of another JVM on Linux: what CPU they have used, and on which cores they run. */
final class ProcessThreads {
  /** What a thread works on, by its name. */
  enum Kind {
    LANES("lane.*"),
    LOG("log-.*"),
    STATE("rocksdb.*|state-.*"),
    COLLECTOR("Z.*|GC .*|G1 .*|VM Thread"),
    COMPILERS("C[12] Compiler.*"),
    OTHERS(".*");

    private final Pattern names;

    Kind(String names) {
      this.names = Pattern.compile(names);
    }

    static Kind of(String name) {
      return Arrays.stream(values())
          .filter(kind -> kind.names.matcher(name).matches())
          .findFirst()
          .orElseThrow();
    }
  }

  private record Use(Kind kind, long nanos) {}

  private static final int MASK_WORDS = 16;

  @SuppressWarnings("restricted") // The command runs with native access.
  private static final MethodHandle SET_AFFINITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("sched_setaffinity"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));

  private final Path tasks;

  /** By thread id. A thread that has ended keeps its last reading. */
  private final Map<String, Use> uses = new HashMap<>();

  ProcessThreads(long pid) {
    tasks = Path.of("/proc", Long.toString(pid), "task");
  }

  /** The microseconds of CPU that each kind of thread has used so far. */
  Map<Kind, Double> cpuMicros() {
    for (var id : ids()) {
      try {
        var name = Files.readString(tasks.resolve(id, "comm")).strip();
        var nanos = Files.readString(tasks.resolve(id, "schedstat")).split(" ", 2)[0];
        uses.put(id, new Use(Kind.of(name), Long.parseLong(nanos)));
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
    var micros = new EnumMap<Kind, Double>(Kind.class);
    uses.values().forEach(use -> micros.merge(use.kind, use.nanos / 1e3, Double::sum));
    return micros;
  }

  void moveTo(List<Integer> cores) {
    var bits = new BitSet();
    cores.forEach(bits::set);
    try (var arena = Arena.ofConfined()) {
      var mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(bits.toLongArray(), MASK_WORDS));
      for (var id : ids()) {
        int _ = (int) SET_AFFINITY.invokeExact(Integer.parseInt(id), mask.byteSize(), mask);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot move the nodes to the cores " + cores, failure);
    }
  }

  private List<String> ids() {
    return List.of(requireNonNullElse(tasks.toFile().list(), new String[0]));
  }
}
