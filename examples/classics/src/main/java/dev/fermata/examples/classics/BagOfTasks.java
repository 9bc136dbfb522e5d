package dev.fermata.examples.classics;

import dev.fermata.api.Channel;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.List;
import java.util.stream.IntStream;

/** Counts primes. Workers help themselves from a bag of ranges, so nobody has to deal them out. */
public final class BagOfTasks {
  private static final int NUMBERS_IN_A_TASK = 500;

  public record Problem(int below, int workers) {}

  public record Solution(int primes, List<Integer> tasksByWorker) {}

  private record Task(int from, int below) {}

  private record Tally(int primes) {}

  private BagOfTasks() {}

  @Workflow
  public static Solution countPrimes(Flow flow, Problem problem) {
    var tasks = flow.privateChannel(Task.class);
    var tallies = flow.privateChannel(Tally.class);
    for (long from = 0; from < problem.below(); from += NUMBERS_IN_A_TASK) {
      flow.put(
          tasks, new Task((int) from, (int) Math.min(from + NUMBERS_IN_A_TASK, problem.below())));
    }

    var workers = IntStream.range(0, problem.workers()).boxed().toList();
    var tasksByWorker = flow.forkEach(workers, (worker, _) -> work(worker, tasks, tallies)).join();

    int primes = 0;
    for (var equal : flow.takeAll(tallies)) {
      primes += equal.tuple().primes() * (int) equal.count();
    }
    return new Solution(primes, tasksByWorker);
  }

  private static int work(Flow flow, Channel<Task> tasks, Channel<Tally> tallies) {
    int done = 0;
    while (flow.tryTake(tasks).orElse(null) instanceof Task(var from, var below)) {
      flow.put(
          tallies, new Tally((int) IntStream.range(from, below).filter(n -> isPrime(n)).count()));
      done++;
    }
    return done;
  }

  private static boolean isPrime(int number) {
    for (long divisor = 2; divisor * divisor <= number; divisor++) {
      if (number % divisor == 0) {
        return false;
      }
    }
    return number > 1;
  }
}
