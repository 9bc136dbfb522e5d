package dev.fermata.node.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.continuations.runtime.Location;
import org.junit.jupiter.api.Test;

class StackSampleTest {
  /** All workflows share it, and a fork halts if its joiner's entry has been lost. */
  @Test
  void aThreadIsNotForcedWhileItChangesTheTableOfJoiners() {
    StackTraceElement[] stack = {
      new StackTraceElement("java.util.WeakHashMap", "transfer", null, 1),
      new StackTraceElement("java.util.Collections$SynchronizedMap", "put", null, 1),
      new StackTraceElement("dev.fermata.continuations.library.Joiners", "made", null, 1),
      new StackTraceElement(Location.LOADER_NAME, null, null, "Job", "run", "Job.java", 1)
    };

    assertThat(StackSample.of(stack)).isEqualTo(StackSample.SHARED_STATE);
  }
}
