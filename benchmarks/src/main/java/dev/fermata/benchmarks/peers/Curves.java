package dev.fermata.benchmarks.peers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.plot.Svg;
import dev.fermata.verification.plot.Svg.Anchor;
import dev.fermata.verification.plot.Svg.Spot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One figure of every system against its load, on logarithmic axes. */
public final class Curves {
  private static final int LEFT = 70;
  private static final int TOP = 50;
  private static final int WIDTH = 620;
  private static final int HEIGHT = 300;
  private static final int LEGEND_STEP = 70;
  private static final String INK = "#222";
  private static final String GRID = "#ddd";
  private static final List<Integer> RATES = List.of(10, 30, 100, 300, 1000, 3000, 10_000, 30_000);

  // The places in a point.
  private static final int RATE = 0;
  private static final int P50 = 1;
  private static final int P99 = 2;
  private static final int CPU = 3;
  private static final int SUSTAINED = 4;

  private final Svg svg = new Svg(LEFT + WIDTH + 30, TOP + HEIGHT + 50);
  private final List<String> millis;

  private Curves(List<String> millis) {
    this.millis = millis;
  }

  /** Draws the plots again, from a file that ends with a comparison's line of JSON. */
  public static void redraw(Path file, Path folder) throws IOException {
    var last = Files.readString(file).strip().lines().reduce((_, later) -> later).orElse("");
    if (!last.startsWith("{") || !Json.parse(last).has("points")) {
      throw new IllegalArgumentException(
          file + " has no points. Give a peers.json, or the output of 'bench --peers'.");
    }
    draw(Json.parse(last), Files.createDirectories(folder));
  }

  static void draw(JsonNode summary, Path folder) throws IOException {
    var points = summary.path("points");
    var waits = List.of("1", "10", "100", "1000", "10000");
    var costs = List.of("0.1", "1", "10", "100", "1000");
    Files.writeString(
        folder.resolve("peers-p50.svg"),
        new Curves(waits).of("Answer-to-ack, median", points, P50));
    Files.writeString(
        folder.resolve("peers-p99.svg"), new Curves(waits).of("Answer-to-ack, p99", points, P99));
    Files.writeString(
        folder.resolve("peers-cpu.svg"), new Curves(costs).of("CPU a purchase", points, CPU));
  }

  private String of(String title, JsonNode points, int figure) {
    svg.text(
        LEFT, 20, Anchor.START, INK, title + ". A hollow dot is a rate that was not sustained.");
    drawAxes();
    int legend = LEFT;
    for (var systemKind : SystemKind.values()) {
      if (points.has(systemKind.toString())) {
        svg.text(legend, 38, Anchor.START, colour(systemKind), systemKind.title());
        legend += LEGEND_STEP;
        drawCurve(colour(systemKind), points.path(systemKind.toString()), figure);
      }
    }
    return svg.toString();
  }

  private void drawAxes() {
    for (var label : millis) {
      double y = y(Double.parseDouble(label));
      svg.line(GRID, List.of(new Spot(LEFT, y), new Spot(LEFT + WIDTH, y)));
      svg.text(LEFT - 6, y + 4, Anchor.END, INK, label + " ms");
    }
    for (int rate : RATES) {
      svg.line(GRID, List.of(new Spot(x(rate), TOP), new Spot(x(rate), TOP + HEIGHT)));
      svg.text(x(rate), TOP + HEIGHT + 18, Anchor.MIDDLE, INK, Integer.toString(rate));
    }
    svg.text(
        LEFT + WIDTH / 2.0, TOP + HEIGHT + 40, Anchor.MIDDLE, INK, "Purchases offered a second");
  }

  private void drawCurve(String colour, JsonNode points, int figure) {
    svg.line(colour, points.valueStream().map(point -> spot(point, figure)).toList());
    for (var point : points) {
      svg.dot(spot(point, figure), colour, point.path(SUSTAINED).asBoolean() ? colour : "white");
    }
  }

  private Spot spot(JsonNode point, int figure) {
    return new Spot(x(point.path(RATE).asDouble()), y(point.path(figure).asDouble()));
  }

  private static double x(double rate) {
    return LEFT + WIDTH * share(rate, RATES.getFirst(), RATES.getLast());
  }

  private double y(double value) {
    double least = Double.parseDouble(millis.getFirst());
    return TOP + HEIGHT * (1 - share(value, least, Double.parseDouble(millis.getLast())));
  }

  private static double share(double value, double least, double most) {
    return Math.clamp(Math.log(value / least) / Math.log(most / least), 0, 1);
  }

  private static String colour(SystemKind systemKind) {
    return switch (systemKind) {
      case FERMATA -> "#1f5fa8";
      case RESTATE -> "#c0392b";
      case DBOS -> "#b9770e";
    };
  }
}
