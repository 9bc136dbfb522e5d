package dev.fermata.benchmarks.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import java.util.List;
import org.junit.jupiter.api.Test;

class CombinedReportTest {

  @Test
  void aStepIsMeasuredOnlyWhileEveryShareHeldItsRate() {
    var merged = new History();
    List.of(new Window(0, 100), new Window(100, 200)).forEach(merged::add);
    List.of(new Window(10, 110), new Window(110, 210)).forEach(merged::add);

    assertThat(new CombinedReport(merged).commonWindows())
        .containsExactly(new Window(10, 100), new Window(110, 200));
  }
}
