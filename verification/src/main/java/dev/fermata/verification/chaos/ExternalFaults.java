package dev.fermata.verification.chaos;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Faults that the user injects on real machines. The user ends the run by creating a file that
 * lists those faults, as history events, one a line.
 */
public record ExternalFaults(Path account) implements FaultSource {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Override
  public void inject(Context context) throws IOException {
    System.out.println("Under load. Cause the faults, undo them, then create " + account + ".");
    while (Files.notExists(account)) {
      Await.sleep(POLL_INTERVAL);
    }
    for (var line : Files.readAllLines(account)) {
      context.rig().driver().record(Json.parse(line, Event.class));
    }
  }
}
