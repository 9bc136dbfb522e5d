package dev.fermata.suite;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Chooses the classes, runs them, and exits with 0 only if every one of them passed. */
@Command(name = "fermata test", description = "Runs the tests side by side, the longest first.")
public final class Suite implements Callable<Integer> {
  private static final int QUICK_SECONDS = 10;
  private static final int QUICK_SEEDS = 100;

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  @Option(
      names = "--quick",
      description = "Only the short classes of modules that a change affects, and 100 seeds.")
  boolean quick;

  @Option(names = "--record", description = "Saves the classes' times in suite/times.tsv.")
  boolean record;

  @Option(
      names = "--without",
      paramLabel = "PATTERN",
      description = "Leaves out the classes or modules that this matches.")
  List<String> without = new ArrayList<>();

  @Parameters(
      paramLabel = "PATTERN",
      description = "Classes or modules, such as SpaceIT, core or '.*Rewind.*'. By default, all.")
  List<String> patterns = new ArrayList<>();

  private final Path root = Path.of(System.getProperty("fermata.home")).toAbsolutePath();

  public static void main(String[] arguments) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroy)));
    System.exit(new CommandLine(new Suite()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    var started = FileTime.from(Instant.now());
    var timesFile = root.resolve("suite/times.tsv");
    var times = Times.read(timesFile);
    var modules = MavenModule.allIn(root).stream().filter(it -> !quick || it.hasChanged()).toList();
    var all = modules.stream().flatMap(module -> module.testClasses().stream()).toList();
    for (var pattern : patterns) {
      if (all.stream().noneMatch(test -> matches(pattern, test))) {
        System.err.println("No class or module of tests matches " + pattern + ".");
        return 2;
      }
    }
    var report = run(Job.plan(all.stream().filter(it -> isChosen(it, times)).toList(), times));
    if (record) {
      var recorded = new HashMap<>(times.secondsById());
      recorded.putAll(report.times().secondsById());
      recorded.keySet().retainAll(all.stream().map(TestClass::id).toList());
      new Times(recorded).write(timesFile);
    }
    if (!report.close()) {
      return 1;
    }
    if (quick) {
      if (modules.stream().anyMatch(it -> it.name().equals("verification")) && !seedsPass()) {
        return 1;
      }
      for (var module : modules) {
        module.notePassed(started);
      }
    }
    return 0;
  }

  private boolean isChosen(TestClass test, Times times) {
    return (!quick || (!test.isIntegration() && times.of(test) < QUICK_SECONDS))
        && (patterns.isEmpty() || patterns.stream().anyMatch(it -> matches(it, test)))
        && without.stream().noneMatch(it -> matches(it, test));
  }

  private static boolean matches(String pattern, TestClass test) {
    return List.of(test.simpleName(), test.name(), test.id(), test.module().name()).stream()
        .anyMatch(name -> name.matches(pattern));
  }

  private Report run(List<Job> jobs) throws IOException, InterruptedException, ExecutionException {
    var outputs = root.resolve("target/suite");
    var forks = new Forks(root, outputs);
    if (!forks.hasNamespaces()) {
      System.out.println("This machine allows no network namespaces, so classes run in turn.");
    }
    var skips = AllowedSkips.read(root.resolve("suite/skips.tsv"), System.getenv("CI") != null);
    var report = new Report(System.out, skips);
    new Scheduler(Runtime.getRuntime().availableProcessors(), forks.hasNamespaces())
        .run(
            jobs,
            (job, ownedCores) -> {
              Forks.remove(forks.folderOf(job));
              var results = forks.run(job, ownedCores);
              job.classes().forEach(test -> report.add(test, results, forks.folderOf(job)));
            });
    return report;
  }

  private boolean seedsPass() throws IOException, InterruptedException {
    var launcher = root.resolve("fermata").toString();
    var simulate = new ProcessBuilder(launcher, "simulate", "--seeds=" + QUICK_SEEDS);
    return simulate.inheritIO().start().waitFor() == 0;
  }
}
