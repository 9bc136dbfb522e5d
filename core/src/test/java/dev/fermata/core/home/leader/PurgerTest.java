package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Start;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PurgerTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final HomePolicy POLICY = new HomePolicy(SECOND, SECOND, false);
  private static final int BATCH = 64;

  private final MeasuredHome replica = new MeasuredHome();
  private final Queue<Runnable> proposed = new ArrayDeque<>();
  private final Purger purger = new Purger(replica.home.retention, POLICY, new SlowLog());
  private long now;
  private int finished;

  @Test
  void aBacklogIsPurgedInSmallSteps() {
    finish(40 * BATCH);
    now = 60_000;
    purger.tick();

    while (!proposed.isEmpty()) {
      replica.reads = 0;
      proposed.remove().run();
      assertThat(replica.reads).isLessThan(2 * BATCH);
    }
    assertThat(replica.home.retention.outcomeBytes()).isZero();
  }

  @Test
  void purgingKeepsUpWithManyBatchesInEachRoundTrip() {
    for (now = 0; now < 10_000; now += 250) {
      purger.tick();
      finish(8 * BATCH);
      if (!proposed.isEmpty()) {
        proposed.remove().run();
      }
    }

    int olderThanFourSeconds = finished * 6 / 10;
    assertThat(replica.home.workflows.find("w" + olderThanFourSeconds)).isNull();
  }

  @Test
  void aPurgeInAnOldLogStillTakes32Batches() {
    finish(40 * BATCH);
    replica.home.apply(HomeCommand.newBuilder().setPurge(POLICY.purgeAt(60_000)).build(), 60_000);

    assertThat(replica.home.workflows.find("w" + (32 * BATCH - 1))).isNull();
    assertThat(replica.home.workflows.find("w" + 32 * BATCH)).isNotNull();
  }

  private void finish(int workflows) {
    for (int i = 0; i < workflows; i++) {
      var id = "w" + finished++;
      var start = Start.newBuilder().setWorkflow(id);
      replica.home.apply(HomeCommand.newBuilder().setStart(start).build(), now);
      replica.home.apply(HomeCommand.newBuilder().setCancel(id).build(), now);
    }
  }

  /** Applies a command only when the test says so. */
  private final class SlowLog implements HomeLog {
    @Override
    public void propose(HomeCommand command, Consumer<HomeResponse> applied) {
      proposed.add(() -> applied.accept(replica.home.apply(command, now)));
    }

    @Override
    public long proposeBatched(HomeCommand command, Consumer<HomeResponse> applied) {
      propose(command, applied);
      return now;
    }

    @Override
    public void confirm(Runnable confirmed) {
      confirmed.run();
    }

    @Override
    public long now() {
      return now;
    }

    @Override
    public long lastAppliedStamp() {
      return now;
    }
  }
}
