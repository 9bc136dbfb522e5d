package dev.fermata.benchmarks.distributed;

import static java.util.Comparator.comparingLong;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.core.rpc.Groups;
import dev.fermata.stubs.Due;
import dev.fermata.verification.checker.Checker;
import dev.fermata.verification.checker.Limits;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Reply;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.history.WorkflowHistory;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The figures and the verdict of all shares together. */
public record CombinedReport(History merged) {

  public void judge(Limits limits, Scorecard card) {
    int step = 0;
    for (var window : commonWindows()) {
      var section = card.section("step" + ++step);
      section.note("beganAtSeconds", window.beganAt() / 1e6);
      section.note("seconds", window.seconds());
      section.note(Figures.of(merged, window));
    }
    noteCrowd(card);
    card.checked(Checker.check(merged, limits));
  }

  /**
   * Writes a line for each traded purchase that was accepted, with the shards that it needed, so
   * that a fault's victims can be told from its bystanders.
   */
  public void writeWaits(Path csv, int shards) throws IOException {
    var lines =
        List.copyOf(merged.stories()).parallelStream()
            .filter(story -> Due.of(story.id()).isPresent() && !story.refused())
            .filter(story -> story.submission().isPresent()) // The checker reports the others.
            .map(story -> waitOf(story, shards))
            .toList();
    var heading = Stream.of("dueMillis,answerToAckMicros,home,itemShard,buyerShard");
    Files.write(csv, Stream.concat(heading, lines.stream()).toList());
  }

  /** The times in which all shares were holding the same rate. */
  List<Window> commonWindows() {
    var common = new ArrayList<Window>();
    var all = merged.all(Window.class).stream().sorted(comparingLong(Window::beganAt)).toList();
    for (var next : all) {
      long middle = next.beganAt() + (next.endedAt() - next.beganAt()) / 2;
      if (!common.isEmpty() && common.getLast().contains(middle)) {
        long endedAt = Math.min(common.removeLast().endedAt(), next.endedAt());
        common.add(new Window(next.beganAt(), endedAt));
      } else {
        common.add(next);
      }
    }
    return common;
  }

  private void noteCrowd(Scorecard card) {
    var crowd =
        merged.stories().stream()
            .filter(story -> Due.of(story.id()).isEmpty() && !story.replies().isEmpty())
            .toList();
    if (crowd.isEmpty()) {
      return;
    }
    var sent =
        crowd.stream()
            .flatMap(s -> s.replies().stream())
            .mapToLong(Reply::sentAt)
            .summaryStatistics();
    var seen =
        crowd.stream()
            .flatMap(s -> s.outcome().stream())
            .mapToLong(Outcome::seenAt)
            .summaryStatistics();
    var section = card.section("crowd");
    section.note("workflows", crowd.size());
    section.note("answers", sent.getCount());
    section.note("ended", seen.getCount());
    section.note("releasedAtSeconds", sent.getMin() / 1e6);
    section.note("settledSeconds", new Window(sent.getMin(), seen.getMax()).seconds());
  }

  private static String waitOf(WorkflowHistory story, int shards) {
    var purchase = Json.parse(story.submission().orElseThrow().input(), Purchase.class);
    return "%d,%d,%d,%d,%d"
        .formatted(
            Due.of(story.id()).orElseThrow() / 1000,
            Figures.answerToAck(story),
            Groups.shardOf(story.id(), shards),
            Groups.shardOf(purchase.lines().getFirst().item(), shards),
            Groups.shardOf(purchase.buyer(), shards));
  }
}
