package dev.fermata.node.storage;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the damage that is found in a data folder, by whatever means. */
final class DamageReports {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private final AtomicLong count = new AtomicLong();

  void report(Path where, String description) {
    count.incrementAndGet();
    LOG.warn("Found damage in {}: {}. Check this machine's disk and memory.", where, description);
  }

  long count() {
    return count.get();
  }
}
