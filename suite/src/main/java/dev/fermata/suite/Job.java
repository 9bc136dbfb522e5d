package dev.fermata.suite;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** Classes of one module that run in one JVM, one after another. */
record Job(List<TestClass> classes, Needs needs, int seconds) {
  /** Short classes share a JVM up to this time, since each JVM must compile the product anew. */
  static final int SHARED_SECONDS = 45;

  MavenModule module() {
    return classes.getFirst().module();
  }

  /**
   * Puts each class into exactly one job, the longest first. Those in virtual time come after all
   * others, since only they can fill the machine beside a job that owns its cores.
   */
  static List<Job> plan(List<TestClass> classes, Times times) {
    var jobs = new ArrayList<Job>();
    var alike =
        classes.stream()
            .sorted(comparingInt(times::of).reversed())
            .collect(
                groupingBy(it -> List.of(it.module(), Needs.of(it)), LinkedHashMap::new, toList()));
    for (var group : alike.values()) {
      var needs = Needs.of(group.getFirst());
      var batch = new ArrayList<TestClass>();
      int seconds = 0;
      for (var test : group) {
        if (!batch.isEmpty()
            && (!needs.sharesAJvm() || seconds + times.of(test) > SHARED_SECONDS)) {
          jobs.add(new Job(List.copyOf(batch), needs, seconds));
          batch.clear();
          seconds = 0;
        }
        batch.add(test);
        seconds += times.of(test);
      }
      jobs.add(new Job(List.copyOf(batch), needs, seconds));
    }
    jobs.sort(
        comparing((Job job) -> job.needs().isInVirtualTime())
            .thenComparing(job -> job.needs().ownsItsCores())
            .thenComparing(comparingInt(Job::seconds).reversed()));
    return jobs;
  }
}
