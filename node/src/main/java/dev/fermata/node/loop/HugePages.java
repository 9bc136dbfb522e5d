package dev.fermata.node.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux to move a busy node's memory to huge pages, which makes its many cache misses cheaper.
 * The JVM's own flag does not reach class data, RocksDB's memory or, on most machines, ZGC's heap.
 *
 * <p>Only a range that is already in use is moved, so the process hardly grows. A kernel before 6.1
 * refuses, as does one whose operator has denied huge pages, and the node then runs as it did. See
 * journal/huge-pages.md.
 */
public final class HugePages {
  private static final long HUGE_BYTES = 2 << 20;
  private static final int PAGES_IN_A_HUGE_ONE = 512;
  private static final int MIN_RESIDENT_PAGES = PAGES_IN_A_HUGE_ONE * 3 / 4;
  private static final int MADV_COLLAPSE = 25;

  private static final Duration BETWEEN_PASSES = Duration.ofSeconds(5);

  /**
   * A range is asked for again only after this many passes, in case the kernel has refused it or
   * has split it since. Each request costs about 20 µs and interrupts other cores.
   */
  private static final int PASSES_BETWEEN_REPEATS = 60;

  /** A line of /proc/self/maps for memory that is writable and belongs to no file on a disk. */
  private static final Pattern MEMORY =
      Pattern.compile("(\\w+)-(\\w+) rw-. \\S+ \\S+ \\d+ *(|\\[heap]|/memfd:java_heap.*)");

  /** The addresses from {@code from} up to {@code to}, in whole huge pages. */
  record Range(long from, long to) {}

  private final MethodHandle mincore =
      Libc.function("mincore", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS));
  private final MethodHandle madvise =
      Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private final MemorySegment residence = Arena.ofAuto().allocate(PAGES_IN_A_HUGE_ONE);

  private Set<Long> asked = Set.of();
  private int passes;

  private HugePages() {}

  /** Starts a thread that makes a pass every few seconds, whenever the node is busy. */
  public static void collapseWhile(BooleanSupplier isBusy) {
    if (Libc.isLinux()) {
      Thread.ofPlatform().daemon().name("huge-pages").start(() -> run(isBusy));
    }
  }

  private static void run(BooleanSupplier isBusy) {
    try {
      for (HugePages pages = null; ; Thread.sleep(BETWEEN_PASSES)) {
        if (isBusy.getAsBoolean()) {
          pages = pages == null ? new HugePages() : pages;
          pages.pass(isBusy);
        }
      }
    } catch (Throwable refusal) {
      LoggerFactory.getLogger(HugePages.class).debug("Cannot ask for huge pages", refusal);
    }
  }

  /** Stops asking once the node is no longer busy. The next pass takes up the rest. */
  private void pass(BooleanSupplier isBusy) throws Throwable {
    Set<Long> askedBefore = passes++ % PASSES_BETWEEN_REPEATS == 0 ? Set.of() : asked;
    asked = new HashSet<>();
    for (var range : ownRanges()) {
      for (long at = range.from; at < range.to; at += HUGE_BYTES) {
        if (askedBefore.contains(at)) {
          asked.add(at);
        } else if (isBusy.getAsBoolean() && isInUse(at)) {
          asked.add(at);
          long began = System.nanoTime();
          // The range may have been unmapped since. The call never changes what memory holds.
          int _ = (int) madvise.invokeExact(at, HUGE_BYTES, MADV_COLLAPSE);
          // Threads that touch a range wait while it is copied, so they get as long to catch up.
          Thread.sleep(Duration.ofNanos(System.nanoTime() - began).toMillis());
        }
      }
    }
  }

  private static List<Range> ownRanges() {
    try (var lines = Files.lines(Path.of("/proc/self/maps"), ISO_8859_1)) {
      return rangesIn(lines);
    } catch (IOException _) {
      return List.of(); // The node may be out of descriptors for now.
    }
  }

  static List<Range> rangesIn(Stream<String> maps) {
    return maps.map(MEMORY::matcher)
        .filter(line -> line.matches())
        .map(
            line ->
                new Range(
                    (Long.parseUnsignedLong(line.group(1), 16) + HUGE_BYTES - 1) & -HUGE_BYTES,
                    Long.parseUnsignedLong(line.group(2), 16) & -HUGE_BYTES))
        .filter(range -> range.from < range.to)
        .toList();
  }

  /** Where pages are larger than 4 KB, fewer are counted, and so no range is in use. */
  private boolean isInUse(long at) throws Throwable {
    if ((int) mincore.invokeExact(at, HUGE_BYTES, residence) != 0) {
      return false;
    }
    int resident = 0;
    for (int page = 0; page < PAGES_IN_A_HUGE_ONE; page++) {
      resident += residence.get(JAVA_BYTE, page) & 1;
    }
    return resident >= MIN_RESIDENT_PAGES;
  }
}
