package dev.fermata.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the demo as a user does, in a process of its own. */
@Timeout(300)
class DemoTest {
  @TempDir Path scratch;
  private Process demo;

  @BeforeEach
  void start() throws IOException {
    demo =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dfermata.home=" + Path.of("..").toAbsolutePath(),
                "-cp",
                System.getProperty("java.class.path"),
                Fermata.class.getName(),
                "demo",
                "--dir",
                scratch.toString())
            .redirectErrorStream(true)
            .start();
  }

  @AfterEach
  void stop() {
    demo.destroy();
  }

  @Test
  void theBooksBalanceAndNothingIsLeft() throws InterruptedException {
    var output = demo.inputReader().lines().collect(Collectors.joining("\n"));

    assertThat(demo.waitFor()).as(output).isZero();
    assertThat(output).contains("kill -9", "fetched again: 0", "The books balance.");
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void anInterruptedDemoLeavesNothingRunning() throws InterruptedException {
    assertThat(demo.inputReader().lines().anyMatch(line -> line.startsWith("2."))).isTrue();
    var nodes = demo.descendants().toList();

    demo.toHandle().destroy();
    demo.waitFor();
    assertThat(nodes).hasSize(3).noneMatch(ProcessHandle::isAlive);
    assertThat(scratch).isEmptyDirectory();
  }
}
