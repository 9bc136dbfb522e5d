package dev.fermata.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchWindowTest {
  private final BatchWindow batchWindow = new BatchWindow();

  private long after(int looks, double use) {
    for (int look = 0; look < looks; look++) {
      batchWindow.addSample(use);
    }
    return batchWindow.turnNanos();
  }

  @Test
  void aLightlyLoadedNodeHasNoWindowEvenAfterOneBurst() {
    assertThat(after(50, 0.05)).isZero();
    assertThat(after(13, 0.8)).isZero();
  }

  @Test
  void theWindowGrowsWithTheLoadUpToALimitAndEndsWithIt() {
    long some = after(50, 0.43);
    long most = after(50, 0.6);
    assertThat(some).isPositive().isLessThan(most);
    assertThat(after(50, 1)).isEqualTo(most);
    assertThat(after(10, 0)).isZero();
  }

  @Test
  void aSyncsWindowGoesOnGrowingUpToALimit() {
    after(50, 0.55);
    long half = batchWindow.syncNanos();
    after(50, 0.8);
    long most = batchWindow.syncNanos();
    assertThat(half).isGreaterThan(batchWindow.turnNanos()).isLessThan(most);
    after(200, 1.01);
    assertThat(batchWindow.syncNanos()).isEqualTo(most);
    after(10, 0);
    assertThat(batchWindow.syncNanos()).isZero();
  }

  @Test
  void aNodeStaysNearlyFullAtAUseThatWouldNotMakeItSo() {
    after(50, 0.6);
    assertThat(batchWindow.isNearlyFull()).isFalse();
    after(50, 0.8);
    after(50, 0.6);
    assertThat(batchWindow.isNearlyFull()).isTrue();
    after(50, 0.45);
    assertThat(batchWindow.isNearlyFull()).isFalse();
  }

  @Test
  void spareCoresShortenTheWindowButNotTheWriteDelay() {
    var roomy = new BatchWindow(4);
    for (int look = 0; look < 50; look++) {
      roomy.addSample(1);
    }

    assertThat(roomy.turnNanos()).isEqualTo(after(50, 1) / 2);
    assertThat(roomy.writeDelayMillis()).isEqualTo(batchWindow.writeDelayMillis()).isPositive();
  }
}
