package dev.fermata.node.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FolderLocksTest {
  private static final byte[] OLD = {1};
  private static final byte[] NEW = {2};

  /** The slow object is a named pipe, whose reader waits until the test closes it. */
  @Test
  void aSlowCompareAndSetHoldsUpNoOtherObject(@TempDir Path root) throws Exception {
    var store = new FolderStore(root);
    var pipe = root.resolve("slow");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    assertThat(store.create("other", OLD)).isTrue();

    try (var threads = Executors.newCachedThreadPool()) {
      var slow = threads.submit(() -> store.compareAndSet("slow", OLD, NEW));
      try (var _ = Files.newOutputStream(pipe)) {
        assertThat(threads.submit(() -> store.compareAndSet("other", OLD, NEW)))
            .succeedsWithin(Duration.ofMinutes(1))
            .isEqualTo(true);
        assertThat(slow).isNotDone();
      }
    }
  }
}
