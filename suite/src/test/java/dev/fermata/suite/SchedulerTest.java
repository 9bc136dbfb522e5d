package dev.fermata.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SchedulerTest {
  private static final MavenModule CLI = new MavenModule(Path.of("."), "cli");
  private static final MavenModule CORE = new MavenModule(Path.of("."), "core");

  @Test
  @Timeout(300)
  void onlyVirtualTimeRunsBesideAJobThatOwnsCoresAndKeepsOffThem() throws Exception {
    var classes =
        List.of(
            new TestClass(CORE, "ATest"),
            new TestClass(CLI, "ReproductionsIT"),
            new TestClass(CLI, "BIT"));
    var sideBySide = new CountDownLatch(2);
    var keptOff = new ConcurrentHashMap<String, Integer>();

    new Scheduler(32, true)
        .run(
            Job.plan(classes, new Times(Map.of())),
            (job, ownedCores) -> {
              var name = job.classes().getFirst().name();
              keptOff.put(name, ownedCores);
              if (!name.equals("BIT")) {
                sideBySide.countDown();
                sideBySide.await();
              }
            });

    assertThat(keptOff).isEqualTo(Map.of("BIT", 0, "ReproductionsIT", 0, "ATest", 12));
  }

  @Test
  @Timeout(300)
  void aJobThatOwnsCoresWaitsOnlyForThoseThatCannotKeepOffThem() throws Exception {
    var classes =
        List.of(
            new TestClass(CORE, "ATest"),
            new TestClass(CLI, "ReproductionsIT"),
            new TestClass(CLI, "BIT"),
            new TestClass(new MavenModule(Path.of("."), "verification"), "PlantedBugsIT"));
    var virtualTimeHasRun = new CountDownLatch(1);
    var ownerHasRun = new CountDownLatch(1);
    var ended = new ConcurrentLinkedQueue<String>();

    new Scheduler(32, true)
        .run(
            Job.plan(classes, new Times(Map.of())),
            (job, ownedCores) -> {
              var name = job.classes().getFirst().name();
              switch (name) {
                case "BIT" -> virtualTimeHasRun.await();
                case "PlantedBugsIT" -> ownerHasRun.await();
                default -> {}
              }
              ended.add(name + " " + ownedCores);
              switch (name) {
                case "ATest" -> virtualTimeHasRun.countDown();
                case "ReproductionsIT" -> ownerHasRun.countDown();
                default -> {}
              }
            });

    assertThat(ended).containsExactly("ATest 12", "BIT 0", "ReproductionsIT 0", "PlantedBugsIT 12");
  }
}
