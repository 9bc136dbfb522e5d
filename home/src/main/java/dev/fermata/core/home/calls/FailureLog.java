package dev.fermata.core.home.calls;

import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState.Stage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs one service's troubles, and its failed attempts up to a few in each second. */
final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceCalls.class);
  private static final int MAX_LOG_LINES_A_SECOND = 10;

  private final int shard;
  private final String service;
  private final HomeLog homeLog;
  private final Loop loop;
  private long loggingSecond;
  private int logLines;
  private boolean warnedOfAddress;

  FailureLog(int shard, String service, HomeLog homeLog, Loop loop) {
    this.shard = shard;
    this.service = service;
    this.homeLog = homeLog;
    this.loop = loop;
  }

  void wentDown(String lastError) {
    LOG.warn(
        "shard {}: '{}' keeps failing, so its calls wait while a few probe it. Last error: {}",
        shard,
        service,
        lastError);
  }

  void cameBack() {
    LOG.info("shard {}: '{}' responds again, so its calls are sent", shard, service);
  }

  void noteAddress(boolean known) {
    if (!known && !warnedOfAddress) {
      LOG.warn(
          "shard {}: calls of '{}' wait, since it has no address. Deploy with --service {}=URL.",
          shard,
          service,
          service);
    }
    warnedOfAddress = !known;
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
