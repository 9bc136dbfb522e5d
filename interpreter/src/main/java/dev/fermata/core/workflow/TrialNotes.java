package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the {@link Ledger} learns of a program that a migration tries. No checkpoint holds it. */
public final class TrialNotes {
  /** How many events came before the latest recorded deed that it has asked for. */
  public long lastDeedAt;

  /**
   * The timers that had ended when it asked for them. One that is held back is never used if its
   * branch loses a race in the replay, but the program has made it all the same.
   */
  final Set<ByteString> endedTimers = new HashSet<>(0);

  /** The recorded calls that it has asked for, in its own words. Long requests are cut. */
  public final Map<ByteString, Intent> madeCalls = new LinkedHashMap<>(0);

  /** Null unless the journal is another program's. */
  Patches.@Nullable Trial patches;

  /** Null unless a migration compares this run with that of another program. */
  @Nullable Steps steps;

  void stepBegins(Branch branch, @Nullable Reply reply) {
    if (steps != null) {
      steps.begin(branch, reply);
      if (patches != null) {
        patches.places.begin(branch, steps.of(branch));
      }
    }
  }

  void stepEnds(Interpreter run, Branch branch) {
    if (steps != null) {
      steps.end(branch);
      if (patches != null) {
        patches.places.end(run, branch, steps.of(branch));
      }
    }
  }
}
