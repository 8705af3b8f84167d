package io.spinecut.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.spinecut.reference.workload.CheckedQuery;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One way to write a class of queries for a peer.
 *
 * <p>In a resource, each starts with a line {@code == CLASS name}, and lines that start with {@code
 * --} are comments. {@code $1} to {@code $3} stand for the names and thresholds of Spinecut's
 * query, from left to right, and {@code \$} for a dollar sign.
 */
record Formulation(String form, String name, String template) {
  private static final Map<String, Pattern> PARAMETERS =
      Map.of(
          "Q1", Pattern.compile(".*//(.)/(.)\\[@w > (\\d+).*"),
          "Q2", Pattern.compile(".*//(.)\\[@w > (\\d+)]//(.).*"),
          "Q3", Pattern.compile(".* or @w > (\\d+).*"),
          "Q4", Pattern.compile(".*//(.)\\[\\.//(.)\\[@w > (\\d+).*"));

  /**
   * In any other form, the parameters are the one or two literals that something is compared with.
   */
  private static final String LITERAL = "(?:[<>=,] '?((?<=')[^']*|[-0-9.]+))";

  private static final Pattern LITERALS =
      Pattern.compile(".*?" + LITERAL + "(?:.*?" + LITERAL + ")?.*");

  static List<Formulation> load(String resource) {
    try (InputStream in = requireNonNull(Formulation.class.getResourceAsStream(resource))) {
      String text = new String(in.readAllBytes(), UTF_8).replaceAll("(?m)^--.*\n", "");
      return Arrays.stream(text.split("(?m)^== ")).skip(1).map(Formulation::parse).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Formulation parse(String block) {
    int space = block.indexOf(' ');
    int end = block.indexOf('\n');
    return new Formulation(
        block.substring(0, space), block.substring(space + 1, end), block.substring(end + 1));
  }

  /** The peer's text for one of Spinecut's queries, other than variant 0 of Q3. */
  String translate(CheckedQuery query) {
    Matcher parameters = PARAMETERS.getOrDefault(form, LITERALS).matcher(query.text());
    if (!parameters.matches()) {
      throw new IllegalArgumentException("can't translate " + query.text());
    }
    return parameters.replaceFirst(template);
  }
}
