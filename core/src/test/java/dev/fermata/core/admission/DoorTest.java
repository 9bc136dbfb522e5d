package dev.fermata.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Party;
import dev.fermata.core.space.leader.VirtualLoop;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DoorTest {
  private final VirtualLoop loop = new VirtualLoop(0);
  private final LaneScheduler home = new LaneScheduler(0, loop, Budgets.DEFAULT, Monitor.NONE);
  private final Door door = new Door(loop, home);
  private final List<Long> acceptedAfter = new ArrayList<>();
  private final List<Long> refusedAfter = new ArrayList<>();
  private final List<String> refusedFlows = new ArrayList<>();
  private final List<String> reasons = new ArrayList<>();
  private final List<Integer> retryAfters = new ArrayList<>();
  private Runnable onRefusal = () -> {};
  private String nextFlow = "";
  private boolean gateIsOpen = true;
  private final Gate gate =
      new Gate() {
        @Override
        public boolean isOpen() {
          return gateIsOpen;
        }

        @Override
        public void passed() {}
      };

  @Test
  void onlyTheFattestFlowIsRefused() {
    loop.setLagMillis(30);
    for (int millis = 0; millis < 20_000; millis += 5) {
      nextFlow = "item" + millis % 100;
      start(0);
      nextFlow = "sale";
      trade(5, 3);
    }
    assertThat(refusedFlows).hasSizeGreaterThan(30_000).containsOnly("sale");
  }

  @Test
  void startsWaitAtAClosedGateWithoutRaisingTheLimit() {
    gateIsOpen = false;
    trade(2_000, 1);
    assertThat(acceptedAfter).isEmpty();
    assertThat(home.limit()).isEqualTo(Budgets.DEFAULT.idleLimit());
    gateIsOpen = true;
    loop.runFor(2_000);
    assertThat(acceptedAfter).hasSize(2_000);
  }

  @Test
  void aRefusalSaysWhyTheHomeHoldsStartsAndToStayAwayForLongerTheMoreWait() {
    loop.setLagMillis(30);
    trade(10_000, 2);
    assertThat(retryAfters.getLast()).isOne();
    gateIsOpen = false;
    trade(10_000, 2);
    assertThat(retryAfters.getLast()).isEqualTo(10);
    assertThat(reasons.getLast()).isEqualTo("held");
  }

  @Test
  void aFloodKeepsAShortQueueAtTheHomeAndLeavesNoTrace() {
    loop.setLagMillis(30);
    trade(20_000, 2);
    assertThat(home.isOverloaded()).isTrue();
    assertThat(home.waiting()).as("a tenth of a second's").isLessThan(210);
    assertThat(refusedAfter.getLast()).isLessThan(1_000);
    assertThat(acceptedAfter.getLast()).isLessThan(500);

    loop.setLagMillis(0);
    trade(2_000, 1);
    assertThat(home.isOverloaded()).isFalse();
    loop.runFor(200);
    assertThat(home.memory().used(MemoryBudget.Use.WAITING_STARTS)).isZero();
    assertThat(acceptedAfter.size() + refusedAfter.size()).isEqualTo(42_000);
  }

  @Test
  void anotherNamespacesStartPassesABatchAtTheDoorAndAtTheHome() {
    loop.setLagMillis(30);
    IntStream.range(0, 5_000).forEach(_ -> start(0));
    loop.runFor(1_000);
    acceptedAfter.clear();
    start(Namespace.named("shop"), 0);
    loop.runFor(100);
    assertThat(acceptedAfter).contains(100L);
  }

  @Test
  void aBurstWidensTheWindow() {
    IntStream.range(0, 5_000).forEach(_ -> start(0));
    loop.runFor(2_000);
    assertThat(acceptedAfter).hasSize(5_000);
  }

  @Test
  void clientsThatRepeatAtOnceGetFewRefusalsForEachStart() {
    loop.setLagMillis(30);
    onRefusal = () -> loop.soon(() -> start(0));
    IntStream.range(0, 10_000).forEach(_ -> start(0));
    loop.runFor(30_000);
    assertThat(acceptedAfter).hasSize(10_000);
    assertThat(refusedAfter).hasSizeBetween(1, 40_000);
  }

  @Test
  void startsForADeadHomeLeaveRoomForOthersToWait() {
    IntStream.range(0, 100_000).forEach(_ -> start(1));
    var use = MemoryBudget.Use.WAITING_STARTS;
    assertThat(home.memory().used(use)).isBetween(1L, home.memory().share(use));

    IntStream.range(0, 1_000).forEach(_ -> start(0));
    loop.runFor(2_000);
    assertThat(acceptedAfter).hasSize(1_000);
  }

  @Test
  void aFloodIsRefusedEarlyBeforeItHasUsedUpTheRoomForWaiting() {
    var use = MemoryBudget.Use.WAITING_STARTS;
    home.memory().open(use).add(home.memory().share(use) / 2);
    loop.setLagMillis(30);
    trade(2_000, 2);
    assertThat(refusedAfter).isNotEmpty().allMatch(millis -> millis < 1_000);
  }

  @Test
  void evenAHugeFloodLeavesPartOfThatRoom() {
    loop.setLagMillis(30);
    trade(4_000, 30);
    var use = MemoryBudget.Use.WAITING_STARTS;
    assertThat(home.memory().used(use)).isLessThan(home.memory().share(use) * 3 / 4);
  }

  private void trade(long millis, int startsInAMilli) {
    for (long i = 0; i < millis; i++) {
      IntStream.range(0, startsInAMilli).forEach(_ -> start(0));
      loop.runFor(1);
    }
  }

  private void start(int shard) {
    start(Namespace.DEFAULT, shard);
  }

  /** Shard 0 takes 100 ms for a start, and no other ever answers. */
  private void start(Namespace namespace, int shard) {
    var tenant = home.tenant(namespace, Party.CLIENTS);
    long since = loop.millis();
    var flow = nextFlow;
    var window = door.to(namespace, shard).of("purchase");
    Consumer<Permit> answer =
        permit -> {
          permit.release();
          acceptedAfter.add(loop.millis() - since);
          window.answered(tenant.hasEnoughStarts(gate), "");
        };
    window.enter(
        flow,
        Door.bytesOf(100),
        new Door.Visitor() {
          @Override
          public void letIn() {
            window.sent(false);
            if (shard == 0) {
              tenant.submitStart(
                  gate,
                  10_000,
                  0,
                  0,
                  permit -> loop.after(100, () -> answer.accept(permit)),
                  _ -> {
                    window.answered(true, "held");
                    refuse("held", 1);
                  });
            }
          }

          @Override
          public void refuse(String reason, int retryAfterSeconds) {
            refusedFlows.add(flow);
            reasons.add(reason);
            retryAfters.add(retryAfterSeconds);
            refusedAfter.add(loop.millis() - since);
            onRefusal.run();
          }
        });
  }
}
