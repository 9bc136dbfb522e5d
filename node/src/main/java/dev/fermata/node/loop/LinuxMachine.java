package dev.fermata.node.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The cores and this process's threads, through Linux's {@code /proc} and affinity masks. */
final class LinuxMachine implements LanePinning.Machine {
  private static final Path SELF = Path.of("/proc/self");
  private static final Path TASKS = SELF.resolve("task");
  private static final int MASK_WORDS = 128;

  /** In a thread's {@code stat}, counted from the field after its name. */
  private static final int LAST_CORE_FIELD = 36;

  private static final FunctionDescriptor AFFINITY =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

  /** Two counters of time, of which the first is compared with the second. */
  private record Times(long part, long whole) {
    static final Times NONE = new Times(0, 0);

    Times plus(Times other) {
      return new Times(part + other.part, whole + other.whole);
    }

    Times minus(Times other) {
      return new Times(part - other.part, whole - other.whole);
    }

    double ratio() {
      return (double) part / Math.max(1, whole);
    }
  }

  private final MethodHandle getAffinity = Libc.function("sched_getaffinity", AFFINITY);
  private final MethodHandle setAffinity = Libc.function("sched_setaffinity", AFFINITY);
  private final MemorySegment mask = Arena.ofAuto().allocate(JAVA_LONG, MASK_WORDS);

  /** The JVM's first thread only waits. It is never moved, so it shows what the operator allows. */
  private final String firstThread = Long.toString(ProcessHandle.current().pid());

  /** A lane that replays its log may take seconds to name its thread. */
  private final List<CompletableFuture<String>> laneThreads;

  private final CoreClaims claims;

  /** A busy node holds any one core here, only as a sign. */
  private final CoreClaims busySigns;

  private final Map<String, Times> laneTimes = new HashMap<>();
  private Map<Integer, Times> coreTimes = Map.of();

  /** The threads that were found last time, and whether each starts child processes. */
  private Map<String, Boolean> threads = Map.of();

  LinuxMachine(List<LaneLoop> loops, Path sharedFolder) throws IOException {
    if (!Files.readSymbolicLink(SELF).toString().equals(firstThread)) {
      throw new IOException("/proc belongs to another namespace");
    }
    laneThreads = loops.stream().map(loop -> supplyAsync(LinuxMachine::thisThread, loop)).toList();
    claims = new CoreClaims(sharedFolder.resolve("cores"));
    busySigns = new CoreClaims(sharedFolder.resolve("busy"));
  }

  private List<String> lanes() {
    return laneThreads.stream().map(CompletableFuture::join).toList();
  }

  private static String thisThread() {
    try {
      return String.valueOf(Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String read(String thread, String file) throws IOException {
    return Files.readString(TASKS.resolve(thread, file), ISO_8859_1);
  }

  @Override
  public Set<Integer> allowedCores() {
    mask.fill((byte) 0);
    call(getAffinity, firstThread);
    return BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().collect(toSet());
  }

  @Override
  public double worstWait() throws IOException {
    double worst = 0;
    for (var lane : lanes()) {
      String[] nanos = read(lane, "schedstat").split(" ", -1);
      var now = new Times(Long.parseLong(nanos[1]), Long.parseLong(nanos[0]));
      worst = Math.max(worst, now.minus(requireNonNullElse(laneTimes.put(lane, now), now)).ratio());
    }
    return worst;
  }

  @Override
  public double idleShare(Set<Integer> cores) throws IOException {
    var before = coreTimes;
    coreTimes = new HashMap<>();
    var sum = Times.NONE;
    for (var line : Files.readAllLines(Path.of("/proc/stat"), ISO_8859_1)) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        int core = Integer.parseInt(line.substring("cpu".length(), line.indexOf(' ')));
        var times = CpuTimes.parse(line);
        var now = new Times(times.idle(), times.total());
        coreTimes.put(core, now);
        if (cores.contains(core)) {
          sum = sum.plus(now.minus(before.getOrDefault(core, now)));
        }
      }
    }
    return sum.ratio();
  }

  /** Prefers the core on which each lane is, since the kernel knows which ones share hardware. */
  @Override
  public List<Integer> claim(Set<Integer> allowed) throws IOException {
    var current = new ArrayList<Integer>();
    for (var lane : lanes()) {
      var stat = read(lane, "stat");
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      current.add(Integer.parseInt(fields[LAST_CORE_FIELD]));
    }
    return claims.claim(current, allowed);
  }

  @Override
  public Set<Integer> unclaimed(Set<Integer> allowed) throws IOException {
    return claims.unclaimed(allowed);
  }

  @Override
  public void release() throws IOException {
    claims.release();
  }

  @Override
  public void showBusy(boolean busy) throws IOException {
    if (busy) {
      busySigns.holdAny(allowedCores());
    } else {
      busySigns.release();
    }
  }

  @Override
  public boolean isAnyNodeBusy() throws IOException {
    var allowed = allowedCores();
    return !busySigns.unclaimed(allowed).equals(allowed);
  }

  @Override
  public void place(List<Integer> laneCores, Set<Integer> others) {
    findThreads();
    var pinned = laneCores.isEmpty() ? List.<String>of() : lanes();
    threads.forEach(
        (thread, startsProcesses) -> {
          int lane = pinned.indexOf(thread);
          if (!startsProcesses && !thread.equals(firstThread)) {
            move(thread, lane < 0 ? others : Set.of(laneCores.get(lane)));
          }
        });
  }

  /** Without a free descriptor the threads cannot be listed, and the last list stays. */
  private void findThreads() {
    String[] ids = TASKS.toFile().list();
    if (ids != null) {
      var known = threads;
      threads = new HashMap<>();
      for (var id : ids) {
        threads.put(id, known.containsKey(id) ? known.get(id) : startsProcesses(id));
      }
    }
  }

  /** Such a thread keeps all cores, since a child would inherit its mask for good. */
  private static boolean startsProcesses(String thread) {
    try {
      return read(thread, "comm").startsWith("sandbox");
    } catch (IOException _) {
      return false;
    }
  }

  private void move(String thread, Set<Integer> cores) {
    mask.fill((byte) 0);
    for (int core : cores) {
      long word = mask.getAtIndex(JAVA_LONG, core / Long.SIZE);
      mask.setAtIndex(JAVA_LONG, core / Long.SIZE, word | 1L << (core % Long.SIZE));
    }
    call(setAffinity, thread);
  }

  /** The result is ignored: a thread may have ended, and a refusal leaves it where it is. */
  private void call(MethodHandle function, String thread) {
    try {
      int _ = (int) function.invokeExact(Integer.parseInt(thread), mask.byteSize(), mask);
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot call the C library", failure);
    }
  }
}
