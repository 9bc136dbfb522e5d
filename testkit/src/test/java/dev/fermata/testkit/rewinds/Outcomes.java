package dev.fermata.testkit.rewinds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;

/** What the tests of rewinds expect of a run. */
public final class Outcomes {
  private Outcomes() {}

  /** Lets time pass until it is paused, and expects its status to name this deed as owed. */
  public static void assertConflict(Run run, String owed) {
    var paused = run.paused();
    assertThat(paused.getReason()).as(paused.getDetail()).isEqualTo("conflict");
    assertThat(paused.getDetail())
        .containsSubsequence("an earlier run has sent: ", owed, "Nothing was");
  }

  /** Lets time pass until it is paused, and expects that to be over a reply. */
  public static void assertDoubtsAReply(Run run) {
    var paused = run.paused();
    assertThat(paused.getReason()).as(paused.getDetail()).isEqualTo("conflict");
    assertThat(paused.getDetail()).contains(Conflicts.OVER_A_REPLY);
  }

  /** Expects a pause at what may be a reply to an earlier run, and lets the workflow have that. */
  public static void waiveTheSeal(Run run) {
    assertDoubtsAReply(run);
    run.waive();
  }

  /** Lets time pass until it is paused, and expects a match to have changed since a reply. */
  public static void assertChangedSinceAReply(Run run) {
    var paused = run.paused();
    assertThat(paused.getReason()).as(paused.getDetail()).isEqualTo("conflict");
    assertThat(paused.getDetail()).contains(Conflicts.OVER_A_CHANGE);
  }

  /** It has neither ended nor been paused so far. */
  public static void assertWaits(Run run) {
    assertThat(run.status().getPaused().getDetail()).isEmpty();
    assertThat(run.isRunning()).as("it still runs").isTrue();
  }
}
