package dev.fermata.verification.plot;

import dev.fermata.stubs.Due;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Read;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.WorkflowHistory;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The throughput and latency of a market's purchases in a window of time. All of it is computed
 * from the history, so the figures of many machines can be merged. A purchase belongs to the window
 * in which its approval was due. Its wait runs from then, even if the approval was sent later,
 * which avoids coordinated omission.
 *
 * @param ended the outcomes that were seen in the window, whenever they were due
 */
public record Figures(
    Window window,
    long offered,
    long refused,
    long ended,
    long committed,
    Latency answerToAck,
    Latency submitToFirstCall,
    Latency reads) {

  public static Figures of(History history, Window window) {
    var due = dueIn(history, window);
    var accepted = due.stream().filter(story -> !story.refused()).toList();
    var seen =
        history.stories().stream()
            .filter(story -> Due.of(story.id()).isPresent())
            .flatMap(story -> story.outcome().stream())
            .filter(outcome -> window.contains(outcome.seenAt()))
            .toList();
    var reads = history.all(Read.class).stream().filter(read -> window.contains(read.beganAt()));
    return new Figures(
        window,
        due.size(),
        due.size() - accepted.size(),
        seen.size(),
        seen.stream().filter(Outcome::committed).count(),
        Latency.of(accepted.stream().mapToLong(Figures::answerToAck)),
        Latency.of(accepted.stream().flatMapToLong(Figures::submitToFirstCall)),
        Latency.of(reads.mapToLong(read -> read.endedAt() - read.beganAt())));
  }

  public static List<WorkflowHistory> dueIn(History history, Window window) {
    return history.stories().stream()
        .filter(story -> Due.of(story.id()).stream().anyMatch(window::contains))
        .toList();
  }

  /** The microseconds from when a market's purchase had its approval due to its outcome. */
  public static long answerToAck(WorkflowHistory story) {
    long due = Due.of(story.id()).orElseThrow();
    return story.outcome().map(outcome -> outcome.seenAt() - due).orElse(Latency.NEVER_MICROS);
  }

  public double commitsPerSecond() {
    return committed / window.seconds();
  }

  /** Whether the cluster refused nothing and kept the wait within this limit. */
  public boolean isSustained(double p99Millis) {
    return offered > 0 && refused == 0 && answerToAck.p99() <= p99Millis;
  }

  private static LongStream submitToFirstCall(WorkflowHistory story) {
    var calls = story.calls();
    return story.submission().stream()
        .filter(_ -> !calls.isEmpty())
        .mapToLong(submission -> calls.getFirst().arrivedAt() - submission.beganAt());
  }
}
