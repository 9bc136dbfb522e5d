package dev.fermata.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Party;
import dev.fermata.core.space.leader.VirtualLoop;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Namespaces on one lane, whose tasks take different times. */
class ShareTest {
  private static final long RUN_MILLIS = 10_000;

  private final VirtualLoop loop = new VirtualLoop(0);
  private final LaneScheduler scheduler = new LaneScheduler(0, loop, Budgets.DEFAULT, Monitor.NONE);
  private final Map<String, Long> usedMillis = new HashMap<>();

  @Test
  void twoBusyNamespacesGetHalfOfTheTimeEachWhateverTheirTasksCost() {
    batch("heavy", 20);
    batch("light", 1);
    loop.runFor(RUN_MILLIS);
    assertThat(percentOf("heavy")).isBetween(45L, 55L);
    assertThat(percentOf("light")).isBetween(45L, 55L);
  }

  @Test
  void threeGetAThird() {
    batch("a", 12);
    batch("b", 5);
    batch("c", 1);
    loop.runFor(RUN_MILLIS);
    assertThat(usedMillis.keySet())
        .hasSize(3)
        .allSatisfy(it -> assertThat(percentOf(it)).isBetween(28L, 38L));
  }

  @Test
  void oneAloneHasTheWholeLaneBesideTheClustersOwnWork() {
    batch("only", 5);
    loop.every(
        100,
        () -> {
          scheduler.slice(Flows.NONE, () -> {});
          scheduler.submit(Priority.COMMIT, Flows.NONE, Permit::release);
          scheduler
              .tenantOfRequest(Namespace.DEFAULT, Party.TRIGGERS)
              .submit(Priority.RESUME, Flows.NONE, 0, Permit::release);
        });
    loop.runFor(RUN_MILLIS);
    assertThat(percentOf("only")).isGreaterThan(98);
  }

  @Test
  void andHasItAgainOnceItsNeighbourHasLeft() {
    batch("stays", 5);
    tenant("leaves").submit(Priority.START, Flows.CLIENTS, 0, Permit::release);
    loop.runFor(RUN_MILLIS);
    assertThat(percentOf("stays")).isBetween(70L, 80L);
  }

  @Test
  void aRequestOfManyStepsDoesNotWaitForABatchsTaskBeforeEach() {
    batch("batch", 10);
    var millis = new ArrayList<Long>();
    loop.every(
        97,
        () -> {
          long began = loop.millis();
          takeSteps(10, () -> millis.add(loop.millis() - began));
        });
    loop.runFor(RUN_MILLIS);
    assertThat(millis.stream().sorted().toList().get(millis.size() / 2)).isLessThanOrEqualTo(21);
  }

  @Test
  void aFrozenStepCostsOnlyAShortRestAndDelaysNoAnswer() {
    var served = new ArrayList<Priority>();
    tenant("other").submit(Priority.START, Flows.CLIENTS, 0, Permit::release);
    tenant("frozen").submit(Priority.START, Flows.CLIENTS, 0, _ -> loop.block(2_000));
    loop.runFor(0);
    tenant("frozen").submit(Priority.RESUME, 7, 0, _ -> served.add(Priority.RESUME));
    tenant("frozen").submit(Priority.ANSWER, 7, 0, _ -> served.add(Priority.ANSWER));

    loop.runFor(1);
    assertThat(served).containsExactly(Priority.ANSWER);
    loop.runFor(250);
    assertThat(served).containsExactly(Priority.ANSWER, Priority.RESUME);
  }

  private void batch(String namespace, long millisEach) {
    for (int i = 0; i <= RUN_MILLIS / millisEach; i++) {
      tenant(namespace)
          .submit(
              Priority.START,
              Flows.CLIENTS,
              0,
              permit -> {
                loop.block(millisEach);
                usedMillis.merge(namespace, millisEach, Long::sum);
                permit.release();
              });
    }
  }

  /** Each step waits a millisecond for another node. */
  private void takeSteps(int left, Runnable done) {
    if (left == 0) {
      done.run();
      return;
    }
    tenant("shop")
        .submit(
            Priority.RESUME,
            Flows.NONE,
            0,
            permit -> {
              permit.release();
              loop.after(1, () -> takeSteps(left - 1, done));
            });
  }

  private Tenant tenant(String namespace) {
    return scheduler.tenant(Namespace.named(namespace), Party.CLIENTS);
  }

  private long percentOf(String namespace) {
    return 100 * usedMillis.getOrDefault(namespace, 0L) / RUN_MILLIS;
  }
}
