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
  @TempDir private Path scratch;

  @Test
  @Execution(CONCURRENT)
  @KnownBug(number = 66, failsWith = "cannot be read for", always = false)
  void aShardOutlivesDamageOnEachReplica() throws Exception {
    Reproduction.run(scratch, "damage_on_each_replica.py");
  }
}
