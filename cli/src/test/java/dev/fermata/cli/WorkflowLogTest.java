package dev.fermata.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** What workflows log reaches the node's own log, and not only their homes. */
class WorkflowLogTest {
  @Test
  void theLastLineIsWrittenOnceHoweverAWorkflowEnds() {
    var lines = new ListAppender<ILoggingEvent>();
    var log = (Logger) LoggerFactory.getLogger("dev.fermata.Workflow");
    var level = log.getLevel();
    lines.start();
    log.setLevel(Level.INFO);
    log.addAppender(lines);
    try {
      var cluster = TestCluster.of(LastLine.class);
      for (var ending : LastLine.Ending.values()) {
        cluster.start("end", new LastLine.Plan(ending));
      }
      cluster.skip(Duration.ofSeconds(10));
    } finally {
      log.detachAppender(lines);
      log.setLevel(level);
    }

    assertThat(lines.list)
        .map(line -> line.getFormattedMessage().replaceFirst(".*: ", ""))
        .containsExactlyInAnyOrder("COMMIT", "RETURN", "ABORT", "PAUSE");
  }
}
