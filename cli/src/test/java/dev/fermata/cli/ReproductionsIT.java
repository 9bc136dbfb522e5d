package dev.fermata.cli;

import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/**
 * Bugs that need real nodes to show. Each script says at its top what it does. The methods run side
 * by side, but the class runs alone, so that its load disturbs no other test.
 */
class ReproductionsIT {
  @TempDir private Path scratch;

  @Test
  @Execution(CONCURRENT)
  void aThawedNodeUndoesNoLaterRequest() throws Exception {
    Reproduction.run(scratch, "late_admin_requests.py");
  }

  @Test
  @Execution(CONCURRENT)
  void aShardOutlivesDamageOnEachReplica() throws Exception {
    Reproduction.run(scratch, "damage_on_each_replica.py");
  }

  @Test
  @Execution(CONCURRENT)
  void otherClientsCommitBesideAWorkflowThatKeepsStartingSuccessors() throws Exception {
    Reproduction.run(scratch, "many_successors.py");
  }

  @Test
  @Execution(CONCURRENT)
  void noOnceCallIsLostOrDoubledThroughReloadsAndRestartsOfEitherSide() throws Exception {
    Reproduction.run(scratch, "once_calls_through_restarts.py");
  }
}
