package io.spinecut.query.materialize;

import io.spinecut.query.projection.Ancestry;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.ColumnPaths;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Key;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Reach;
import io.spinecut.query.projection.Side;
import io.spinecut.query.projection.Total;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds how the columns that a definition names can be copied. If it names none, it finds the rows'
 * narrow columns: short attributes and members, and those inside an object or an element that is
 * too wide itself. It takes the key's first, and then the commonest.
 */
final class ColumnChoice {
  /** The listing of the rows has to stay within the limits of one query. */
  private static final int MOST_COLUMNS = 48;

  private static final int MOST_LEVELS = 4;
  private static final int MOST_MEAN_BYTES = 128;
  private static final int MOST_BYTES = 32 << 10;

  /** A named column may be wider, unless it is prose, which is as quickly read in the source. */
  private static final int MOST_MEAN_NAMED_BYTES = 1 << 10;

  private static final int MOST_MEAN_TEXT_BYTES = 256;
  private static final int MOST_NAMED_BYTES = 256 << 10;
  private static final int BYTES_PER_NODE = 8;

  /** The attributes or members of one name, with their sizes in all and at most. */
  private record Candidate(String name, boolean isAttribute, long count, long bytes, long most) {}

  private final Inquirer inquirer;
  private final boolean isXml;
  private final Set<String> namesInKey;
  private int left;

  private ColumnChoice(Inquirer inquirer, boolean isXml, Set<String> namesInKey, int most) {
    left = most;
    this.inquirer = inquirer;
    this.isXml = isXml;
    this.namesInKey = namesInKey;
  }

  /** Those of each side. Throws {@code BAD_PROJECTION} if the version can't have them. */
  static List<List<Column>> of(Definition definition, boolean isXml, Inquirer inquirer) {
    Side first = definition.sides().getFirst();
    Side last = definition.sides().getLast();
    boolean areShared =
        first.hasRowsOf(last)
            && first.isScalar() == last.isScalar()
            && first.named() == null
            && last.named() == null
            && first.reaches().equals(last.reaches());
    Inquirer once = inquirer.remembering();
    List<List<Column>> all = new ArrayList<>();
    for (Side side : definition.sides()) {
      var choice =
          new ColumnChoice(
              once, isXml, definition.namesInKey(), MOST_COLUMNS / (areShared ? 1 : 2));
      all.add(areShared && !all.isEmpty() ? all.getFirst() : choice.of(side));
      var _ = new Part(side, all.getLast(), 0).keyColumns();
    }
    return all;
  }

  private List<Column> of(Side side) {
    String rows = "(" + side.rowsText() + ")";
    if (!inquirer.holds("exists(%s)".formatted(rows))) {
      throw Definition.refusal("the path selects no rows");
    }
    if (!isXml && inquirer.holds("exists(%s[json-type(.) = 'array'])".formatted(rows))) {
      throw Definition.refusal("some rows are arrays: end the path with /_ for their items");
    }
    if (side.ancestry() instanceof Ancestry ancestry) {
      requireCarriable(rows, ancestry);
    }
    List<Column> columns = new ArrayList<>();
    if (side.isScalar()) {
      columns.addAll(own(rows, side.ownColumn()));
    } else if (side.named() instanceof ColumnPaths named) {
      columns.addAll(named(rows, named.plus(side.keyPaths())));
      named.totals().forEach(it -> columns.add(it.column(isDisjoint(rows, it))));
    } else {
      columns.addAll(below(rows, 1));
    }
    side.reaches().forEach(it -> columns.add(reached(rows, it)));
    if (side.words() instanceof Key words) {
      columns.add(word(rows, words));
    }
    side.ownersOfCounted().forEach(this::requireApart);
    return side.withAncestry(List.copyOf(columns));
  }

  private Column word(String rows, Key words) {
    if (words.isOnceARow()
        && inquirer.holds(
            "exists(%1$s[count(%2$s) != count(distinct-values(%2$s))])"
                .formatted(rows, words.text()))) {
      throw Definition.refusal("a row has one word twice");
    }
    return new Column(Key.WORD_COLUMN, isXml ? Column.Kind.ATTRIBUTE : Column.Kind.WORD);
  }

  private void requireApart(String path) {
    if (nest("(" + path + ")")) {
      throw Definition.refusal("some of (%s) lie inside others".formatted(path));
    }
  }

  private Column reached(String rows, Reach reach) {
    reach.owners().forEach(this::requireApart);
    for (String passed : reach.passed()) {
      if (!areObjects(rows + "/" + passed)) {
        throw Definition.refusal(passed + " isn't always an object");
      }
    }
    String nodes = rows + "/" + reach.path();
    String counts = "%s/count(%s)".formatted(rows, reach.path());
    boolean hasChildren = inquirer.holds("exists(%s/*)".formatted(nodes));
    Column column = reach.column(inquirer.holds("max(%s) > 1".formatted(counts)));
    if ((hasChildren && nest(nodes))
        || inquirer.holds(
            "avg(%1$s) * (%2$d + avg(%3$s)) > %4$d or max(%3$s) > %5$d"
                .formatted(
                    counts,
                    BYTES_PER_NODE,
                    bytesOf(nodes, hasChildren),
                    MOST_MEAN_NAMED_BYTES,
                    MOST_BYTES))) {
      throw tooWide(reach.path());
    }
    return column;
  }

  private boolean isDisjoint(String rows, Total total) {
    return inquirer.holds("sum(%1$s/count(%2$s)) = count(%1$s/%2$s)".formatted(rows, total.path()));
  }

  private List<Column> named(String parents, ColumnPaths paths) {
    return paths.firstSteps().stream().map(it -> named(parents, it, paths)).toList();
  }

  private Column named(String parents, String step, ColumnPaths paths) {
    String members = parents + "/" + step;
    if (step.startsWith("@")) {
      if (!fits(members, false)) {
        throw tooWide(step);
      }
      return new Column(step.substring(1), Column.Kind.ATTRIBUTE);
    }
    long repeats = inquirer.number("max((0, %s/count(%s)))".formatted(parents, step));
    ColumnPaths inside = paths.below(step);
    if (!paths.endsAt(step) && inPart(members, repeats, inside) instanceof Column.Kind kind) {
      try {
        return new Column(step, kind, named(members, inside));
      } catch (SpinecutException e) {
        // A text that is too long by itself may still fit as a part of a whole list.
        if (kind == Column.Kind.PARTIAL || e.kind() != SpinecutException.Kind.INVALID) {
          throw e;
        }
      }
    }
    boolean hasChildren = inquirer.holds("exists(%s/*)".formatted(members));
    if (!(hasChildren && nest(members)) && fits(members, hasChildren)) {
      return new Column(step, repeats > 1 ? Column.Kind.REPEATED : Column.Kind.WHOLE);
    }
    if (hasChildren && inPart(members, repeats, inside) == Column.Kind.PARTIAL) {
      return new Column(step, Column.Kind.PARTIAL, named(members, inside));
    }
    throw tooWide(step);
  }

  /**
   * How some members are copied with only what some paths lead to, or null if they must be whole.
   * Whether a step that doesn't suit a node's type misleads depends on all that the node has.
   */
  private Column.@Nullable Kind inPart(String members, long repeats, ColumnPaths inside) {
    List<String> steps = inside.firstSteps();
    if (repeats > 1 && inside.attributes() > PrunedText.MOST_ATTRIBUTES) {
      return null;
    }
    if (!steps.contains("_")) {
      return !areObjects(members) ? null : repeats > 1 ? Column.Kind.PRUNED : Column.Kind.PARTIAL;
    }
    boolean areShortLists =
        !isXml
            && steps.size() == 1
            && !inquirer.holds(
                "exists(%1$s[not(json-type(.) = ('array', 'null'))]) or count(%1$s/_) > %2$d * count(%1$s)"
                    .formatted(members, MOST_MEAN_NAMED_BYTES / BYTES_PER_NODE));
    return areShortLists ? Column.Kind.PRUNED_LIST : null;
  }

  private static SpinecutException tooWide(String path) {
    return Definition.refusal(path + " is too long to be copied to each row");
  }

  /** The size of each of some nodes. */
  private static String bytesOf(String nodes, boolean hasChildren) {
    return hasChildren
        ? "%s/(string-length(string(.)) + %d * count(.//*))".formatted(nodes, BYTES_PER_NODE)
        : nodes + "/string-length(string(.))";
  }

  private boolean fits(String members, boolean hasChildren) {
    return !inquirer.holds(
        "avg(%1$s) > %2$d or max(%1$s) > %3$d"
            .formatted(
                bytesOf(members, hasChildren),
                hasChildren ? MOST_MEAN_NAMED_BYTES : MOST_MEAN_TEXT_BYTES,
                MOST_NAMED_BYTES));
  }

  private boolean areObjects(String members) {
    return isXml
        || !inquirer.holds(
            "exists(%s[not(json-type(.) = ('', 'object', 'null'))])".formatted(members));
  }

  private boolean nest(String nodes) {
    return inquirer.holds("count(outermost(%1$s)) < count(%1$s)".formatted(nodes));
  }

  private void requireCarriable(String rows, Ancestry ancestry) {
    String ancestors = "(" + ancestry.ancestorsText() + ")";
    ancestry.owners().forEach(this::requireApart);
    for (Ancestry.Carried carried : ancestry.carried()) {
      left--;
      String nodes = ancestors + "/" + carried.path();
      boolean hasChildren = inquirer.holds("exists(%s/*)".formatted(nodes));
      String copies =
          (carried.isDistinct() ? "count(distinct-values(%s/string()))" : "count(%s)")
              .formatted(carried.path());
      if ((hasChildren && nest(nodes))
          || inquirer.holds(
              "sum(%s/(%s * count(%s))) * avg(%s) > %d * count(%s)"
                  .formatted(
                      ancestors,
                      copies,
                      ancestry.toRowsText(),
                      bytesOf(nodes, hasChildren),
                      MOST_MEAN_NAMED_BYTES,
                      rows))
          || inquirer.holds("max(%s) > %d".formatted(bytesOf(nodes, hasChildren), MOST_BYTES))) {
        throw tooWide(carried.path());
      }
    }
  }

  private List<Column> own(String rows, Column column) {
    if (!Column.isPlainName(column.name())
        || (isXml && inquirer.holds("exists(%s[name() != '%s'])".formatted(rows, column.name())))
        || inquirer.holds("exists(%s/*)".formatted(rows))
        || inquirer.holds(
            "max(%1$s/string-length()) > %2$d or avg(%1$s/string-length()) > %3$d"
                .formatted(rows, MOST_BYTES, MOST_MEAN_BYTES))) {
      throw Definition.refusal("rows that are their own key must be short scalars of one name");
    }
    return List.of(column);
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
        .filter(row -> Column.isPlainName(row.getFirst()) && !Ancestry.isReserved(row.getFirst()))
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
    if (hasChildren && nest(members)) {
      return null;
    }
    if (isNarrow(candidate, owners, repeats)) {
      return take(candidate, repeats > 1 ? Column.Kind.REPEATED : Column.Kind.WHOLE);
    }
    if (!hasChildren || repeats > 1 || level == MOST_LEVELS || !areObjects(members)) {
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
