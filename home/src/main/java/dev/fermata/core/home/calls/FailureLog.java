package dev.fermata.core.home.calls;

import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState.Stage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the failed attempts of one service's calls, up to a few in each second. */
final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceCalls.class);
  private static final int MAX_LOG_LINES_A_SECOND = 10;

  private final HomeLog homeLog;
  private final Loop loop;
  private long loggingSecond;
  private int logLines;

  FailureLog(HomeLog homeLog, Loop loop) {
    this.homeLog = homeLog;
    this.loop = loop;
  }

  void add(CallReport call) {
    if (loggingSecond != loop.millis() / 1_000) {
      loggingSecond = loop.millis() / 1_000;
      logLines = 0;
    }
    if (++logLines > MAX_LOG_LINES_A_SECOND) {
      return;
    }
    var nextStep =
        switch (call.getStage()) {
          case WAITING -> "next in " + (call.getNextTry() - homeLog.now()) + " ms";
          case FAILED -> "it is kept until an operator resends or discards it";
          case CLOSED, SENDING, ACCEPTED, UNRECOGNIZED -> "the program is told";
        };
    var line =
        "%s: %s/%s failed at attempt %d (%s); %s%s"
            .formatted(
                call.getWorkflow(),
                call.getService(),
                call.getOperation(),
                call.getFailedAttempts(),
                call.getLastError(),
                nextStep,
                logLines == MAX_LOG_LINES_A_SECOND ? ". No more are logged this second" : "");
    if (call.getStage() == Stage.FAILED) {
      LOG.warn("{}", line);
    } else {
      LOG.info("{}", line);
    }
  }
}
