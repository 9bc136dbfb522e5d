package dev.fermata.proving.chaos;

import dev.fermata.proving.bench.Latency;
import dev.fermata.proving.history.Event.Fault;
import dev.fermata.proving.history.Event.Window;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Answer-to-ack on a logarithmic scale, over bands that are numbered as the report's faults. */
final class Plot {
  private static final int LEFT = 60;
  private static final int TOP = 50;
  private static final int WIDTH = 1200;
  private static final int HEIGHT = 300;
  private static final int POINTS = 400;
  private static final List<String> DECADES =
      List.of("1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s");

  private final Timeline timeline;
  private final StringBuilder svg = new StringBuilder();

  private Plot(Timeline timeline) {
    this.timeline = timeline;
  }

  static String of(Timeline timeline) {
    var plot = new Plot(timeline);
    plot.drawFaults();
    plot.drawAxes();
    plot.drawCurve("#c0392b", Latency::p99);
    plot.drawCurve("#1f5fa8", Latency::p50);
    return """
    <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %s %s" font-family="sans-serif" font-size="11">
    <rect width="100%%" height="100%%" fill="white"/>
    <text x="%s" y="16" font-size="13">Answer to ack: <tspan fill="#1f5fa8">median</tspan> and \
    <tspan fill="#c0392b">p99</tspan>. Faults: <tspan fill="#b9770e">processes lost</tspan>, \
    <tspan fill="#6c5ba7">frozen or cut off</tspan>. Black bars: a group without a majority.</text>
    %s</svg>
    """
        .formatted(LEFT + WIDTH + 20, TOP + HEIGHT + 30, LEFT, plot.svg);
  }

  private void drawFaults() {
    int number = 0;
    for (var impact : timeline.impacts()) {
      var fault = impact.fault();
      var colour = fault.kind() == Fault.Kind.CRASH ? "#fae5c3" : "#e3def3";
      band(fault.beganAt(), fault.endedAt(), TOP, HEIGHT, colour);
      number++;
      label(x(fault.beganAt()), TOP - 4 - 11 * (number % 2), "start", Integer.toString(number));
    }
    timeline.losses().forEach(loss -> band(loss.beganAt(), loss.endedAt(), TOP, 4, "black"));
  }

  private void drawAxes() {
    for (int decade = 0; decade < DECADES.size(); decade++) {
      double y = y(Math.pow(10, decade));
      add("<path d='M%d %.1fh%d' stroke='#ccc'/>\n", LEFT, y, WIDTH);
      label(LEFT - 6, y + 4, "end", DECADES.get(decade));
    }
    double seconds = timeline.window().seconds();
    long step = 10 * (1 + (long) seconds / 200);
    for (long second = 0; second < seconds; second += step) {
      label(LEFT + WIDTH * second / seconds, TOP + HEIGHT + 18, "middle", second + " s");
    }
  }

  private void drawCurve(String colour, ToDoubleFunction<Latency> millis) {
    var window = timeline.window();
    long step = (window.endedAt() - window.beganAt()) / POINTS;
    add("<polyline fill='none' stroke='%s' points='", colour);
    for (long at = window.beganAt(); at < window.endedAt(); at += step) {
      var latency = timeline.answerToAck(new Window(at, at + step));
      if (latency.count() > 0) {
        add("%.1f,%.1f ", x(at + step / 2), y(millis.applyAsDouble(latency)));
      }
    }
    svg.append("'/>\n");
  }

  private void band(long from, long to, int top, int height, String colour) {
    add(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s'/>\n",
        x(from), top, x(to) - x(from), height, colour);
  }

  private void label(double x, double y, String anchor, String text) {
    add("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>\n", x, y, anchor, text);
  }

  private double x(long micros) {
    return LEFT + WIDTH * timeline.secondsTo(micros) / timeline.window().seconds();
  }

  private static double y(double millis) {
    return TOP + HEIGHT * (1 - Math.clamp(Math.log10(millis) / (DECADES.size() - 1), 0, 1));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values));
  }
}
