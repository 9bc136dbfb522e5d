package dev.fermata.benchmarks.peers;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A comparison's result, in one screen: a table, and a last line of JSON with every point. */
record Summary(long seed, List<SystemResult> systemResults, Optional<LowerBound> floor) {
  private static final MathContext THREE_DIGITS = new MathContext(3);
  private static final int PROBLEM_CHARS = 160;

  boolean isComplete() {
    return systemResults.stream()
        .allMatch(each -> each.problems().isEmpty() && each.peak().isPresent());
  }

  void save(Path folder) throws IOException {
    var all = json();
    all.putPOJO("standings", systemResults);
    floor.ifPresent(found -> all.putPOJO("floor", found));
    Files.writeString(
        Files.createDirectories(folder).resolve("peers.json"), Json.write(all) + "\n");
    Curves.draw(json(), folder);
  }

  @Override
  public String toString() {
    var lines = new ArrayList<String>();
    for (var systemResult : systemResults) {
      systemResult.problems().stream()
          .limit(1)
          .map(problem -> problem.substring(0, Math.min(problem.length(), PROBLEM_CHARS)))
          .forEach(problem -> lines.add(systemResult.systemKind().title() + ": " + problem));
    }
    lines.add(row("", systemResult -> Optional.of(systemResult.systemKind().title())));
    lines.add(row("sustained/s", s -> s.peak().map(p -> p.rate() + (s.isBounded() ? "" : "+"))));
    lines.add(atPeak("CPU ms", point -> brief(point.cpuMillis()).toString()));
    lines.add(atPeak("ack p50/99/99.9", point -> withTail(point.figures().answerToAck())));
    lines.add(atPeak("1st call p50/99", point -> brief(point.figures().submitToFirstCall())));
    lines.add(atPeak("read p50/99", point -> brief(point.figures().reads())));
    lines.add(atPeak("driver cores", point -> "%.1f".formatted(point.driverCores())));
    lines.add(row("25/s ack p50/99", s -> s.calm().map(p -> brief(p.figures().answerToAck()))));
    lines.add(row("25/s call, read", s -> s.calm().map(Summary::otherMedians)));
    lines.add(row("problems", s -> Optional.of(Integer.toString(s.problems().size()))));
    lines.add(Json.write(json()));
    return String.join("\n", lines);
  }

  /** Each point is its rate, its p50, p99 and CPU in milliseconds, and 1 if it was sustained. */
  private ObjectNode json() {
    var json = Json.object().put("seed", seed);
    json.put("cpuRatio", advantage(SystemResult::peak, Point::cpuMillis));
    json.put("rateRatio", advantage(SystemResult::peak, point -> 1.0 / point.rate()));
    json.put(
        "waitRatio", advantage(SystemResult::calm, point -> point.figures().answerToAck().p50()));
    floor.ifPresent(
        found ->
            json.put("httpCpuMs", brief(found.http().cpuMillis()))
                .put("twoWritesMs", brief(found.twoWrites().p50())));
    var points = json.putObject("points");
    for (var systemResult : systemResults) {
      var rows = points.putArray(systemResult.systemKind().toString());
      for (var point : systemResult.points().stream().sorted(comparingLong(Point::rate)).toList()) {
        var wait = point.figures().answerToAck();
        rows.addArray()
            .add(point.rate())
            .add(brief(wait.p50()))
            .add(brief(wait.p99()))
            .add(brief(point.cpuMillis()))
            .add(point.sustained() ? 1 : 0);
      }
    }
    return json;
  }

  /** The better peer's cost over Fermata's. With a system missing, the better one is not known. */
  private @Nullable BigDecimal advantage(
      Function<SystemResult, Optional<Point>> trial, ToDoubleFunction<Point> cost) {
    var costs = new EnumMap<SystemKind, Double>(SystemKind.class);
    for (var systemResult : systemResults) {
      trial
          .apply(systemResult)
          .ifPresent(point -> costs.put(systemResult.systemKind(), cost.applyAsDouble(point)));
    }
    var ours = costs.remove(SystemKind.FERMATA);
    return ours == null || costs.size() < SystemKind.values().length - 1
        ? null
        : brief(Collections.min(costs.values()) / ours);
  }

  private String atPeak(String label, Function<Point, String> cell) {
    return row(label, systemResult -> systemResult.peak().map(cell));
  }

  private String row(String label, Function<SystemResult, Optional<String>> cell) {
    var row = new StringBuilder("%-15s".formatted(label));
    systemResults.forEach(each -> row.append(" %-14s".formatted(cell.apply(each).orElse("-"))));
    return row.toString().stripTrailing();
  }

  private static String otherMedians(Point point) {
    var figures = point.figures();
    return brief(figures.submitToFirstCall().p50()) + ", " + brief(figures.reads().p50());
  }

  private static String withTail(Latency latency) {
    return brief(latency) + "/" + brief(latency.p999());
  }

  private static String brief(Latency latency) {
    return brief(latency.p50()) + "/" + brief(latency.p99());
  }

  /** Three digits, and never an exponent. */
  private static BigDecimal brief(double value) {
    var rounded = BigDecimal.valueOf(value).round(THREE_DIGITS).stripTrailingZeros();
    return rounded.setScale(Math.max(0, rounded.scale()));
  }
}
