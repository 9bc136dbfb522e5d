package dev.fermata.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A limit on the size of files stands in for a full disk. */
class FullDiskTest {
  private static final byte[] SMALL = {1};
  private static final byte[] LARGE = {2};

  @Test
  @Timeout(120)
  void aWriteThatFailsStopsTheProcessAndLosesNothingEarlier(@TempDir Path root) throws Exception {
    Path folder = root.resolve("data");
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -f 40000 && exec \"$@\"",
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + root,
                "-cp",
                System.getProperty("java.class.path"),
                FullDiskTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(output).contains("small is durable", "The disk failed").doesNotContain("large is");
    assertThat(process.waitFor()).isEqualTo(74);
    try (var storage = Storage.open(folder)) {
      assertThat(storage.diskFor(Runnable::run).log().get(SMALL)).isEqualTo(SMALL);
      assertThat(storage.diskFor(Runnable::run).log().get(LARGE)).isNull();
    }
  }

  public static void main(String[] folder) throws InterruptedException {
    var storage = Storage.open(Path.of(folder[0]));
    storage.claim("a node on a full disk");
    var disk = storage.diskFor(Runnable::run);
    byte[] incompressible = new byte[48 << 20];
    new Random(1).nextBytes(incompressible);
    disk.syncLog(
        List.of(new Change.Put(SMALL, SMALL)),
        () -> {
          System.out.println("small is durable");
          disk.syncLog(
              List.of(new Change.Put(LARGE, incompressible)),
              () -> System.out.println("large is durable"));
        });
    Thread.sleep(60_000);
  }
}
