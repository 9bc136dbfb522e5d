package dev.fermata.verification.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The programs that come with Fermata. */
public enum Example {
  TIDEWELL("examples/tidewell/target/tidewell.jar"),
  CLASSICS("examples/classics/target/classics.jar");

  private final String path;

  Example(String path) {
    this.path = path;
  }

  public byte[] jar() throws IOException {
    var file = Path.of(System.getProperty("fermata.home", "."), path);
    if (!Files.exists(file)) {
      throw new IllegalStateException(file + " is missing. Run ./fermata build first.");
    }
    return Files.readAllBytes(file);
  }
}
