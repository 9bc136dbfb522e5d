package dev.fermata.verification.plot;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** An SVG image, drawn in pixels from its top left corner. */
public final class Svg {
  private final StringBuilder shapes = new StringBuilder();
  private final int width;
  private final int height;

  /** A place on the sheet. */
  public record Spot(double x, double y) {}

  /** Which part of a text lies at its spot. */
  public enum Anchor {
    START("start"),
    MIDDLE("middle"),
    END("end");

    private final String word;

    Anchor(String word) {
      this.word = word;
    }
  }

  public Svg(int width, int height) {
    this.width = width;
    this.height = height;
  }

  public void text(double x, double y, Anchor anchor, String colour, String text) {
    var escaped = text.replace("&", "&amp;").replace("<", "&lt;");
    shapes.append(
        "<text x='%s' y='%s' text-anchor='%s' fill='%s'>%s</text>\n"
            .formatted(tenths(x), tenths(y), anchor.word, colour, escaped));
  }

  public void line(String colour, List<Spot> spots) {
    var points =
        spots.stream().map(at -> tenths(at.x()) + "," + tenths(at.y())).collect(joining(" "));
    shapes.append("<polyline fill='none' stroke='%s' points='%s'/>\n".formatted(colour, points));
  }

  public void dot(Spot at, String outline, String fill) {
    shapes.append(
        "<circle cx='%s' cy='%s' r='3.5' stroke='%s' fill='%s'/>\n"
            .formatted(tenths(at.x()), tenths(at.y()), outline, fill));
  }

  public void box(double x, double y, double wide, double high, String fill) {
    shapes.append(
        "<rect x='%s' y='%s' width='%s' height='%s' fill='%s'/>\n"
            .formatted(tenths(x), tenths(y), tenths(wide), tenths(high), fill));
  }

  @Override
  public String toString() {
    return """
    <svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %s %s' font-family='sans-serif' font-size='12'>
    <rect width='100%%' height='100%%' fill='white'/>
    %s</svg>
    """
        .formatted(width, height, shapes);
  }

  private static double tenths(double pixels) {
    return Math.round(pixels * 10) / 10.0;
  }
}
