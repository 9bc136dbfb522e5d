package dev.fermata.suite;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Starts jobs in their order, each as soon as there are cores for it. None overtakes another, so a
 * wide job is never left to the end. The exception is a job that owns its cores. All jobs that may
 * be pinned are kept off those from the start, so it waits only for the others, and meanwhile those
 * behind it use the rest of the machine.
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
    int owned = ownedCores(jobs);
    var waiting = new ArrayList<>(jobs);
    var running = new ArrayList<Job>();
    try (var threads = Executors.newCachedThreadPool()) {
      var ended = new ExecutorCompletionService<Job>(threads);
      while (!waiting.isEmpty() || !running.isEmpty()) {
        var next = candidates(waiting).filter(it -> fits(it, running, owned)).findFirst();
        if (next.isEmpty()) {
          running.remove(ended.take().get());
          continue;
        }
        var job = next.get();
        waiting.remove(job);
        running.add(job);
        var _ =
            ended.submit(
                () -> {
                  runner.run(job, isPinned(job, owned) ? owned : 0);
                  return job;
                });
      }
    }
  }

  private static Stream<Job> candidates(List<Job> waiting) {
    boolean mayBePassed = !waiting.isEmpty() && waiting.getFirst().needs().ownsItsCores();
    return waiting.stream().limit(mayBePassed ? 2 : 1);
  }

  /** Two jobs on one network could choose the same free port. */
  private boolean fits(Job job, List<Job> running, int owned) {
    var all = Stream.concat(running.stream(), Stream.of(job)).toList();
    var pinned = all.stream().filter(it -> isPinned(it, owned)).toList();
    boolean clashes = sharesTheNetwork(job) && running.stream().anyMatch(this::sharesTheNetwork);
    boolean intrudes =
        all.stream().anyMatch(it -> it.needs().ownsItsCores()) && all.size() - pinned.size() > 1;
    boolean hasRoom = coresOf(all) <= cores && coresOf(pinned) <= cores - owned;
    return running.isEmpty() || (hasRoom && !clashes && !intrudes);
  }

  /** How many cores are set aside. None are where that would leave the others too few. */
  private int ownedCores(List<Job> jobs) {
    int owned = coresOf(jobs.stream().filter(it -> it.needs().ownsItsCores()).toList());
    return cores >= 2 * owned ? owned : 0;
  }

  private static boolean isPinned(Job job, int owned) {
    return owned > 0 && job.needs().mayBePinned();
  }

  private static int coresOf(List<Job> jobs) {
    return jobs.stream().mapToInt(it -> it.needs().cores()).sum();
  }

  private boolean sharesTheNetwork(Job job) {
    return !hasNamespaces || job.needs().downloads();
  }
}
