package dev.fermata.node.calls;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies the services' credentials as their files last had them without a mistake. It compares
 * contents, and waits for two equal readings, so that a file which is being written is not used.
 */
public final class CredentialsWatcher implements Supplier<ServiceCredentials> {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialsWatcher.class);

  private final Path file;
  private final boolean hasPeers;
  private CredentialsFile reading;
  private Map<Path, String> lastSeen = Map.of();
  private volatile ServiceCredentials credentials;

  /**
   * @param hasPeers whether the node is known to be one of several
   */
  public CredentialsWatcher(Path file, boolean hasPeers) throws IOException {
    this.file = file;
    this.hasPeers = hasPeers;
    this.reading = new CredentialsFile(file, hasPeers);
    this.credentials = reading.parse();
  }

  @Override
  public ServiceCredentials get() {
    return credentials;
  }

  public void poll() {
    var seen = reading.lookAgain();
    if (seen.equals(lastSeen) && !seen.equals(reading.seen())) {
      reading = new CredentialsFile(file, hasPeers);
      try {
        credentials = reading.parse();
        LOG.info("Read {} again", file);
      } catch (IOException e) {
        LOG.warn("The services' credentials stay as they were. {}", e.getMessage());
      }
    }
    lastSeen = seen;
  }
}
