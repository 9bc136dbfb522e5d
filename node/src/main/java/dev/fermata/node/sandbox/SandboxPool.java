package dev.fermata.node.sandbox;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.fermata.core.sandbox.Sandbox;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's sandbox processes, each with a thread that serves one session after another. A process
 * runs only while there is work for it. The queue holds at most one session for each workflow that
 * a worker has in memory.
 */
public final class SandboxPool implements AutoCloseable {
  /** A session that asks nothing for this long is revoked if others wait. */
  private static final long IDLE_SESSION_MILLIS = 1_000;

  /** After this long without work, a process ends, and so does its session. */
  private static final long IDLE_PROCESS_MILLIS = 20_000;

  private static final long RUNAWAY_LINE_NANOS = MINUTES.toNanos(1);

  private static final SandboxResponse REVOKED =
      SandboxResponse.newBuilder().setRevoked(true).build();

  /** How many processes there may be, and what a workflow may use in one. */
  public record Limits(int processes, int heapMebibytes, Duration cpu) {}

  private record Question(SandboxRequest request, Consumer<SandboxResponse> then) {}

  private enum Priority {
    URGENT,
    NORMAL,
    SECOND_TRY
  }

  private final Consumer<SandboxResponse> observer;
  private final BlockingDeque<Session> waiting = new LinkedBlockingDeque<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<SandboxProcess> processes = new ArrayList<>();

  /** The second tries, oldest first. Only the first is in {@link #waiting}, or has a process. */
  private final SequencedSet<Session> secondTries = new LinkedHashSet<>();

  /** The source lines at which workflows were recently paused for their CPU time, and when. */
  private final Map<String, Long> runawayLines = new ConcurrentHashMap<>();

  /**
   * @param observer is shown every response, for metrics
   */
  public SandboxPool(Limits limits, Consumer<SandboxResponse> observer) {
    this.observer = observer;
    for (int i = 0; i < limits.processes(); i++) {
      var process = new SandboxProcess(limits);
      processes.add(process);
      start("sandbox-" + i, () -> serveNext(process));
    }
    start("sandbox-killer", this::killOverdue);
  }

  /** Returns a sandbox that delivers its responses on the given lane. */
  public Sandbox forLane(Executor lane) {
    return new Sandbox() {
      @Override
      public Sandbox.Session open(boolean urgent) {
        return new SandboxPool.Session(lane, urgent ? Priority.URGENT : Priority.NORMAL);
      }

      @Override
      public Sandbox.Session openSecondTry() {
        return new SandboxPool.Session(lane, Priority.SECOND_TRY);
      }

      @Override
      public void ranAwayAt(String location) {
        runawayLines.put(location, System.nanoTime());
      }
    };
  }

  /** How many sessions wait for a process. */
  public int waiting() {
    synchronized (secondTries) {
      return waiting.size() + Math.max(0, secondTries.size() - 1);
    }
  }

  private interface Task {
    void run() throws InterruptedException;
  }

  private void start(String name, Task repeated) {
    Runnable loop =
        () -> {
          try {
            while (true) {
              repeated.run();
            }
          } catch (InterruptedException _) {
            // The pool is closed.
          }
        };
    threads.add(Thread.ofPlatform().daemon().name(name).start(loop));
  }

  private void killOverdue() throws InterruptedException {
    SECONDS.sleep(1);
    processes.forEach(SandboxProcess::killIfOverdue);
  }

  private void serveNext(SandboxProcess process) throws InterruptedException {
    var session = waiting.poll(IDLE_PROCESS_MILLIS, MILLISECONDS);
    if (session == null) {
      process.stop();
      return;
    }
    for (Question question; (question = session.nextQuestion()) != null; ) {
      boolean mayStopEarly =
          session.priority == Priority.NORMAL && !question.request.hasMigration();
      var response =
          process.ask(mayStopEarly ? withRunawayLines(question.request) : question.request);
      if (question.request.getLoadOnly() && waiting.isEmpty()) {
        process.stop(); // Nothing follows the check of a JAR, so the process has no more work.
      }
      observer.accept(response);
      session.answer(question, response);
    }
    synchronized (secondTries) {
      if (secondTries.remove(session) && !secondTries.isEmpty()) {
        waiting.addLast(secondTries.getFirst());
      }
    }
  }

  private void enqueue(Session session) {
    switch (session.priority) {
      case URGENT -> waiting.addFirst(session);
      case NORMAL -> waiting.addLast(session);
      case SECOND_TRY -> {
        synchronized (secondTries) {
          secondTries.add(session);
          if (secondTries.size() == 1) {
            waiting.addLast(session);
          }
        }
      }
    }
  }

  /** Forgets a second try that was closed before its turn. */
  private void withdraw(Session session) {
    synchronized (secondTries) {
      if (!secondTries.isEmpty() && !secondTries.getFirst().equals(session)) {
        secondTries.remove(session);
      }
    }
  }

  /**
   * Adds the known runaway lines if others wait, so that workflows with one bug are stopped early.
   * Each then gets a second try.
   */
  private SandboxRequest withRunawayLines(SandboxRequest request) {
    runawayLines.values().removeIf(at -> System.nanoTime() - at > RUNAWAY_LINE_NANOS);
    return waiting.isEmpty()
        ? request
        : request.toBuilder().addAllRunawayLines(runawayLines.keySet()).build();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    processes.forEach(SandboxProcess::stop);
  }

  private final class Session implements Sandbox.Session {
    private final Executor lane;
    private final Priority priority;
    private @Nullable Question open;
    private boolean queued;
    private boolean over;

    Session(Executor lane, Priority priority) {
      this.lane = lane;
      this.priority = priority;
    }

    @Override
    public synchronized void ask(SandboxRequest request, Consumer<SandboxResponse> then) {
      var question = new Question(request, then);
      if (over) {
        answer(question, REVOKED);
        return;
      }
      open = question;
      notifyAll();
      if (!queued) {
        queued = true;
        enqueue(this);
      }
    }

    @Override
    public synchronized void close() {
      over = true;
      withdraw(this);
      notifyAll();
      if (open != null) {
        answer(open, REVOKED);
        open = null;
      }
    }

    /** Null once the session is over. */
    synchronized @Nullable Question nextQuestion() throws InterruptedException {
      for (long idle = 0; open == null && !over; ) {
        wait(IDLE_SESSION_MILLIS);
        idle += IDLE_SESSION_MILLIS;
        over |= open == null && (!waiting.isEmpty() || idle >= IDLE_PROCESS_MILLIS);
      }
      var question = open;
      open = null;
      return question;
    }

    void answer(Question question, SandboxResponse response) {
      lane.execute(() -> question.then.accept(response));
    }
  }
}
