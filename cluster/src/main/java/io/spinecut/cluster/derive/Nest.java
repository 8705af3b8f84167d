package io.spinecut.cluster.derive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.nest.Nesting;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.Format;
import io.spinecut.formats.table.JsonCells;
import io.spinecut.query.Query;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.syntax.Parser;
import io.spinecut.results.rows.Column;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tree that flat rows describe, each by its id and its parent's. */
public final class Nest implements Derivation {
  private static final String DEFAULT_CHILDREN = "children";
  private static final int LONGEST_KEY = 256;
  private static final Frame ARRAY =
      Frame.newBuilder()
          .setFormat(Format.JSON.toString())
          .setHead(ByteString.copyFromUtf8("["))
          .setTail(ByteString.copyFromUtf8("]"))
          .build();

  private final Query query;
  private final Optional<String> children;

  /** The two expressions start at a row. It throws if any of the three is malformed. */
  public Nest(String rows, String id, String parent, Optional<String> children) {
    // An error in one then points at the user's own text, and none can end its parentheses early.
    Stream.of(rows, id, parent).forEach(text -> Parser.parse(text, Parameters.NONE));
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

  @Override
  public List<Object> identity() {
    return List.of("nest", query.text(), children.orElse(DEFAULT_CHILDREN));
  }

  @Override
  public Query query() {
    return query;
  }

  @Override
  public Outcome draft(Source source, Crew crew) {
    if (source.isXml() && children.isPresent()) {
      throw SpinecutException.invalid(
          "BAD_REQUEST", "XML rows go straight into their parents, so their children take no key");
    }
    Frame frame = source.isXml() ? source.root() : ARRAY;
    String key = source.isXml() ? "" : JsonCells.quoted(children.orElse(DEFAULT_CHILDREN));
    Query.Result result = read(source);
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
    try (var nesting =
        new Nesting(
            crew,
            Nesting.Sizes.fromSystemProperties(),
            new SecureRandom(),
            table.blocks(),
            source.shelf(),
            key)) {
      long orphans = nesting.run(frame).getOrphans();
      return new Outcome(
          Origin.newBuilder().setRows(table.rows()).setOrphans(orphans), result.hints());
    }
  }

  /** The user hasn't written this query, so its errors are put in terms of rows. */
  private Query.Result read(Source source) {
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
