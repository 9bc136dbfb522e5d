package dev.fermata.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LanePinningTest {
  private static final Set<Integer> ALL = Set.of(0, 1, 2, 3);

  private final FakeMachine machine = new FakeMachine();
  private final LanePinning pinning = new LanePinning(machine);

  private static final class FakeMachine implements LanePinning.Machine {
    Set<Integer> allowed = ALL;
    double unpinnedWait = 0.25;
    double pinnedWait = 0.02;
    double idleShare = 0.3;
    boolean lacksDescriptors;
    boolean busy;
    List<Integer> claimed = List.of();
    List<Integer> lanes = List.of();
    Set<Integer> others = ALL;

    @Override
    public Set<Integer> allowedCores() {
      return allowed;
    }

    @Override
    public double worstWait() throws IOException {
      if (lacksDescriptors) {
        throw new IOException("Too many open files");
      }
      return lanes.isEmpty() ? unpinnedWait : pinnedWait;
    }

    @Override
    public double idleShare(Set<Integer> cores) {
      return idleShare;
    }

    @Override
    public List<Integer> claim(Set<Integer> cores) {
      claimed = cores.stream().sorted().limit(3).toList();
      return claimed;
    }

    @Override
    public Set<Integer> unclaimed(Set<Integer> cores) {
      var free = new HashSet<>(cores);
      claimed.forEach(free::remove);
      return free;
    }

    @Override
    public void release() {
      claimed = List.of();
    }

    @Override
    public void showBusy(boolean busy) {
      this.busy = busy;
    }

    @Override
    public boolean isAnyNodeBusy() {
      return busy;
    }

    @Override
    public void place(List<Integer> laneCores, Set<Integer> otherCores) {
      lanes = laneCores;
      others = otherCores;
    }
  }

  private void stayBusy(int periods) {
    for (int period = 0; period < periods; period++) {
      pinning.step(true);
    }
  }

  private void assertUnpinned() {
    assertThat(machine.lanes).isEmpty();
    assertThat(machine.claimed).isEmpty();
    assertThat(machine.others).isEqualTo(machine.allowed);
  }

  @Test
  void lanesThatWaitGetCoresOfTheirOwnForAsLongAsTheNodeIsBusy() {
    stayBusy(50);
    assertThat(machine.lanes).containsExactly(0, 1, 2);
    assertThat(machine.others).containsExactly(3);

    pinning.step(false);
    assertUnpinned();
  }

  @Test
  void aNodeThatWarmsUpKeepsToItsShareOnceANeighbourIsBusyAndOffItsPinnedLanes() throws Exception {
    List<Runnable> neighbour =
        List.of(() -> {}, () -> machine.busy = true, () -> machine.claimed = List.of(0), () -> {});
    var placed = new ArrayList<Set<Integer>>();
    new WarmupCores(machine, 2)
        .confineWhile(
            () -> {
              neighbour.get(placed.size()).run();
              placed.add(machine.others);
              return placed.size() < neighbour.size();
            });

    assertThat(placed).containsExactly(ALL, ALL, Set.of(0, 1), Set.of(1, 2));
    assertThat(machine.others).isEqualTo(ALL);
  }

  @Test
  void aNodeShowsThatItIsBusyEvenIfItsLanesAreNotPinned() {
    machine.unpinnedWait = 0.01;
    stayBusy(1);
    assertThat(machine.busy).isTrue();

    pinning.step(false);
    assertThat(machine.busy).isFalse();
  }

  @Test
  void lanesThatDoNotWaitAreLeftAlone() {
    machine.unpinnedWait = 0.01;
    stayBusy(1);
    assertUnpinned();
  }

  @Test
  void onCoresThatOthersUseATrialEndsAtOnceAndTheNextOneWaits() {
    machine.pinnedWait = 0.5;
    stayBusy(1);
    assertThat(machine.lanes).isNotEmpty();
    for (int period = 0; period < LanePinning.PERIODS_BETWEEN_TRIALS; period++) {
      stayBusy(1);
      assertUnpinned();
    }
    stayBusy(1);
    assertThat(machine.lanes).isNotEmpty();
  }

  @Test
  void aLaneDoesNotStayOnABusyCoreBecauseItOnceWaitedLonger() {
    machine.unpinnedWait = 3;
    machine.pinnedWait = 0.8;
    stayBusy(2);
    assertUnpinned();
  }

  @Test
  void otherThreadsThatFillTheirCoreGetAllCoresForAWhile() {
    machine.idleShare = 0;
    stayBusy(LanePinning.FULL_PERIODS_BEFORE_SPILLING);
    assertThat(machine.others).containsExactly(3);
    stayBusy(1);
    assertThat(machine.others).isEqualTo(ALL);
    assertThat(machine.lanes).isNotEmpty();

    stayBusy(LanePinning.PERIODS_BETWEEN_TRIALS);
    assertThat(machine.others).containsExactly(3);
  }

  @Test
  void anOperatorsChangeOfCoresIsFollowed() {
    stayBusy(5);
    machine.allowed = Set.of(4, 5, 6, 7);
    stayBusy(1);
    assertUnpinned();
    stayBusy(LanePinning.PERIODS_BETWEEN_TRIALS);
    assertThat(machine.lanes).containsExactly(4, 5, 6);
  }

  @Test
  void aNodeThatCannotMeasureUnpinsItsLanes() {
    stayBusy(5);
    machine.lacksDescriptors = true;
    stayBusy(1);
    assertUnpinned();
  }
}
