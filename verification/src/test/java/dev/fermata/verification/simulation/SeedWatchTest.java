package dev.fermata.verification.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SeedWatchTest {
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSeedThatSpinsIsNamedAndOneThatHasEndedIsNot() {
    var watch = new SeedWatch(Duration.ofMillis(50));

    assertThatThrownBy(
            () ->
                watch.run(
                    17,
                    _ -> {
                      while (true) {
                        watch.check();
                      }
                    }))
        .hasMessageStartingWith("Seed 17 has not ended");
    watch.check();
  }
}
