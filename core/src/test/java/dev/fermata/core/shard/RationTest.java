package dev.fermata.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.space.leader.VirtualLoop;
import org.junit.jupiter.api.Test;

class RationTest {
  private static final int MUCH = 1_000;

  private final VirtualLoop loop = new VirtualLoop(1);
  private final Ration ration = new Ration(loop);

  @Test
  void nothingIsRationedBeforeTheFirstRefusal() {
    loop.setLagMillis(30);
    assertThat(ration.hasRoom(MUCH)).isTrue();
  }

  @Test
  void aLateLaneTakesStartsOnlyWhileItHasLittleInHand() {
    loop.setLagMillis(30);
    ration.impose();
    assertThat(keepsRefusing(MUCH, 60_000)).isTrue();
    assertThat(ration.hasRoom(5)).isTrue();
  }

  @Test
  void workThatIsStuckDoesNotShutAPunctualLaneForEver() {
    ration.impose();
    assertThat(keepsRefusing(MUCH, 10_000)).isFalse();
  }

  @Test
  void itEndsWhenNobodyHasBeenRefusedForASecond() {
    loop.setLagMillis(30);
    ration.impose();
    loop.runFor(1_000);
    assertThat(ration.hasRoom(MUCH)).isTrue();
  }

  private boolean keepsRefusing(int inHand, long millis) {
    for (long end = loop.millis() + millis; loop.millis() < end; loop.runFor(10)) {
      if (ration.hasRoom(inHand)) {
        return false;
      }
      ration.impose();
    }
    return true;
  }
}
