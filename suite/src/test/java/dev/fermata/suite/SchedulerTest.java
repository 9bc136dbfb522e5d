package dev.fermata.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

    assertThat(keptOff).isEqualTo(Map.of("BIT", 0, "ReproductionsIT", 0, "ATest", 9));
  }
}
