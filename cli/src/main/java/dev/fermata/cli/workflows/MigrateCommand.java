package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.client.Client;
import dev.fermata.client.Migration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "migrate",
    description = {
      "Moves running or paused workflows to the latest deploy of their type, and resumes them.",
      "Each journal is replayed on the new code first, and every recorded answer is kept. A workflow"
          + " that the new code does not follow is left as it was, and the command then fails.",
      "It is safe to interrupt this, and to run it again."
    },
    footer = {
      "%nExamples:",
      "  fermata migrate po-17",
      "  fermata migrate po-17 --to 8c41d0",
      "  fermata migrate --all --type purchase --program 3f2a9c --dry-run"
    })
public final class MigrateCommand implements Callable<Integer> {
  private static final int BATCH = 100;
  private static final int BATCHES_AT_ONCE = 4;
  private static final int MAX_TRIES = 4;
  private static final int MAX_LISTED = 1_000;
  private static final long PROGRESS_NANOS = 2_000_000_000L;

  /**
   * @param outcomes how many workflows had each outcome
   * @param problems the first of the workflows that could not be migrated
   */
  record Report(boolean dryRun, Map<String, Long> outcomes, List<Migration> problems) {}

  @ArgGroup(multiplicity = "1")
  private Selection selection = new Selection();

  @Option(
      names = "--to",
      paramLabel = "HASH",
      description =
          "The program to move them to, by the beginning of its hash: that of a ramp, or the"
              + " default one. Without this, the workflows of a ramp stay where they are.")
  private @Nullable String to;

  @Option(names = "--dry-run", description = "Only says what would happen.")
  private boolean dryRun;

  /**
   * Moves workflows that a migration would refuse. There was nothing to measure. It is off because
   * a service can then be asked twice, such as to charge a card. Turn it on once a dry run has
   * shown that the repeats do no harm. See journal/limits/T09-repeats-on-request.md.
   */
  @Option(
      names = "--allow-repeats",
      description =
          "Also moves a workflow if the new code changes a call with side effects or a timer that is open, or whose"
              + " answer its journal has not used. That call is made again, under a new key, and"
              + " the old one is cancelled. Also waives all of the workflow's missing calls.")
  private boolean allowRepeats;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  private final Map<String, Long> outcomes = new TreeMap<>();
  private final List<Migration> problems = new ArrayList<>();
  private long problemCount;
  private long reportedAt = System.nanoTime();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      selection
          .ids(client, false)
          .gather(Gatherers.windowFixed(BATCH))
          .gather(Gatherers.mapConcurrent(BATCHES_AT_ONCE, ids -> migrate(client, ids)))
          .forEachOrdered(this::count);
      output.print(new Report(dryRun, outcomes, problems), _ -> text());
      selection.requireComplete();
      return problemCount == 0 ? 0 : 1;
    }
  }

  private List<Migration> migrate(Client client, List<String> batch) {
    var results = new ArrayList<Migration>();
    var ids = batch;
    for (int tries = 1; !ids.isEmpty(); tries++) {
      var unknown = new ArrayList<String>();
      for (var result : client.admin().migrate(ids, dryRun, allowRepeats, selection.labels(), to)) {
        if (result.outcome().equals("unknown") && tries < MAX_TRIES) {
          unknown.add(result.id());
        } else {
          results.add(result);
        }
      }
      ids = unknown;
    }
    return results;
  }

  private void count(List<Migration> results) {
    for (var result : results) {
      outcomes.merge(result.outcome(), 1L, Long::sum);
      // In a bulk migration, a listed workflow may end or lose a label before it is migrated.
      boolean fine =
          switch (result.outcome()) {
            case "migrated" -> true;
            case "current" -> result.detail() == null;
            case "ended", "skipped", "not-found" -> selection.isBulk();
            default -> false;
          };
      if (!fine && ++problemCount <= MAX_LISTED) {
        problems.add(result);
      }
    }
    if (System.nanoTime() - reportedAt > PROGRESS_NANOS) {
      reportedAt = System.nanoTime();
      Output.tell("So far: %s", summary());
    }
  }

  private String text() {
    var text = new StringBuilder();
    for (var problem : problems) {
      var why = Objects.requireNonNullElse(problem.detail(), "It has ended.");
      text.append(
          "%s: %s. %s%n".formatted(Table.text(problem.id()), problem.outcome(), Table.text(why)));
    }
    if (problemCount > problems.size()) {
      text.append("And %,d more.%n".formatted(problemCount - problems.size()));
    }
    return text + summary() + (dryRun ? " Nothing was changed.\n" : "\n");
  }

  private String summary() {
    var parts = new ArrayList<String>();
    parts.add(
        "%s %,d"
            .formatted(
                dryRun ? "Would migrate" : "Migrated", outcomes.getOrDefault("migrated", 0L)));
    outcomes.forEach(
        (outcome, count) -> {
          if (!outcome.equals("migrated")) {
            var target = to == null ? "the latest deploy" : "that program";
            var words = outcome.equals("current") ? "on " + target + " already" : outcome;
            parts.add("%,d %s".formatted(count, words));
          }
        });
    return String.join("; ", parts) + ".";
  }
}
