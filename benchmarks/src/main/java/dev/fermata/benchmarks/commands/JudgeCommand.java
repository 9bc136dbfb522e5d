package dev.fermata.benchmarks.commands;

import dev.fermata.benchmarks.distributed.CombinedReport;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.checker.Limits;
import dev.fermata.verification.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "judge",
    description = "Merges recorded histories, checks them, and prints their figures.",
    footer = {
      "%nExample, a load from many machines:",
      "  fermata stubs --host S --cluster URLS --history stubs.history     on one machine",
      "  fermata deploy ...                                                as the stubs print it",
      "  fermata load --cluster URLS --clock http://S:7000 --market m1 ... on each driver, at once",
      "  fermata judge FOLDER                                              with all the histories"
    })
final class JudgeCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "PATH", description = "*.history files, or folders.")
  List<Path> paths = new ArrayList<>();

  @Option(names = "--min-commits", description = "A run with fewer proves nothing, and fails.")
  long minCommits = 100;

  @Option(names = "--clock-error-ms", description = "How far the recorders' clocks may differ.")
  long clockErrorMillis = 2;

  @Option(names = "--waits", paramLabel = "CSV", description = "Lists each purchase's wait here.")
  @Nullable Path waits;

  @Option(names = "--shards", description = "The cluster's, so that --waits can name those used.")
  int shards = 8;

  @Override
  public Integer call() throws IOException {
    var card = new Scorecard(System.out);
    var limits = Limits.atLeast(minCommits).withClockError(Duration.ofMillis(clockErrorMillis));
    var combinedReport = new CombinedReport(HistoryFile.read(paths));
    if (waits != null) {
      combinedReport.writeWaits(waits, shards);
    }
    combinedReport.judge(limits, card);
    return card.finish();
  }
}
