package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.SpaceRequest;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexerTest {
  private static final int FINDS = 500;

  @Test
  void theRequestsThatWaitedForOneIndexAreNotAllServedInOneTask() {
    Budgets budgets = Messages.slicesOf(4);
    var harness = new SpaceHarness(1, 1, budgets);
    harness.commitNow(
        IntStream.range(0, 200)
            .mapToObj(i -> Messages.delta("jobs", "{'odd':%d,'n':%d}".formatted(i % 2, i), 1))
            .toList());
    harness.save();
    var find = Find.newBuilder().setPattern(Messages.pattern("jobs", "~{'odd':1}")).setCopies(1);
    int[] answered = {0};
    for (int i = 0; i < FINDS; i++) {
      harness.ask(0, SpaceRequest.newBuilder().setFind(find), _ -> answered[0]++);
    }

    var workOfATask = new LongSummaryStatistics();
    long[] before = {harness.store(0).work()};
    harness.loop.runUntil(
        () -> {
          long work = harness.store(0).work();
          workOfATask.accept(work - before[0]);
          before[0] = work;
          return answered[0] == FINDS;
        },
        10_000);

    assertThat(answered[0]).isEqualTo(FINDS);
    assertThat(workOfATask.getMax()).isLessThan(FINDS / 2);
  }
}
