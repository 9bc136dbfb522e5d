package dev.fermata.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class WarmupThreadTest {
  @Test
  void theWarmupsLogsAreMutedButNotTheNodesOrItsOwnFailure() throws InterruptedException {
    var log = (Logger) LoggerFactory.getLogger(WarmupThread.class);
    var heard = new ListAppender<ILoggingEvent>();
    heard.start();
    log.addAppender(heard);
    var playing = new CompletableFuture<Boolean>();
    var mayFail = new CompletableFuture<Boolean>();

    var player =
        WarmupThread.start(
            () -> {
              log.error("n2 has lost its leader");
              playing.complete(true);
              mayFail.join();
              throw new AssertionError("a wrong note");
            });
    playing.join();
    log.warn("the real node speaks");
    mayFail.complete(true);
    player.join();
    log.detachAppender(heard);

    assertThat(player.isDaemon()).isTrue();
    assertThat(heard.list)
        .map(ILoggingEvent::getMessage)
        .satisfiesExactly(
            first -> assertThat(first).isEqualTo("the real node speaks"),
            second -> assertThat(second).startsWith("The warm-up has failed."));
  }
}
