package dev.fermata.node.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueuedAppenderTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  private final List<String> written = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> writing = new CompletableFuture<>();
  private final CompletableFuture<Boolean> reading = new CompletableFuture<>();
  private volatile boolean diskIsFull;
  private QueuedAppender appender;
  private Logger log;

  @BeforeEach
  void start() {
    var context = new LoggerContext();
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%m%n");
    encoder.start();
    appender = new QueuedAppender(encoder, this::write, "line 0\n".length() * 3);
    appender.setContext(context);
    appender.start();
    log = context.getLogger("test");
    log.addAppender(appender);
  }

  private void write(byte[] lines) throws IOException {
    writing.complete(true);
    reading.join();
    if (diskIsFull) {
      throw new IOException("No space left on device");
    }
    written.addAll(new String(lines, UTF_8).lines().toList());
  }

  @Test
  void whileNobodyReadsTheNewestLinesAreDroppedAndLaterReported() throws InterruptedException {
    log.info("first");
    writing.join();
    IntStream.range(0, 10).forEach(n -> log.info("line {}", n));
    log.error("why it ends");
    appender.flush(Duration.ofMillis(1));
    assertThat(appender.droppedLines()).isEqualTo(7);

    reading.complete(true);
    appender.flush(LONG);

    assertThat(written).hasSize(6).startsWith("first", "line 0", "line 1", "line 2", "why it ends");
    assertThat(written.getLast())
        .matches("Dropped 7 log lines from .*Z to .*Z, since .*not read.*");
  }

  @Test
  void theLinesOfFailedWritesAreCountedAndReportedOnce() throws InterruptedException {
    reading.complete(true);
    for (int n = 0; n < 4; n++) {
      diskIsFull = n < 2;
      log.info("line {}", n);
      appender.flush(LONG);
    }

    assertThat(appender.droppedLines()).isEqualTo(2);
    assertThat(written).hasSize(3).endsWith("line 2", "line 3");
    assertThat(written.getFirst()).matches("Dropped 2 log lines .* No space left on device");
  }

  @Test
  void aLineShowsItsArgumentsAsTheyWereWhenItWasLogged() throws InterruptedException {
    var state = new StringBuilder("before");
    log.info("{}", state);
    state.append(" and after");
    reading.complete(true);
    appender.flush(LONG);

    assertThat(written).containsExactly("before");
  }
}
