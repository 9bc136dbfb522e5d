package dev.fermata.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.node.loop.HugePages.Range;
import org.junit.jupiter.api.Test;

class HugePagesTest {
  @Test
  void onlyWholeHugePagesOfWritableMemoryAreConsidered() {
    var maps =
        """
        40000000000-40000400000 rw-s 00000000 00:01 2051   /memfd:java_heap (deleted)
        40000400000-48000000000 ---p 00000000 00:00 0\s
        55d0c0100000-55d0c0500000 rw-p 00000000 00:00 0    [heap]
        7f0000001000-7f0000401000 rw-p 00000000 00:00 0\s
        7f1000001000-7f1000201000 rw-p 00000000 00:00 0\s
        7f2000000000-7f2000400000 rw-s 00000000 00:19 77   /dev/shm/fermata-root/a.marks
        7f3000000000-7f3000400000 r--p 00000000 fe:00 12   /usr/lib/jvm/lib/modules
        ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0 [vsyscall]
        """;

    assertThat(HugePages.rangesIn(maps.lines()))
        .containsExactly(
            new Range(0x40000000000L, 0x40000400000L),
            new Range(0x55d0c0200000L, 0x55d0c0400000L),
            new Range(0x7f0000200000L, 0x7f0000400000L));
  }
}
