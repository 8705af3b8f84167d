package io.spinecut.query.materialize;

import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Definition;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows' narrow columns: short attributes and members, and those inside an object or an
 * element that is too wide itself. It takes the key's first, and then the commonest.
 */
final class ColumnChoice {
  /** The listing of the rows has to stay within the limits of one query. */
  private static final int MOST_COLUMNS = 48;

  private static final int MOST_LEVELS = 4;
  private static final int MOST_MEAN_BYTES = 128;
  private static final int MOST_BYTES = 32 << 10;
  private static final int BYTES_PER_NODE = 8;

  /** A name that a step can have as it is, and that needs no namespace to be declared. */
  private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}_][\\p{L}0-9_.-]{0,63}");

  /** The attributes or members of one name, with their sizes in all and at most. */
  private record Candidate(String name, boolean isAttribute, long count, long bytes, long most) {}

  private final Inquirer inquirer;
  private final boolean isXml;
  private final Set<String> namesInKey;
  private int left = MOST_COLUMNS;

  private ColumnChoice(Inquirer inquirer, boolean isXml, Set<String> namesInKey) {
    this.inquirer = inquirer;
    this.isXml = isXml;
    this.namesInKey = namesInKey;
  }

  static List<Column> of(Definition definition, boolean isXml, Inquirer inquirer) {
    return new ColumnChoice(inquirer, isXml, definition.namesInKey())
        .below("(" + definition.rowsText() + ")", 1);
  }

  private List<Column> below(String parents, int level) {
    List<Candidate> candidates = new ArrayList<>(candidates(parents, false));
    if (isXml) {
      candidates.addAll(candidates(parents, true));
    }
    candidates.sort(
        Comparator.comparing((Candidate it) -> !namesInKey.contains(it.name))
            .thenComparing(it -> it.bytes > MOST_MEAN_BYTES * it.count)
            .thenComparingLong(it -> -it.count));
    List<Column> columns = new ArrayList<>();
    for (Candidate candidate : candidates) {
      if (left > 0 && column(parents, candidate, level) instanceof Column column) {
        columns.add(column);
      }
    }
    // XML has its attributes first.
    columns.sort(Comparator.comparing(it -> it.kind() != Column.Kind.ATTRIBUTE));
    return List.copyOf(columns);
  }

  private List<Candidate> candidates(String parents, boolean areAttributes) {
    String nodes = areAttributes ? "0" : "count($node//*)";
    return inquirer
        .rows(
            """
            for $node in %s/%s
            let $bytes := string-length(string($node)) + %d * (1 + %s)
            group by $name := name($node) order by count($node) descending
            return [$name, count($node), sum($bytes), max($bytes)]\
            """
                .formatted(parents, areAttributes ? "@*" : "*", BYTES_PER_NODE, nodes))
        .stream()
        .filter(row -> PLAIN_NAME.matcher(row.getFirst()).matches())
        .map(row ->
            new Candidate(
                row.get(0),
                areAttributes,
                Long.parseLong(row.get(1)),
                Long.parseLong(row.get(2)),
                Long.parseLong(row.get(3))))
        .toList();
  }

  /** Null if it is too wide, or if the engine refuses a path to it. */
  private @Nullable Column column(String parents, Candidate candidate, int level) {
    try {
      return candidate.isAttribute
          ? isNarrow(candidate, candidate.count, 1) ? take(candidate, Column.Kind.ATTRIBUTE) : null
          : member(parents, candidate, level);
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.INVALID) {
        throw e;
      }
      return null;
    }
  }

  private @Nullable Column member(String parents, Candidate candidate, int level) {
    String members = parents + "/" + candidate.name;
    long owners = inquirer.number("count(%s[exists(%s)])".formatted(parents, candidate.name));
    long repeats =
        owners == candidate.count
            ? 1
            : inquirer.number("max(%s/count(%s))".formatted(parents, candidate.name));
    boolean hasChildren = inquirer.holds("exists(%s/*)".formatted(members));
    if (hasChildren
        && inquirer.number("count(outermost(%s))".formatted(members)) < candidate.count) {
      return null;
    }
    if (isNarrow(candidate, owners, repeats)) {
      return take(candidate, repeats > 1 ? Column.Kind.REPEATED : Column.Kind.WHOLE);
    }
    if (!hasChildren
        || repeats > 1
        || level == MOST_LEVELS
        || inquirer.holds(
            "exists(%s[not(json-type(.) = ('', 'object', 'null'))])".formatted(members))) {
      return null;
    }
    left--;
    return new Column(candidate.name, Column.Kind.PARTIAL, below(members, level + 1));
  }

  private static boolean isNarrow(Candidate candidate, long owners, long repeats) {
    return candidate.bytes <= MOST_MEAN_BYTES * owners && candidate.most <= MOST_BYTES / repeats;
  }

  private Column take(Candidate candidate, Column.Kind kind) {
    left--;
    return new Column(candidate.name, kind);
  }
}
