package dev.fermata.core.worker.calls;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Await;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The once calls that one lane has out. Only this process can get their responses, so a clean stop
 * waits until each has ended, or its home no longer waits for it.
 */
final class OnceCalls {
  private static final Logger LOG = LoggerFactory.getLogger(OnceCalls.class);

  private final class Call {
    final String workflow;
    final Intent intent;
    final long nonce;
    @Nullable PendingRequest question;

    Call(String workflow, Intent intent, long nonce) {
      this.workflow = workflow;
      this.intent = intent;
      this.nonce = nonce;
    }

    void askIfWanted() {
      if (question == null) {
        var await = Await.newBuilder().setWorkflow(workflow).setGivenBy(nonce);
        question =
            router.askHome(workflow, HomeRequest.newBuilder().setAwait(await), this::onAnswer);
      }
    }

    private void onAnswer(HomeResponse response) {
      question = null;
      if (response.hasAppended()
          && !response.getAppended().getCallsList().contains(intent.getCall())) {
        end();
      }
    }

    void end() {
      if (question != null) {
        question.cancel();
      }
      if (out.remove(this)) {
        lastEndMillis = loop.millis();
      }
    }
  }

  private final Router router;
  private final Loop loop;
  private final SequencedSet<Call> out = new LinkedHashSet<>();
  private long lastEndMillis = Long.MIN_VALUE;

  OnceCalls(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
  }

  /** Returns what must be run when the call has its result. */
  Runnable add(String workflow, Intent intent, long nonce) {
    var call = new Call(workflow, intent, nonce);
    out.add(call);
    return call::end;
  }

  boolean isEmpty() {
    return out.isEmpty();
  }

  /** Whether a call is out, or has ended so lately that its answer may yet be recorded. */
  boolean areRecent() {
    return !out.isEmpty()
        || loop.millis() < lastEndMillis + loop.timings().workflow().recordingMillis;
  }

  /** Begins to drop the calls that were cancelled, timed out or answered by a post. */
  void watch() {
    loop.after(
        loop.timings().workflow().wantedPollMillis,
        () -> {
          if (!out.isEmpty()) {
            var oldest = out.getFirst();
            LOG.info(
                "The stop or drain waits for {} at-most-once calls. The oldest is that of {} to {}/{}",
                out.size(),
                oldest.workflow,
                oldest.intent.getService(),
                oldest.intent.getOperation());
            List.copyOf(out).forEach(Call::askIfWanted);
            watch();
          }
        });
  }
}
