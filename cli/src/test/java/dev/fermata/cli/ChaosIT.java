package dev.fermata.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each run has a seed of its own, which it prints. The load follows the number of cores. */
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class ChaosIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private Process chaos;

  @AfterEach
  void stop() {
    chaos.destroy();
  }

  /** With five, workflows also run away from their home, so that workers die apart from it. */
  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"--replicas=3", "--replicas=5 --node-flag=--run-elsewhere"})
  void everyPromiseHoldsThroughEveryFault(String options) throws Exception {
    var report = Path.of("target", "chaos", options.replaceAll("\\D", "") + "-replicas");
    start(("--report=" + report + " " + options).split(" "));
    var output = chaos.inputReader().lines().collect(joining("\n"));
    System.out.println(output);

    assertThat(chaos.waitFor()).as(output).isZero();
    assertThat(output).contains("every promise held", "sold-out", "no-funds", "cancelled");
    assertThat(report.resolve("latency.svg")).isNotEmptyFile();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void everyPromiseHoldsWithWorkersThatPull() throws Exception {
    var report = Path.of("target", "chaos", "pulled");
    start("--report=" + report, "--nodes=3", "--calls=pull", "--faults=kill,pause");
    var output = chaos.inputReader().lines().collect(joining("\n"));
    System.out.println(output);

    assertThat(chaos.waitFor()).as(output).isZero();
    assertThat(output).contains("every promise held");
  }

  @Test
  void anInterruptedRunLeavesNothingBehind() throws Exception {
    start("--nodes=3", "--faults=majority", "--rounds=100");
    assertThat(chaos.inputReader().lines().anyMatch(line -> line.contains("calm"))).isTrue();
    var started = chaos.descendants().toList();

    chaos.toHandle().destroy();
    chaos.waitFor();
    assertThat(started).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    assertThat(scratch).isEmptyDirectory();
  }

  private void start(String... options) throws IOException {
    var java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command = new ArrayList<>(List.of(java, "-Dfermata.home=" + Path.of("..").toRealPath()));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Fermata.class.getName()));
    command.addAll(List.of("chaos", "--shards=4", "--dir", scratch.toString()));
    command.addAll(List.of(options));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    // Other tests turn the warm-up off, but fault tests run nodes with their defaults.
    builder.environment().remove("FERMATA_JIT_WARMUP");
    chaos = builder.start();
  }
}
