package dev.fermata.verification.chaos;

import dev.fermata.verification.chaos.Timeline.Impact;
import dev.fermata.verification.checker.Verdict;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The report of a fault test: its faults, latencies and the checker's verdict. */
public final class Report {
  private final long seed;
  private final long purchases;
  private final Timeline timeline;
  private final Verdict verdict;
  private final List<Impact> impacts;

  Report(long seed, long purchases, Timeline timeline, Verdict verdict) {
    this.seed = seed;
    this.purchases = purchases;
    this.timeline = timeline;
    this.verdict = verdict;
    this.impacts = timeline.impacts();
  }

  public boolean passed() {
    return verdict.passed() && faultsHit();
  }

  /** Writes the report and its plot into a folder, and returns the report's file. */
  public Path writeTo(Path folder) throws IOException {
    Files.createDirectories(folder);
    Files.writeString(folder.resolve("latency.svg"), Plot.of(timeline).toString());
    return Files.writeString(
        folder.resolve("report.md"),
        """
        # Chaos: %s

        ```text
        %s
        ```

        ![Answer to ack against the faults](latency.svg)

        The waits are those of the committed purchases whose approval was due during the fault.

        | # | At (s) | For (s) | Fault | Reads unanswered | New leaders | Commits | Median wait (ms) | Longest (ms) |
        | --: | --: | --: | --- | --: | --: | --: | --: | --: |
        %s"""
            .formatted(passed() ? "passed" : "FAILED", this, rows()));
  }

  @Override
  public String toString() {
    return """
    %,d purchases in %.0f s, seed %d.
    %d faults, of which %d were seen to hit%s. Groups lost their majority %d times.
    %s"""
        .formatted(
            purchases,
            timeline.window().seconds(),
            seed,
            impacts.size(),
            hits(),
            faultsHit() ? "" : ": TOO FEW, or none cost a leader, so the run proves nothing",
            timeline.losses().size(),
            verdict);
  }

  /**
   * Whether the faults had a visible effect. Some rightly have none, such as one broken link that
   * is bypassed.
   */
  private boolean faultsHit() {
    return 2 * hits() > impacts.size() && impacts.stream().anyMatch(i -> i.newLeaders() > 0);
  }

  private long hits() {
    return impacts.stream().filter(Impact::hit).count();
  }

  private String rows() {
    var rows = new StringBuilder();
    int number = 0;
    for (var impact : impacts) {
      var fault = impact.fault();
      rows.append(
          "| %d | %.1f | %.1f | %s | %d | %d | %,d | %,.0f | %,.0f |\n"
              .formatted(
                  ++number,
                  timeline.secondsTo(fault.beganAt()),
                  new Window(fault.beganAt(), fault.endedAt()).seconds(),
                  fault.description(),
                  impact.unansweredReads(),
                  impact.newLeaders(),
                  impact.answerToAck().count(),
                  impact.answerToAck().p50(),
                  impact.answerToAck().max()));
    }
    return rows.toString();
  }
}
