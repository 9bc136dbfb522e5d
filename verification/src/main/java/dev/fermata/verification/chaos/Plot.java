package dev.fermata.verification.chaos;

import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.plot.Latency;
import dev.fermata.verification.plot.Svg;
import dev.fermata.verification.plot.Svg.Anchor;
import dev.fermata.verification.plot.Svg.Spot;
import java.util.ArrayList;
import java.util.List;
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
  private static final String LEGEND =
      "Answer to ack: median in blue, p99 in red. Orange: processes lost. Violet: frozen or cut"
          + " off. Black bars: a group without a majority.";

  private final Timeline timeline;
  private final Svg svg = new Svg(LEFT + WIDTH + 20, TOP + HEIGHT + 30);

  private Plot(Timeline timeline) {
    this.timeline = timeline;
  }

  static Svg of(Timeline timeline) {
    var plot = new Plot(timeline);
    plot.drawFaults();
    plot.drawAxes();
    plot.drawCurve("#c0392b", Latency::p99);
    plot.drawCurve("#1f5fa8", Latency::p50);
    return plot.svg;
  }

  private void drawFaults() {
    int number = 0;
    for (var impact : timeline.impacts()) {
      var fault = impact.fault();
      var colour = fault.kind() == Fault.Kind.CRASH ? "#fae5c3" : "#e3def3";
      band(fault.beganAt(), fault.endedAt(), HEIGHT, colour);
      number++;
      double y = TOP - 4 - 12 * (number % 2);
      svg.text(x(fault.beganAt()), y, Anchor.START, "black", Integer.toString(number));
    }
    timeline.losses().forEach(loss -> band(loss.beganAt(), loss.endedAt(), 4, "black"));
  }

  private void drawAxes() {
    svg.text(LEFT, 16, Anchor.START, "black", LEGEND);
    for (int decade = 0; decade < DECADES.size(); decade++) {
      double y = y(Math.pow(10, decade));
      svg.line("#ccc", List.of(new Spot(LEFT, y), new Spot(LEFT + WIDTH, y)));
      svg.text(LEFT - 6, y + 4, Anchor.END, "black", DECADES.get(decade));
    }
    double seconds = timeline.window().seconds();
    long step = 10 * (1 + (long) seconds / 200);
    for (long second = 0; second < seconds; second += step) {
      double x = LEFT + WIDTH * second / seconds;
      svg.text(x, TOP + HEIGHT + 18, Anchor.MIDDLE, "black", second + " s");
    }
  }

  private void drawCurve(String colour, ToDoubleFunction<Latency> millis) {
    var window = timeline.window();
    long step = (window.endedAt() - window.beganAt()) / POINTS;
    var spots = new ArrayList<Spot>();
    for (long at = window.beganAt(); at < window.endedAt(); at += step) {
      var latency = timeline.answerToAck(new Window(at, at + step));
      if (latency.count() > 0) {
        spots.add(new Spot(x(at + step / 2), y(millis.applyAsDouble(latency))));
      }
    }
    svg.line(colour, spots);
  }

  private void band(long from, long to, int height, String colour) {
    svg.box(x(from), TOP, x(to) - x(from), height, colour);
  }

  private double x(long micros) {
    return LEFT + WIDTH * timeline.secondsTo(micros) / timeline.window().seconds();
  }

  private static double y(double millis) {
    return TOP + HEIGHT * (1 - Math.clamp(Math.log10(millis) / (DECADES.size() - 1), 0, 1));
  }
}
