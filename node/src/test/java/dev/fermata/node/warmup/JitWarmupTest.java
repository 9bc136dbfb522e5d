package dev.fermata.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.fermata.core.port.Monitor;
import dev.fermata.node.security.AuditLogs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

@Timeout(120)
class JitWarmupTest {
  private final Logger log = (Logger) LoggerFactory.getLogger(WarmupThread.class);
  private final ListAppender<ILoggingEvent> heard = new ListAppender<>();
  private final CompletableFuture<Boolean> practises = new CompletableFuture<>();
  private final CompletableFuture<Boolean> replayed = new CompletableFuture<>();
  @TempDir Path audit;

  @BeforeEach
  void listen() {
    log.setLevel(Level.INFO);
    heard.start();
    log.addAppender(heard);
  }

  @AfterEach
  void stopListening() {
    log.detachAppender(heard);
  }

  @Test
  void itNeverBeginsIfTheReplayOutlastsItsTime() throws Exception {
    start(new JitWarmup(Duration.ofMillis(500))).join();

    assertThat(practises).isNotDone();
    assertThatItEnded("since its time is up");
  }

  @Test
  void itEndsInTheMiddleWhenItMustGiveWay() throws Exception {
    var warmup = new JitWarmup(Duration.ofHours(1));
    var thread = start(warmup);
    replayed.complete(true);
    practises.join();

    warmup.giveWay();
    thread.join();

    assertThatItEnded("since real work is waiting");
  }

  private Thread start(JitWarmup warmup) throws IOException {
    var parts =
        new JitWarmup.Parts(
            AuditLogs.in(audit),
            _ -> {
              practises.complete(true);
              return Monitor.NONE;
            });
    return warmup.start(parts, replayed);
  }

  private void assertThatItEnded(String why) {
    assertThat(heard.list)
        .map(ILoggingEvent::getFormattedMessage)
        .singleElement()
        .asString()
        .endsWith(why);
  }
}
