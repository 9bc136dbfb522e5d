package dev.fermata.verification.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * What JVMs hold just after a full collection. Resident memory alone says too little: a heap keeps
 * the size that it once needed, and what is put into that room later seems to cost nothing.
 *
 * @param liveBytes the objects that survived
 * @param nativeBytes all that is resident outside the heap
 * @param heapBytes all that is resident in the heap, used or not
 */
public record Memory(long liveBytes, long nativeBytes, long heapBytes) {
  static final Memory NONE = new Memory(0, 0, 0);

  private static final Pattern LIVE = Pattern.compile("Total +\\d+ +(\\d+)");
  private static final Pattern HEAP_RANGE = Pattern.compile("\\[0x(\\w+), 0x(\\w+)\\)");
  private static final Pattern MAPPING = Pattern.compile("(?ms)^([0-9a-f]+)-(.*?)^Rss: +(\\d+)");

  static Memory of(long pid) throws IOException {
    var live = LIVE.matcher(jcmd(pid, "GC.class_histogram")).results().findFirst().orElseThrow();
    var range = HEAP_RANGE.matcher(jcmd(pid, "GC.heap_info")).results().findFirst();
    long outside = 0;
    long inside = 0;
    var mappings = MAPPING.matcher(Files.readString(Path.of("/proc/" + pid + "/smaps")));
    while (mappings.find()) {
      long start = address(mappings, 1);
      long bytes = 1024 * Long.parseLong(mappings.group(3));
      // ZGC maps its heap from a named file. The other collectors tell its addresses.
      if (mappings.group(2).contains("java_heap")
          || range
              .filter(heap -> address(heap, 1) <= start && start < address(heap, 2))
              .isPresent()) {
        inside += bytes;
      } else {
        outside += bytes;
      }
    }
    return new Memory(Long.parseLong(live.group(1)), outside, inside);
  }

  public long neededBytes() {
    return liveBytes + nativeBytes;
  }

  public long residentBytes() {
    return heapBytes + nativeBytes;
  }

  Memory plus(Memory other) {
    return new Memory(
        liveBytes + other.liveBytes, nativeBytes + other.nativeBytes, heapBytes + other.heapBytes);
  }

  private static long address(MatchResult match, int group) {
    return Long.parseUnsignedLong(match.group(group), 16);
  }

  private static String jcmd(long pid, String command) {
    var jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    return Commands.output(jcmd, Long.toString(pid), command);
  }
}
