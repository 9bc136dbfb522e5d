package dev.fermata.core.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Loop;
import dev.fermata.core.space.leader.VirtualLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CrowdsTest {
  private static final int HOT = 1;
  private static final int COLD = 2;

  private final VirtualLoop loop = new VirtualLoop(1);
  private final Crowds crowds = new Crowds(loop);
  private final Set<String> admitted = new HashSet<>();
  private Loop.Timer trade = () -> {};

  @BeforeEach
  void otherTradeGoesOn() {
    loop.every(100, crowds::tick);
    trade = loop.every(100, () -> crowds.admit("bystander", () -> {}));
    loop.runFor(200);
  }

  @Test
  void aCrowdThatIsInNobodysWayDoesNotWait() {
    trade.cancel();
    loop.runFor(3_000);
    rush(5_000);
    assertThat(admitted).hasSize(5_000);
  }

  @Test
  void briskTradeInOneChannelStopsWaitingOnceItIsUsual() {
    for (int n = 0; n < 20_000; n++) {
      answer("w" + n, List.of(HOT));
      assertThat(n < 8_000 || admitted.contains("w" + n)).as("w%d passes", n).isTrue();
      loop.runFor(n % 10 == 9 ? 5 : 0);
    }
  }

  @Test
  void aCrowdIsSpreadEvenlyAndIsThroughInTime() {
    rush(5_000);
    loop.runFor(600);
    assertThat(admitted.size()).isBetween(2_400, 2_600);
    loop.runFor(610);
    assertThat(admitted).hasSize(5_000);
  }

  @Test
  void aSmallCrowdIsThroughSooner() {
    rush(50);
    loop.runFor(100);
    assertThat(admitted).hasSize(50);
  }

  @Test
  void oneHomesShareOfALargeCrowdIsNotHurried() {
    rush(300);
    loop.runFor(600);
    assertThat(admitted.size()).isBetween(140, 160);
  }

  @Test
  void othersPassACrowd() {
    rush(1_000);
    answer("of another channel", List.of(COLD));
    answer("awake", List.of());
    assertThat(admitted).contains("of another channel", "awake");
  }

  @Test
  void oneSharedChannelMakesACrowd() {
    for (int n = 0; n < 1_000; n++) {
      answer("w" + n, List.of(100 + n, HOT));
    }
    assertThat(admitted).hasSizeLessThan(10);
  }

  @Test
  void steadyTradeInOneChannelNeverWaits() {
    for (int n = 0; n < 1_000; n++) {
      answer("w" + n, List.of(HOT));
      assertThat(admitted).contains("w" + n);
      loop.runFor(n % 3 == 2 ? 6 : 0);
    }
  }

  @Test
  void aChannelCoolsDownOnceItsCrowdIsThrough() {
    rush(50_000);
    loop.runFor(1_300);
    answer("late", List.of(HOT));
    assertThat(admitted).contains("late");
  }

  @Test
  void aLeaderThatHasFallenLetsNobodyIn() {
    rush(1_000);
    crowds.close();
    loop.runFor(1_000);
    assertThat(admitted).hasSizeLessThan(10);
  }

  private void rush(int size) {
    for (int n = 0; n < size; n++) {
      answer("w" + n, List.of(HOT));
    }
  }

  private void answer(String workflow, List<Integer> interests) {
    crowds.note(workflow, interests);
    crowds.admit(workflow, () -> admitted.add(workflow));
  }
}
