package dev.fermata.testkit.values;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.TestCluster;
import org.junit.jupiter.api.Test;

class BundledAnnotationsTest {
  @Test
  void aDeployRefusesThem() {
    assertThatThrownBy(
            () -> TestCluster.of(Bundles.class).start("discount", new Bundles.Bundled(1)))
        .hasMessageContaining("Snake on Bundled");
  }
}
