package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.checker.Rule;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEffects.Delta;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.SeededChannels;
import dev.fermata.verification.driver.SeededChannels.Put;
import dev.fermata.verification.history.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Hundreds of workers each take any job from one channel, a workflow for each job. */
final class WorkQueue implements Scenario {
  private static final String TYPE = "work";
  private static final String WAITING = "jobs";
  private static final String DONE = "done";
  private static final int WORKERS = 200;
  private static final int JOBS = 100_000;
  private static final int FEW_JOBS = 1000;
  private static final int SHORT_QUEUES = 10;
  private static final double REWIND_SHARE = 0.05;

  /** What counts as the same cost, given the noise of a few seconds' CPU time. */
  private static final double SAME_COST = 1.25;

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.CLASSICS)) {
      var name = rig.phase();
      var seededChannels = new SeededChannels(rig.driver(), name);
      int jobs = terms.scaled(JOBS);
      fill(seededChannels, name + "-warm-up", jobs / 3);
      new Shift(rig.driver(), name + "-warm-up", jobs / 3).work(rig);

      fill(seededChannels, name, jobs);
      var shift = new Shift(rig.driver(), name, jobs);
      long beganAt = rig.now();
      double manyMillis = shift.work(rig);
      card.note("jobsPerSecond", jobs * 1e6 / (rig.now() - beganAt));
      card.atLeast("jobsDone", shift.done.get(), jobs);
      card.atMost("rewindShare", (double) shift.rewinds.get() / jobs, REWIND_SHARE);

      // The short queues go last, so that any warming up counts against the long one.
      double fewMillis = 0;
      for (var queue : Crowd.names(name + "-short", SHORT_QUEUES)) {
        fill(seededChannels, queue, FEW_JOBS);
        fewMillis += new Shift(rig.driver(), queue, FEW_JOBS).work(rig) / SHORT_QUEUES;
      }
      card.note("cpuMsPerJobOfFew", fewMillis);
      card.note("cpuMsPerJobOfMany", manyMillis);
      card.atMost("costRatio", manyMillis / fewMillis, SAME_COST);
      card.checked(rig.check(rig.endPhase(seededChannels), jobs, Map.of(TYPE, WorkQueue::judge)));
    }
  }

  private static void fill(SeededChannels seededChannels, String queue, int jobs) {
    seededChannels.put(
        IntStream.range(0, jobs).mapToObj(n -> new Put(WAITING, queue, job(n), 1)).toList());
    seededChannels.watch(WAITING, queue);
    seededChannels.watch(DONE, queue);
  }

  private static Object job(long number) {
    return Map.of("job", number);
  }

  /** A job that was done twice is taken twice, which the replay doesn't allow. */
  private static WorkflowEffects judge(WorkflowEvidence ended) {
    if (!ended.outcome().committed()) {
      return ended.abortedWithoutReason();
    }
    var queue = ended.input().path("queue").asText();
    var jobs = ended.result().path("jobs");
    if (jobs.size() != 1) {
      ended.violates(Rule.TRUE_RESULT, "there was a job for it, but it did %s", jobs);
      return WorkflowEffects.NONE;
    }
    long number = jobs.get(0).asLong();
    var done = Map.of("job", number, "worker", ended.id());
    return WorkflowEffects.changing(
        List.of(
            new Delta(WAITING, queue, Json.write(job(number)), -1),
            new Delta(DONE, queue, Json.write(done), 1)));
  }

  /** The workers of one queue. Each starts its next workflow when its last has ended. */
  private static final class Shift {
    private final Driver driver;
    private final String queue;
    private final int jobs;
    private final AtomicInteger started = new AtomicInteger();
    private final AtomicInteger done = new AtomicInteger();
    private final AtomicLong rewinds = new AtomicLong();

    Shift(Driver driver, String queue, int jobs) {
      this.driver = driver;
      this.queue = queue;
      this.jobs = jobs;
    }

    /** Empties the queue, and returns the nodes' CPU milliseconds for each job. */
    double work(Rig rig) {
      var before = rig.processes().cpu();
      for (int worker = 0; worker < WORKERS; worker++) {
        next();
      }
      Await.follow("jobs to be done", done::get, jobs);
      return (double) rig.processes().cpu().minus(before).toMillis() / jobs;
    }

    private void next() {
      int number = started.getAndIncrement();
      if (number < jobs) {
        var _ =
            driver
                .run(queue + "-" + number, TYPE, Map.of("queue", queue, "jobs", 1))
                .thenAccept(
                    status -> {
                      rewinds.addAndGet(status.rewinds());
                      done.incrementAndGet();
                      next();
                    });
      }
    }
  }
}
