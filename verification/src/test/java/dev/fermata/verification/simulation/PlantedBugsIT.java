package dev.fermata.verification.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plants one bug for each of ten of the simulation's checks, and all that a named test is to catch.
 * Each falls within about five seeds, so a change that reshuffles them cannot hide it from 2,000.
 * Planting all the others takes too long for every build.
 */
class PlantedBugsIT {
  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"Sample of: ", "Test: "})
  @Timeout(value = 40, unit = TimeUnit.MINUTES)
  void eachIsCaught(String header) throws Exception {
    var command = new ArrayList<>(List.of("planted/run"));
    for (var patch : PlantedBugsTest.patches().toList()) {
      if (Files.readString(patch).contains("\n" + header)) {
        command.add(patch.toString());
      }
    }
    assertThat(command).hasSizeGreaterThan(1);

    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(Map.of("BUILT", "yes", "SEEDS", "2000", "THREADS", "6"));
    var run = builder.start();
    var output = run.inputReader().lines().collect(joining("\n"));
    System.out.println(output);
    assertThat(run.waitFor()).as(output).isZero();
  }
}
