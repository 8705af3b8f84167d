package io.spinecut.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** An SVG plot with two logarithmic axes. */
final class Plot {
  private static final int LEFT = 70;
  private static final int RIGHT = 520;
  private static final int TOP = 40;
  private static final int BOTTOM = 360;
  private static final List<String> COLOURS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000");

  record Point(double x, double y) {}

  enum Style {
    LINE,
    DOTS,
    GUIDE
  }

  private record Series(String name, Style style, List<Point> points) {}

  /** Runs over whole powers of two. */
  private record Axis(int least, int most, int from, int to) {
    double at(double value) {
      return from + (to - from) * (log2(value) - least) / (most - least);
    }
  }

  private final List<Series> series = new ArrayList<>();
  private final StringBuilder svg = new StringBuilder();

  void add(String name, Style style, List<Point> points) {
    series.add(new Series(name, style, points));
  }

  void write(Path file, String title, String xLabel, String yLabel) throws IOException {
    Axis x = axis(Point::x, LEFT, RIGHT);
    Axis y = axis(Point::y, BOTTOM, TOP);
    line(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 720 410' font-family='sans-serif' font-size='12'>");
    line("<rect width='720' height='410' fill='white'/>");
    text(LEFT, 22, "font-size='14' font-weight='bold'", title);
    text((LEFT + RIGHT) / 2.0, 398, "text-anchor='middle'", xLabel);
    text(-(TOP + BOTTOM) / 2.0, 18, "text-anchor='middle' transform='rotate(-90)'", yLabel);
    for (int power = x.least; power <= x.most; power++) {
      double at = x.at(Math.scalb(1.0, power));
      line("<path d='M%s %dV%d' stroke='#ddd'/>".formatted(number(at), TOP, BOTTOM));
      text(at, BOTTOM + 16, "text-anchor='middle'", Long.toString(1L << power));
    }
    for (int power = y.least; power <= y.most; power++) {
      double at = y.at(Math.scalb(1.0, power));
      line("<path d='M%d %sH%d' stroke='#ddd'/>".formatted(LEFT, number(at), RIGHT));
      text(LEFT - 6, at + 4, "text-anchor='end'", Long.toString(1L << power));
    }
    for (int index = 0; index < series.size(); index++) {
      draw(index, x, y);
    }
    line("</svg>");
    Files.writeString(file, svg);
  }

  private void draw(int index, Axis x, Axis y) {
    Series each = series.get(index);
    String colour = each.style == Style.GUIDE ? "#666" : COLOURS.get(index % COLOURS.size());
    List<String> path = new ArrayList<>();
    for (Point point : each.points) {
      String across = number(x.at(point.x));
      String down = number(y.at(point.y));
      path.add(across + "," + down);
      if (each.style != Style.GUIDE) {
        line("<circle cx='%s' cy='%s' r='3' fill='%s'/>".formatted(across, down, colour));
      }
    }
    if (each.style != Style.DOTS) {
      String stroke = each.style == Style.GUIDE ? "stroke-dasharray='4'" : "stroke-width='2'";
      line(
          "<polyline points='%s' fill='none' stroke='%s' %s/>"
              .formatted(String.join(" ", path), colour, stroke));
    }
    text(RIGHT + 16, TOP + 12 + 20 * index, "fill='" + colour + "'", each.name);
  }

  private Axis axis(ToDoubleFunction<Point> coordinate, int from, int to) {
    DoubleSummaryStatistics range =
        series.stream()
            .flatMap(each -> each.points.stream())
            .mapToDouble(coordinate)
            .summaryStatistics();
    int least = Math.max(0, (int) Math.floor(log2(range.getMin()) + 1e-9));
    int most = (int) Math.ceil(log2(range.getMax()) - 1e-9);
    return new Axis(least, Math.max(least + 1, most), from, to);
  }

  private void text(double x, double y, String attributes, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;");
    line("<text x='%s' y='%s' %s>%s</text>".formatted(number(x), number(y), attributes, escaped));
  }

  private void line(String line) {
    svg.append(line).append('\n');
  }

  private static String number(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }

  private static double log2(double value) {
    return Math.log(value) / Math.log(2);
  }
}
