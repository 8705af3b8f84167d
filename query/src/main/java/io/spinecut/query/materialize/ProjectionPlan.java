package io.spinecut.query.materialize;

import io.spinecut.query.Query;
import io.spinecut.query.Subtrees;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Projection;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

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
    List<List<Column>> columns = ColumnChoice.of(definition, isXml, inquirer);
    var survey = new KeySurvey(definition, isXml, inquirer);
    boolean ofNumbers = survey.holdsNumbers();
    List<Part> parts = new ArrayList<>();
    for (Side side : definition.sides()) {
      parts.add(new Part(side, columns.get(parts.size()), survey.mostRows(side)));
    }
    var projection =
        new Projection(
            definition,
            isXml,
            List.copyOf(parts),
            survey.isJoinable(),
            ofNumbers && survey.respellsNumbers());
    Query listing = Query.parse(new Listing(projection).text(ofNumbers));
    return new ProjectionPlan(projection, Subtrees.allDeclaring(listing, declaring));
  }
}
