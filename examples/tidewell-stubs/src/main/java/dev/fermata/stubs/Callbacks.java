package dev.fermata.stubs;

import dev.fermata.stubs.http.AnyNode;
import dev.fermata.stubs.http.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** The answers that were promised with a 202, until the cluster has taken or refused them. */
final class Callbacks implements AutoCloseable {
  /** Twice Tidewell's peak of suspended branches. Beyond it, requests fail. */
  private static final int MAX_OWED = 2_000_000;

  /** Answers of one {@link Line} beyond these wait here, and not in the cluster's buffers. */
  private static final int MAX_IN_FLIGHT = 8192;

  private record Answer(ReceivedCall call, int termsBytes) {}

  private final AnyNode cluster;
  private final StubListener stubListener;
  private final AtomicInteger owed = new AtomicInteger();
  private final AtomicInteger releasedAndOwed = new AtomicInteger();

  /** An event loop's timers are up to 1 ms late, which would be measured as the cluster's. */
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("callbacks").factory());

  /** An answer that falls due does not wait in this process behind a million released ones. */
  private final Line due = new Line(() -> {});

  private final Line backlog = new Line(releasedAndOwed::decrementAndGet);
  private List<Answer> held = new ArrayList<>();

  Callbacks(AnyNode cluster, StubListener stubListener) {
    this.cluster = cluster;
    this.stubListener = stubListener;
  }

  void preferHomes() {
    cluster.preferHomes();
  }

  boolean lostConnectionFor(String workflow) {
    return cluster.lostConnectionFor(workflow);
  }

  void leaveSilentNodesPromptly() {
    cluster.leaveSilentNodesPromptly();
  }

  void useHttp1(int connections) {
    cluster.useHttp1(connections);
  }

  void limitReleased(int inFlight) {
    backlog.limitTo(inFlight);
  }

  int owed() {
    return owed.get();
  }

  int releasedAndOwed() {
    return releasedAndOwed.get();
  }

  boolean isFull() {
    return owed() >= MAX_OWED;
  }

  synchronized int held() {
    return held.size();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void postAt(long micros, ReceivedCall call, int termsBytes) {
    owed.incrementAndGet();
    var answer = new Answer(call, termsBytes);
    timer.schedule(() -> due.post(answer), micros - Clock.LOCAL.now(), TimeUnit.MICROSECONDS);
  }

  synchronized void hold(ReceivedCall call, int termsBytes) {
    owed.incrementAndGet();
    held.add(new Answer(call, termsBytes));
  }

  synchronized int release(Predicate<ReceivedCall> which) {
    var all = held;
    var released = new ConcurrentLinkedQueue<Runnable>();
    held = new ArrayList<>();
    for (var answer : all) {
      if (which.test(answer.call())) {
        released.add(() -> backlog.post(answer));
      } else {
        held.add(answer);
      }
    }
    releasedAndOwed.addAndGet(all.size() - held.size());
    cluster.interleave(released);
    return all.size() - held.size();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    cluster.close();
  }

  /** Posts answers in order, with a bounded number in flight. */
  private final class Line {
    private final Queue<Answer> ready = new ArrayDeque<>();
    private final Runnable posted;
    private int inFlight;
    private int maxInFlight = MAX_IN_FLIGHT;

    Line(Runnable posted) {
      this.posted = posted;
    }

    synchronized void limitTo(int answers) {
      maxInFlight = answers;
    }

    synchronized void post(Answer answer) {
      if (inFlight < maxInFlight) {
        inFlight++;
        send(answer);
      } else {
        ready.add(answer);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A request is sent until it is answered.
    private void send(Answer answer) {
      var call = answer.call();
      long sentAt = Clock.LOCAL.now();
      var reply = Request.post("/v1/replies/" + call.token(), call.answer(answer.termsBytes()));
      cluster
          .send(reply.about(call.workflow()))
          .thenAccept(
              response -> {
                stubListener.replied(call, sentAt, Clock.LOCAL.now(), response.status() == 200);
                owed.decrementAndGet();
                posted.run();
                sendNext();
              });
    }

    private synchronized void sendNext() {
      var next = ready.poll();
      if (next == null) {
        inFlight--;
      } else {
        send(next);
      }
    }
  }
}
