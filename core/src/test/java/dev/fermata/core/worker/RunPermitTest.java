package dev.fermata.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.space.leader.CountingStore;
import dev.fermata.core.space.leader.VirtualLoop;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class RunPermitTest {
  private final VirtualLoop loop = new VirtualLoop(0);
  private final LaneScheduler scheduler = new LaneScheduler(0, loop, Budgets.DEFAULT, Monitor.NONE);

  @Test
  void workflowsThatNeverEndKeepNeitherAStartNorAPurchaseWaiting() {
    loop.setLagMillis(30);
    for (int i = 0; i < 20_000; i++) {
      spin(new RunPermit(), Wake.newBuilder().setWorkflow("w" + i).setRevision(100).build());
    }
    loop.runFor(3_000);

    var served = new ArrayList<String>();
    scheduler.submit(Priority.START, 7, 10_000, 0, _ -> served.add("start"), _ -> {});
    var purchase = Wake.newBuilder().setWorkflow("purchase").setRevision(3).build();
    new RunPermit().acquire(scheduler, purchase, () -> served.add("purchase"));
    loop.runFor(10);

    assertThat(served).containsExactly("purchase", "start");
  }

  @Test
  void aWorkflowThatStartedLateInItsShardsLifeIsNotLongRunning() {
    var start = Start.newBuilder().setWorkflow("purchase").build();
    long revision = new WorkflowTable(new CountingStore()).create(start, 86_400_000).revision();

    var served = new ArrayList<String>();
    scheduler.submit(Priority.START, 7, 10_000, 0, _ -> served.add("start"), _ -> {});
    var wake = Wake.newBuilder().setWorkflow("purchase").setRevision(revision).build();
    new RunPermit().acquire(scheduler, wake, () -> served.add("purchase"));
    loop.runFor(10);

    assertThat(served).containsExactly("purchase", "start");
  }

  @Test
  void largeCommitsOfSmallInputsGoAFewAtATimeAndKeepNoStartWaiting() {
    var served = new ArrayList<String>();
    var permits = new ArrayList<RunPermit>();
    for (int i = 0; i < 100; i++) {
      var permit = new RunPermit();
      assertThat(permit.isTooSmallFor(2 << 20)).isTrue();
      permit.acquireLarge(scheduler, 2 << 20, () -> served.add("large"));
      permits.add(permit);
    }
    scheduler.submit(Priority.START, 7, 10_000, 0, _ -> served.add("start"), _ -> {});
    loop.runFor(10);
    assertThat(served).containsExactly("large", "start");
    assertThat(permits.getFirst().isTooSmallFor(2 << 20)).isFalse();

    // Runs that were stopped meanwhile give their turns to the last one.
    permits.subList(0, 99).forEach(RunPermit::close);
    loop.runFor(500);
    assertThat(served).containsExactly("large", "start", "large");
  }

  @Test
  void childrenAreStartedNoFasterThanTheLaneRunsThem() {
    loop.setLagMillis(30);
    var child = Start.newBuilder().setType("multiply").setPromisedAt(Position.getDefaultInstance());
    int[] started = {0};
    int[] ended = {0};
    for (int i = 0; i < 2_000; i++) {
      var wake = Wake.newBuilder().setWorkflow("c" + i).setStart(child).build();
      var run = new RunPermit();
      Runnable end =
          () -> {
            ended[0]++;
            run.close();
          };
      scheduler
          .tenant(Namespace.DEFAULT, Party.CHILDREN)
          .submit(
              Priority.START,
              child.getType().hashCode(),
              0,
              permit -> {
                started[0]++;
                permit.release();
                run.acquire(
                    scheduler,
                    wake,
                    () -> run.acquireLarge(scheduler, 2 << 20, () -> loop.after(20, end)));
              });
    }
    loop.runFor(1_000);
    assertThat(started[0] - ended[0]).as("children that wait for the lane").isBetween(1, 100);

    loop.runFor(600_000);
    assertThat(ended[0]).isEqualTo(2_000);
  }

  private void spin(RunPermit permit, Wake wake) {
    Runnable again =
        () -> {
          permit.release();
          spin(permit, wake);
        };
    permit.acquire(scheduler, wake, () -> loop.after(20, again));
  }
}
