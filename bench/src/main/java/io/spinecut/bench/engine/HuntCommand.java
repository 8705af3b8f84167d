package io.spinecut.bench.engine;

import io.spinecut.bench.engine.ShapeRace.Lap;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.reference.grammar.Derivation;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench hunt}. */
@Command(
    description = "Look for random queries that take longer on deep shapes than on a balanced one.",
    footer = {
      "  spinecut bench hunt --count 1000",
      "  spinecut bench hunt --from suspects.txt --megabytes 64 --millis 3000"
    })
public final class HuntCommand extends BaseCommand {
  private static final List<Shape> SHAPES =
      List.of(Shape.BALANCED, Shape.CHAIN, Shape.CATERPILLAR, Shape.LEFT_COMB, Shape.RIGHT_COMB);

  /** Less task time than this, in ms, is mostly what a query costs on a document of any size. */
  private static final double LEAST_MILLIS = 1.5;

  /**
   * A suspect is timed again for so many times as long, and on documents so many times as large.
   */
  private static final int CLOSER_LOOK = 4;

  private static final int MAX_RULES = 5;

  private static final List<String> JSON_NAMES = List.of("_", "_", "_[l = 'a']", "c", "c", "w");

  @Option(names = "--count", paramLabel = "N", description = "Of queries to time. Default: 200.")
  private int count = 200;

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description = "Time the queries in this file, one a line, in place of random ones.")
  private @Nullable Path from;

  @Option(names = "--megabytes", paramLabel = "N", description = "Of each document. Default: 4.")
  private int megabytes = 4;

  @Option(names = "--millis", paramLabel = "N", description = "Of CPU a query. Default: 200.")
  private int millis = 200;

  @Option(names = "--format", paramLabel = "FORMAT", description = "Default: xml.")
  private Notation notation = Notation.XML;

  @Option(names = "--bound", paramLabel = "RATIO", description = "Report above it. Default: 2.")
  private double bound = 2;

  @Option(names = "--shrink", description = "Report the shortest part of a query that is as bad.")
  private boolean shrink;

  @Mixin private SeedOption seed = new SeedOption();

  public HuntCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (megabytes < 1) {
      throw new UsageException("--megabytes is at least 1");
    }
    terminal.println(
        "Seed %d. Worst ratio, growth of the time a GB at %d times the size, supersteps, and the least task ms a GB (and rows) on %s."
            .formatted(seed.value(), CLOSER_LOOK, SHAPES));
    try (ShapeRace race = new ShapeRace(SHAPES, notation, megabytes, seed.value());
        ShapeRace larger = new ShapeRace(SHAPES, notation, CLOSER_LOOK * megabytes, seed.value())) {
      if (from == null) {
        hunt(race, larger);
      } else {
        for (String query : Files.readAllLines(from)) {
          report(query, race, larger);
        }
      }
    }
  }

  private void hunt(ShapeRace race, ShapeRace larger) throws IOException {
    Grammar grammar = grammar();
    var random = new SplittableRandom(seed.value());
    int over = 0;
    for (int timed = 0; timed < count; ) {
      Derivation query = grammar.derive("query", random.nextInt(1, MAX_RULES), random);
      double ratio = ratio(query.toString(), race, millis);
      timed += ratio > 0 ? 1 : 0;
      if (ratio > bound && ratio(query.toString(), larger, CLOSER_LOOK * millis) > bound) {
        over++;
        double nearly = Math.max(bound, Math.sqrt(ratio));
        Derivation shown =
            shrink ? query.shrink(grammar, text -> ratio(text, race, millis) > nearly) : query;
        report(shown.toString(), race, larger);
      }
    }
    terminal.println("%d of %d queries were over %s.".formatted(over, count, bound));
  }

  /** In XML the plain shapes have one field, and in JSON an item's name is a field too. */
  private Grammar grammar() {
    boolean isXml = notation == Notation.XML;
    String field = isXml ? "attribute-field" : "child-field";
    return new Grammar(
        List.of("queries.grammar"),
        isXml
            ? Map.of("field", field, "label", field)
            : Map.of("field", field, "label", "json-label", "name", "json-name"),
        Map.of(
            "json-label",
            _ -> "l",
            "json-name",
            random -> JSON_NAMES.get(random.nextInt(JSON_NAMES.size()))));
  }

  /** It is 0 for a query that is refused, or has an error on some shape. */
  private static double ratio(String query, ShapeRace race, int millis) {
    try {
      return ratio(race.run(query, millis));
    } catch (SpinecutException e) {
      if (e.kind() == SpinecutException.Kind.INTERNAL) {
        throw e;
      }
      return 0;
    }
  }

  private static double ratio(List<Lap> laps) {
    return Math.max(LEAST_MILLIS, worst(laps).millis())
        / Math.max(LEAST_MILLIS, laps.getFirst().millis());
  }

  private static Lap worst(List<Lap> laps) {
    return laps.stream().skip(1).max(Comparator.comparingDouble(Lap::millis)).orElseThrow();
  }

  private void report(String query, ShapeRace race, ShapeRace larger) throws IOException {
    try {
      List<Lap> small = race.run(query, millis);
      List<Lap> laps = larger.run(query, CLOSER_LOOK * millis);
      terminal.println(
          String.format(
              Locale.ROOT,
              "%5.1f %4.1f %2d %s  %s",
              ratio(laps),
              worst(laps).perGigabyte() / worst(small).perGigabyte(),
              worst(laps).supersteps(),
              laps.stream().map(HuntCommand::cell).collect(Collectors.joining()),
              query));
    } catch (SpinecutException e) {
      terminal.println(e.code() + "  " + query);
    }
  }

  private static String cell(Lap lap) {
    return String.format(Locale.ROOT, "%7.0f", lap.perGigabyte())
        + (lap.rows() > 1 ? " (" + lap.rows() + ")" : "");
  }
}
