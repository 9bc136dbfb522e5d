package dev.fermata.proving.chaos;

import dev.fermata.proving.driver.Patience;
import dev.fermata.proving.history.Event;
import dev.fermata.proving.history.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Somebody who can reach the power switches and cables of real machines. They end the run by moving
 * an account of their faults into place: history events, one a line.
 */
public record Outsider(Path account) implements Adversary {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  @Override
  public void harass(Scene scene) throws IOException {
    System.out.println("Under load. Cause the faults, undo them, then create " + account + ".");
    while (Files.notExists(account)) {
      Patience.sleep(BETWEEN_LOOKS);
    }
    for (var line : Files.readAllLines(account)) {
      scene.rig().driver().record(Json.parse(line, Event.class));
    }
  }
}
