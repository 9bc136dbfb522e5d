package dev.fermata.core.worker.calls;

import dev.fermata.core.port.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The once calls that one lane has out. Only this process can get their responses, so a clean stop
 * waits until each has ended, or its home no longer waits for it.
 */
final class OnceCalls {
  private static final Logger LOG = LoggerFactory.getLogger(OnceCalls.class);

  private final Loop loop;
  private final SequencedSet<OpenCalls.Call> out = new LinkedHashSet<>();
  private long lastEndMillis = Long.MIN_VALUE;

  OnceCalls(Loop loop) {
    this.loop = loop;
  }

  void add(OpenCalls.Call call) {
    out.add(call);
    call.whenUnwanted(() -> remove(call));
  }

  void remove(OpenCalls.Call call) {
    if (out.remove(call)) {
      lastEndMillis = loop.millis();
    }
  }

  boolean isEmpty() {
    return out.isEmpty();
  }

  /** Whether a call is out, or has ended so lately that its answer may yet be recorded. */
  boolean areRecent() {
    return !out.isEmpty()
        || loop.millis() < lastEndMillis + loop.timings().workflow().recordingMillis;
  }

  /** From now on, asks often whether they are still wanted. */
  void watch() {
    loop.after(
        loop.timings().workflow().wantedPollMillis,
        () -> {
          if (!out.isEmpty()) {
            var oldest = out.getFirst();
            LOG.info(
                "The stop or drain waits for {} at-most-once calls. The oldest is that of {} to {}/{}",
                out.size(),
                oldest.workflow(),
                oldest.intent.getService(),
                oldest.intent.getOperation());
            List.copyOf(out).forEach(OpenCalls.Call::askNow);
            watch();
          }
        });
  }
}
