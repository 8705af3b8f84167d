package io.spinecut.cluster.derive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.nest.Nesting;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.table.JsonCells;
import io.spinecut.query.Query;
import io.spinecut.query.Subtrees;
import io.spinecut.query.model.Answer;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.syntax.Parser;
import io.spinecut.results.rows.Column;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.security.SecureRandom;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tree that flat rows describe, each by its id and its parent's. */
public final class Nest implements Derivation {
  private static final String DEFAULT_CHILDREN = "children";
  private static final int LONGEST_KEY = 256;

  private final String rows;
  private final String id;
  private final String parent;
  private final Query query;
  private final Optional<String> children;

  /** The two expressions start at a row. It throws if any of the three is malformed. */
  public Nest(String rows, String id, String parent, Optional<String> children) {
    // An error in one then points at the user's own text, and none can end its parentheses early.
    Stream.of(rows, id, parent).forEach(text -> Parser.parse(text, Parameters.NONE));
    this.rows = rows;
    this.id = id;
    this.parent = parent;
    this.query =
        Query.parse(
            "for $row in (%s)\nreturn [$row/(%s),\n$row/(%s),\nserialize($row)]"
                .formatted(rows, id, parent));
    this.children = children;
    String key = children.orElse(DEFAULT_CHILDREN);
    if (key.isEmpty() || key.length() > LONGEST_KEY || !UTF_8.newEncoder().canEncode(key)) {
      throw SpinecutException.invalid(
          "BAD_REQUEST", "the key of the children has 1 to " + LONGEST_KEY + " whole characters");
    }
  }

  /** {@code step} is applied to each id. */
  @Override
  public List<Object> identity() {
    return List.of("nest", query.text(), children.orElse(DEFAULT_CHILDREN));
  }

  @Override
  public Query query() {
    return query;
  }

  /** Rows whose parent is missing are kept, and those without an id are refused. */
  @Override
  public Query selection() {
    return Query.parse("count((%s))".formatted(rows));
  }

  @Override
  public Outcome draft(Source source, Crew crew) {
    if (source.isXml() && children.isPresent()) {
      throw SpinecutException.invalid(
          "BAD_REQUEST", "XML rows go straight into their parents, so their children take no key");
    }
    Root root = source.isXml() ? source.root() : Root.JSON_ARRAY;
    String key = source.isXml() ? "" : JsonCells.quoted(children.orElse(DEFAULT_CHILDREN));
    Query.Result result = read(source, Subtrees.declaring(query, root.rows()));
    StoredTable table = Objects.requireNonNull(result.table());
    if (table.rows() == 0) {
      throw bad("the path selects no rows", result);
    }
    if (table.columns().getFirst().type() == Column.Type.EMPTY) {
      throw bad("no row has an id", result);
    }
    if (table.columns().stream().anyMatch(Column::hasNodes)) {
      throw bad(
          "an id or a parent is a row, an object or an array: give the path to a value inside it",
          result);
    }
    if (!source.isXml()) {
      requireFreeKey(source);
    }
    requirePlainIds(source, table.columns());
    try (var nesting =
        new Nesting(
            crew,
            Nesting.Sizes.fromSystemProperties(),
            new SecureRandom(),
            table.blocks(),
            source.shelf(),
            key)) {
      long orphans = nesting.run(root.frame()).getOrphans();
      return new Outcome(
          Origin.newBuilder().setRows(table.rows()).setOrphans(orphans), result.hints());
    }
  }

  private void requireFreeKey(Source source) {
    String key = children.orElse(DEFAULT_CHILDREN);
    String test = "exists((%s)/*[name() = $key])".formatted(rows);
    if (holds(
        source,
        Query.parse(
            "declare variable $key external; " + test, Parameters.of(Map.of("key", key))))) {
      throw SpinecutException.invalid(
          "BAD_ROWS",
          "a row already has the key '%s': name another for its children with --children"
              .formatted(key));
    }
  }

  /** Refuses a text such as 1.0 on one side, if the other has that number. */
  private void requirePlainIds(Source source, List<Column> columns) {
    var types = EnumSet.of(columns.get(0).type(), columns.get(1).type());
    if (!types.remove(Column.Type.STRING) || types.isEmpty() || types.contains(Column.Type.EMPTY)) {
      return;
    }
    boolean idIsText = columns.getFirst().type() == Column.Type.STRING;
    String odd =
        "(for $row in (%s) return $row/(%s) ! string()[matches(., '^-?[0-9]+([.][0-9]*0|[.0-9]*[eE][+-]?[0-9]+)$')])"
            .formatted(rows, idIsText ? id : parent);
    String byValue =
        "%s ! number() = (for $row in (%s) return $row/(%s) ! number())"
            .formatted(odd, rows, idIsText ? parent : id);
    if (holds(source, Query.parse(byValue))) {
      throw SpinecutException.invalid(
          "BAD_ROWS",
          "a text such as '1.0' may or may not mean the id 1: give number(…) or string(…) for both --id and --parent");
    }
  }

  private static boolean holds(Source source, Query test) {
    return source.first(test) instanceof Answer.Scalar(Answer.Atom value)
        && value.text().equals("true");
  }

  /** The user hasn't written this query, so its errors are put in terms of rows. */
  private static Query.Result read(Source source, Query query) {
    try {
      return source.store(query);
    } catch (SpinecutException e) {
      String cause =
          switch (e.code()) {
            case "NESTED_SUBTREES" -> "a row can't be inside another";
            case "MORE_THAN_ONE" -> "a row has one id and one parent at most";
            case "STRING_TOO_LONG" -> "a row has 256 KiB at most";
            default -> throw e;
          };
      throw new SpinecutException(
          e.kind(), e.code(), cause + ". The query that reads them says: " + e.getMessage(), e);
    }
  }

  private static SpinecutException bad(String cause, Query.Result result) {
    return SpinecutException.invalid(
        "BAD_ROWS",
        cause + result.hints().stream().map(hint -> "; " + hint).collect(Collectors.joining()));
  }
}
