package dev.fermata.cli.workflows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.tuple.TimedIds;
import java.util.HashSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WorkflowIdTest {
  @Test
  void aNewIdHasATimeThatTheClusterCanRead() {
    var seen = new HashSet<String>();
    for (int i = 0; i < 1_000; i++) {
      long before = System.currentTimeMillis();
      var id = new WorkflowId().begin(Function.identity());

      assertThat(TimedIds.wallMillisOf(TimedIds.uuidOf(id)))
          .isBetween(before, System.currentTimeMillis());
      assertThat(seen.add(id)).isTrue();
    }
  }
}
