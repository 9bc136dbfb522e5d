package dev.fermata.benchmarks.purchase;

import dev.fermata.verification.checker.Verdict;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A run's figures against their targets: printed as they come, and at the end as JSON. */
public final class Scorecard {
  private final PrintStream out;
  private final String path;
  private final Map<String, Object> figures = new LinkedHashMap<>();
  private final List<String> missed;
  private final List<Verdict> verdicts;

  public Scorecard(PrintStream out) {
    this(out, "", new ArrayList<>(), new ArrayList<>());
  }

  private Scorecard(PrintStream out, String path, List<String> missed, List<Verdict> verdicts) {
    this.out = out;
    this.path = path;
    this.missed = missed;
    this.verdicts = verdicts;
  }

  /** A part of this card, for one variant or step of the run. */
  public Scorecard section(String name) {
    say("\n" + name);
    var section = new Scorecard(out, path + name + ".", missed, verdicts);
    figures.put(name, section.figures);
    return section;
  }

  public void say(String progress) {
    out.println(progress);
  }

  public void note(String name, Latency latency) {
    add(name, latency, "");
  }

  public void note(String name, Number value) {
    add(name, rounded(value), "");
  }

  public void atMost(String name, Number value, Number target) {
    judge(name, value, value.doubleValue() <= target.doubleValue(), "at most " + rounded(target));
  }

  public void atLeast(String name, Number value, Number target) {
    judge(name, value, value.doubleValue() >= target.doubleValue(), "at least " + rounded(target));
  }

  public void checked(Verdict verdict) {
    verdicts.add(verdict);
    say("  " + verdict);
  }

  /**
   * Prints the last line, and returns the exit code: 1 if a result was wrong, 3 if only a target
   * was missed.
   */
  public int finish() {
    long violations = verdicts.stream().mapToLong(verdict -> verdict.violations().size()).sum();
    figures.put("checkedCommits", verdicts.stream().mapToLong(Verdict::commits).sum());
    figures.put("violations", violations);
    figures.put("missed", missed);
    say(Json.write(figures));
    return violations > 0 ? 1 : missed.isEmpty() ? 0 : 3;
  }

  private void judge(String name, Number value, boolean met, String target) {
    add(name, rounded(value), "target: %s   %s".formatted(target, met ? "met" : "MISSED"));
    if (!met) {
      missed.add(path + name);
    }
  }

  private void add(String name, Object value, String remark) {
    figures.put(name, value);
    say("  %-28s %-12s %s".formatted(name, value, remark).stripTrailing());
  }

  private static BigDecimal rounded(Number value) {
    var finite = Double.isFinite(value.doubleValue()) ? value.doubleValue() : Integer.MAX_VALUE;
    return BigDecimal.valueOf(finite)
        .setScale(finite == Math.rint(finite) ? 0 : 3, RoundingMode.HALF_UP);
  }

  public void note(Figures figures) {
    note("offeredPerSecond", figures.offered() / figures.window().seconds());
    note("commitsPerSecond", figures.commitsPerSecond());
    note("refused", figures.refused());
    note("answerToAckMs", figures.answerToAck());
    note("submitToFirstCallMs", figures.submitToFirstCall());
    if (figures.reads().count() > 0) {
      note("readMs", figures.reads());
    }
  }
}
