package dev.fermata.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SchedulerHintTest {
  private static final Path SCHEDULING = Path.of("/proc/thread-self/sched");

  @Test
  void theKernelShowsTheShortSlice() throws Exception {
    assumeTrue(
        Files.exists(SCHEDULING) && Files.readString(SCHEDULING).contains("se.slice"),
        "this system shows no slices");
    var raising =
        new FutureTask<>(
            () -> SchedulerHint.raiseForThisThread() ? Files.readString(SCHEDULING) : "");
    Thread.ofPlatform().start(raising);
    assumeTrue(!raising.get().isEmpty(), "this system does not let a thread choose");
    assertThat(raising.get()).containsPattern("se.slice +: +100000\n");
  }
}
