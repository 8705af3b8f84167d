package io.spinecut.query.materialize;

import io.spinecut.query.Query;
import io.spinecut.query.Subtrees;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Projection;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * How one version's projection is built.
 *
 * @param listing gives each row in the order of the keys, with the cells that {@link
 *     ProjectionText} takes
 */
public record ProjectionPlan(Projection projection, Query listing) {
  /**
   * Surveys the version. It throws {@code BAD_PROJECTION} if that can have no such projection, or
   * the error that the key gives on some row.
   *
   * @param declaring what an element of XML has to declare in the projection
   * @param runner answers a query on the version
   */
  public static ProjectionPlan of(
      Definition definition,
      boolean isXml,
      Declaring declaring,
      BiFunction<Query, Page, Answer> runner) {
    var inquirer = new Inquirer(runner);
    String rows = "(" + definition.rowsText() + ")";
    if (!inquirer.holds("exists(%s)".formatted(rows))) {
      throw Definition.refusal("the path selects no rows");
    }
    if (!isXml && inquirer.holds("exists(%s[json-type(.) = 'array'])".formatted(rows))) {
      throw Definition.refusal("some rows are arrays: end the path with /_ for their items");
    }
    var projection =
        new Projection(definition, isXml, ColumnChoice.of(definition, isXml, inquirer));
    var _ = projection.keyColumns();
    String key = "$row/(" + definition.keyText() + ")";
    String written = key;
    String order = key;
    if (definition.keyIsNode()) {
      String present = isXml ? key : key + "[json-type(.) != 'null']";
      written = present + "/string()";
      order = !isXml && holdsNumbers(rows, present, inquirer) ? present + "/number()" : written;
    }
    requireOneSpelling(rows, key, written, inquirer);
    String cells =
        Column.all(projection.columns())
            .map(it -> cell(it, isXml))
            .collect(Collectors.joining(",\n"));
    Query listing =
        Query.parse(
            "for $row in %s order by %s return [%s,\n%s]".formatted(rows, order, written, cells));
    return new ProjectionPlan(projection, Subtrees.allDeclaring(listing, declaring));
  }

  private static boolean holdsNumbers(String rows, String key, Inquirer inquirer) {
    List<String> types =
        inquirer
            .rows("distinct-values(for $row in %s return %s/json-type(.))".formatted(rows, key))
            .stream()
            .map(List::getFirst)
            .toList();
    if (types.size() > 1) {
      throw Definition.refusal("the key has several types: " + String.join(" and ", types));
    }
    return types.contains("number");
  }

  /** A group is a run of keys that are written alike, so {@code 7} and {@code 7.0} would be two. */
  private static void requireOneSpelling(
      String rows, String key, String written, Inquirer inquirer) {
    String groups = "count(for $row in %s group by $key := %s return 1)";
    long keys = inquirer.number(groups.formatted(rows, key));
    if (!key.equals(written) && keys != inquirer.number(groups.formatted(rows, written))) {
      throw Definition.refusal("one value of the key is written in several ways");
    }
  }

  private static String cell(Column.Located at, boolean isXml) {
    String path = "$row/" + at.path();
    return switch (at.column().kind()) {
      case ATTRIBUTE -> path + "/string()";
      case PARTIAL -> path + "/json-type(.)";
      case WHOLE -> "serialize(%s)".formatted(path);
      case REPEATED ->
          "string-join(%s/serialize(.), '%s')"
              .formatted(path, isXml ? "" : ",\"" + at.column().name() + "\":");
    };
  }
}
