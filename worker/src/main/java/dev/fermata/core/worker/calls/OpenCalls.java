package dev.fermata.core.worker.calls;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Await;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes back the requests whose homes no longer wait for them: their calls were cancelled, rewound,
 * answered by a post or handed over. It asks the homes about the requests that stay open, at
 * intervals that double. So a quick call costs no message, and a request is kept in vain for about
 * as long as it was wanted.
 *
 * <p>Invariant: a request is taken back only on the word of a confirmed leader of its home. See
 * journal/given-up-calls.md.
 */
final class OpenCalls {
  private static final int INTERVALS = 5;
  private static final int TICKS_IN_THE_FIRST_INTERVAL = 4;

  /** Each question loads a workflow, so those at the longest interval are paced. */
  private static final int MAX_OLD_QUESTIONS_IN_A_TICK = 256;

  /** These bound the calls that are given up, and are kept because a 202 would need a notice. */
  private static final int MAX_LINGERING = 256;

  private static final int MAX_LINGERING_BYTES = 4 << 20;

  /** The open requests that one grant has led to. One question covers them all. */
  final class Watch {
    private final String workflow;
    private final long nonce;
    private final SequencedSet<Call> calls = new LinkedHashSet<>(4);
    private int interval;
    private long dueAt;
    private @Nullable PendingRequest question;

    private Watch(String workflow, long nonce) {
      this.workflow = workflow;
      this.nonce = nonce;
    }

    Call add(Intent intent) {
      var call = new Call(this, intent);
      if (calls.isEmpty()) {
        queue(0);
      }
      calls.add(call);
      return call;
    }

    private void queue(int next) {
      interval = Math.min(next, INTERVALS - 1);
      dueAt = loop.millis() + (firstMillis << interval);
      due.get(interval).add(this);
      tickBy(dueAt);
    }

    private void ask() {
      if (due.get(interval).remove(this)) {
        var await = Await.newBuilder().setWorkflow(workflow).setGivenBy(nonce);
        question =
            router.askHome(workflow, HomeRequest.newBuilder().setAwait(await), this::onAnswer);
      }
    }

    private void onAnswer(HomeResponse response) {
      question = null;
      if (response.hasAppended()) {
        var wanted = new HashSet<>(response.getAppended().getCallsList());
        for (var call : List.copyOf(calls)) {
          if (!wanted.contains(call.intent.getCall())) {
            call.giveUp();
          }
        }
      }
      if (!calls.isEmpty()) {
        queue(interval + 1);
      }
    }

    private void remove(Call call) {
      if (calls.remove(call) && calls.isEmpty()) {
        due.get(interval).remove(this);
        if (question != null) {
          question.cancel();
          question = null;
        }
      }
    }
  }

  /** One request, from its send to its result. */
  final class Call {
    final Intent intent;
    private final Watch watch;
    private Runnable whenUnwanted = () -> {};
    private boolean isTakenBack;
    private Loop.@Nullable Timer endOfLingering;

    private Call(Watch watch, Intent intent) {
      this.watch = watch;
      this.intent = intent;
    }

    String workflow() {
      return watch.workflow;
    }

    boolean isTakenBack() {
      return isTakenBack;
    }

    /** Sets what to run if its home says that it no longer waits. */
    void whenUnwanted(Runnable task) {
      whenUnwanted = task;
    }

    void askNow() {
      watch.ask();
    }

    /** Must follow its result. */
    void end() {
      watch.remove(this);
      stopLingering();
    }

    private void giveUp() {
      watch.remove(this);
      whenUnwanted.run();
      if (intent.getOnCancel().isEmpty()) {
        takeBack();
        return;
      }
      endOfLingering = loop.after(loop.timings().workflow().lingerMillis, this::takeBack);
      lingering.add(this);
      lingeringBytes += intent.getRequest().size();
      while (lingering.size() > MAX_LINGERING || lingeringBytes > MAX_LINGERING_BYTES) {
        lingering.getFirst().takeBack();
      }
    }

    private void takeBack() {
      isTakenBack = true;
      stopLingering();
    }

    private void stopLingering() {
      if (endOfLingering != null && lingering.remove(this)) {
        endOfLingering.cancel();
        lingeringBytes -= intent.getRequest().size();
      }
    }
  }

  private final Router router;
  private final Loop loop;
  private final long firstMillis;

  /** The watches that wait to ask, by their interval. So each set is in the order of its times. */
  private final List<SequencedSet<Watch>> due =
      Stream.<SequencedSet<Watch>>generate(LinkedHashSet::new).limit(INTERVALS).toList();

  private final SequencedSet<Call> lingering = new LinkedHashSet<>();
  private long lingeringBytes;
  private Loop.@Nullable Timer timer;
  private long ticksAt;

  OpenCalls(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
    this.firstMillis = loop.timings().workflow().firstWantedPollMillis;
  }

  Watch watch(String workflow, long nonce) {
    return new Watch(workflow, nonce);
  }

  private void tickBy(long millis) {
    if (timer == null || millis < ticksAt) {
      if (timer != null) {
        timer.cancel();
      }
      long delay = Math.max(millis - loop.millis(), firstMillis / TICKS_IN_THE_FIRST_INTERVAL);
      ticksAt = loop.millis() + delay;
      timer = loop.after(delay, this::tick);
    }
  }

  private void tick() {
    timer = null;
    for (int interval = 0; interval < INTERVALS; interval++) {
      var watches = due.get(interval);
      int left = interval == INTERVALS - 1 ? MAX_OLD_QUESTIONS_IN_A_TICK : Integer.MAX_VALUE;
      while (left-- > 0 && !watches.isEmpty() && watches.getFirst().dueAt <= loop.millis()) {
        watches.getFirst().ask();
      }
      if (!watches.isEmpty()) {
        tickBy(watches.getFirst().dueAt);
      }
    }
  }
}
