package io.spinecut.query.materialize;

import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.projection.Definition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Guesses, before any query, which projections of a document's records will be wanted: one for a
 * member that refers to other records, and some for members with many values that repeat. They have
 * the columns that take least room.
 */
public final class LikelyKeys {
  private static final int MOST_GUESSES = 2;
  private static final int MOST_IDS = 3;
  private static final int MOST_CANDIDATES = 8;
  private static final int MOST_COLUMNS = 12;
  private static final int MOST_CHARACTERS = 480;
  private static final double MOST_BYTES_A_VALUE = 5;

  /** Of a key that repeats, so many rows have a sampled value, on average. */
  private static final int LEAST_REPEATS = 3;

  private final RecordSample sample;
  private final Inquirer inquirer;

  private LikelyKeys(RecordSample sample, Inquirer inquirer) {
    this.sample = sample;
    this.inquirer = inquirer;
  }

  /**
   * The best first. Builds cost by the node, so after the first it takes only as many as have fewer
   * nodes together than the document.
   *
   * @param runner answers a query on the version, which has {@code nodes}
   */
  public static List<Definition> of(
      boolean isXml, long nodes, BiFunction<Query, Page, Answer> runner) {
    var inquirer = new Inquirer(runner);
    return RecordSample.of(isXml, inquirer)
        .map(it -> new LikelyKeys(it, inquirer).within(nodes))
        .orElse(List.of());
  }

  private List<Definition> within(long nodes) {
    List<SampledColumn> link = link().orElse(List.of());
    List<List<SampledColumn>> keys = new ArrayList<>(link.isEmpty() ? List.of() : List.of(link));
    repeating(link).forEach(it -> keys.add(List.of(it)));
    List<Definition> guesses = new ArrayList<>();
    long left = nodes;
    for (List<SampledColumn> sides : keys) {
      List<String> columns = cheapColumns(sides);
      left -= sides.size() * sample.count() * nodesInRow(columns);
      if (!guesses.isEmpty() && (left < 0 || guesses.size() == MOST_GUESSES)) {
        break;
      }
      String rows =
          sample.rows() + "[" + (columns.isEmpty() ? "." : String.join("][", columns)) + "]";
      guesses.add(
          new Definition(
              sides.stream().map(_ -> rows).collect(Collectors.joining(", ")),
              sides.stream().map(SampledColumn::path).collect(Collectors.joining(", "))));
    }
    return guesses;
  }

  /** The row itself, its columns and the objects around them. */
  private static long nodesInRow(List<String> columns) {
    Stream<String> objects =
        columns.stream().map(it -> it.substring(0, it.lastIndexOf('/') + 1)).distinct();
    return 1 + columns.size() + objects.filter(it -> !it.isEmpty()).count();
  }

  private List<String> cheapColumns(List<SampledColumn> keys) {
    List<String> paths = new ArrayList<>();
    int characters = sample.rows().length();
    for (SampledColumn column :
        sample.columns().stream()
            .filter(it -> !keys.contains(it) && !it.values().isEmpty())
            .filter(it -> it.distinct() > 1 || it.values().size() < sample.size())
            .filter(it -> it.storedBytes() <= MOST_BYTES_A_VALUE)
            .sorted(Comparator.comparingDouble(SampledColumn::storedBytes))
            .limit(MOST_COLUMNS)
            .toList()) {
      characters += column.path().length() + "[]".length();
      if (characters <= MOST_CHARACTERS) {
        paths.add(column.path());
      }
    }
    return paths;
  }

  /** A member that identifies each record, and one whose values are mostly among those. */
  private Optional<List<SampledColumn>> link() {
    List<SampledColumn> keys = sample.columns().stream().filter(SampledColumn::mayBeKey).toList();
    return keys.stream()
        .filter(it -> it.distinct() == sample.size())
        .limit(MOST_IDS)
        .flatMap(id ->
            // A reference is mostly one that some records lack.
            keys.stream()
                .filter(it -> !it.equals(id) && it.resembles(id))
                .filter(it -> it.values().size() < sample.size() || !it.hasIntegers())
                .sorted(Comparator.comparingInt(it -> it.values().size()))
                .limit(MOST_IDS)
                .filter(it -> 2 * rowsWith(id, it.probes()) >= it.probes().size())
                .map(it -> List.of(id, it)))
        .findFirst();
  }

  /** Those with the most values first, since they make the dearest groups. */
  private List<SampledColumn> repeating(List<SampledColumn> taken) {
    return sample.columns().stream()
        .filter(it -> it.mayNameSomething() && !taken.contains(it))
        .filter(it -> 2 * it.values().size() >= sample.size())
        .limit(MOST_CANDIDATES)
        .filter(it -> rowsWith(it, it.probes()) >= LEAST_REPEATS * (long) it.probes().size())
        .sorted(Comparator.comparingLong(it -> -it.distinct()))
        .toList();
  }

  private long rowsWith(SampledColumn column, List<String> values) {
    return inquirer.number(
        "count(%s[%s/string() = ('%s')])"
            .formatted(sample.rows(), column.path(), String.join("', '", values)));
  }
}
