package dev.fermata.cli;

import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import dev.fermata.verification.known.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/**
 * The README's known issues that need real nodes. Each script says at its top what it does. The
 * methods run side by side, but the class runs alone, so that its load disturbs no other test.
 */
class KnownBugsIT {
  private static final String OUT_OF_MEMORY = "ran out of memory and exited";

  @TempDir private Path scratch;

  @Test
  @Execution(CONCURRENT)
  @KnownBug(number = 41, failsWith = OUT_OF_MEMORY, always = false)
  void waitingWorkflowsFitTheHeap() throws Exception {
    Reproduction.run(scratch, "waiting_claims.py");
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(number = 42, failsWith = OUT_OF_MEMORY, always = false)
  void healthyNodesOutliveAShardsOutage() throws Exception {
    Reproduction.run(scratch, "outage_backlog.py");
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(number = 45, failsWith = OUT_OF_MEMORY, always = false)
  void aNodeOutlivesReadsOfLargeStatuses() throws Exception {
    Reproduction.run(scratch, "large_inputs_wake.py");
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(number = 48, failsWith = OUT_OF_MEMORY, always = false)
  void largeAnswersFitTheHeap() throws Exception {
    Reproduction.run(scratch, "large_answers.py");
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(number = 49, failsWith = OUT_OF_MEMORY, always = false)
  void largeSuccessorsFitTheHeap() throws Exception {
    Reproduction.run(scratch, "large_successors.py");
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(number = 50, failsWith = OUT_OF_MEMORY, always = false)
  void sleepingWorkflowsFitTheHeap() throws Exception {
    Reproduction.run(scratch, "small_hoards.py");
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(number = 66, failsWith = "cannot be read for", always = false)
  void aShardOutlivesDamageOnEachReplica() throws Exception {
    Reproduction.run(scratch, "damage_on_each_replica.py");
  }
}
