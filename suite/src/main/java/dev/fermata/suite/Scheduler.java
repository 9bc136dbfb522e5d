package dev.fermata.suite;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;

/**
 * Starts jobs in their order, each as soon as there are cores for it. None overtakes another, so a
 * wide job is never left to the end.
 */
final class Scheduler {
  interface Runner {
    /** Runs a job, and keeps it off so many of the machine's first cores. */
    void run(Job job, int ownedCores) throws Exception;
  }

  private final int cores;
  private final boolean hasNamespaces;

  Scheduler(int cores, boolean hasNamespaces) {
    this.cores = cores;
    this.hasNamespaces = hasNamespaces;
  }

  void run(List<Job> jobs, Runner runner) throws InterruptedException, ExecutionException {
    var running = new ArrayList<Job>();
    try (var threads = Executors.newCachedThreadPool()) {
      var ended = new ExecutorCompletionService<Job>(threads);
      for (var job : jobs) {
        while (!fits(job, running)) {
          running.remove(ended.take().get());
        }
        int owned = ownedCores(running);
        running.add(job);
        var _ =
            ended.submit(
                () -> {
                  runner.run(job, owned);
                  return job;
                });
      }
      while (!running.isEmpty()) {
        running.remove(ended.take().get());
      }
    }
  }

  /** Two jobs on one network could choose the same free port. */
  private boolean fits(Job job, List<Job> running) {
    int taken = running.stream().mapToInt(it -> it.needs().cores()).sum();
    boolean clashes = sharesTheNetwork(job) && running.stream().anyMatch(this::sharesTheNetwork);
    boolean intrudes =
        job.needs().ownsItsCores() || (ownedCores(running) > 0 && !job.needs().isInVirtualTime());
    return running.isEmpty() || (taken + job.needs().cores() <= cores && !clashes && !intrudes);
  }

  private static int ownedCores(List<Job> running) {
    return running.stream()
        .map(Job::needs)
        .filter(Needs::ownsItsCores)
        .mapToInt(Needs::cores)
        .sum();
  }

  private boolean sharesTheNetwork(Job job) {
    return !hasNamespaces || job.needs().downloads();
  }
}
