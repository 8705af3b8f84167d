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
import java.util.stream.IntStream;

/**
 * How one version's projection is built.
 *
 * @param projection its groups are of any size, until they have been {@link #counted}
 * @param listings of each side. Their rows, merged, are what {@link ProjectionText} takes
 */
public record ProjectionPlan(Projection projection, List<Query> listings) {
  /**
   * Surveys the version. It throws {@code BAD_PROJECTION} if that can have no such projection.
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
    var survey = KeySurvey.of(definition, isXml, inquirer);
    List<Part> parts = new ArrayList<>();
    for (Side side : definition.sides()) {
      parts.add(new Part(side, columns.get(parts.size()), Long.MAX_VALUE));
    }
    var projection =
        new Projection(
            definition, isXml, List.copyOf(parts), survey.isJoinable(), survey.respelled());
    return new ProjectionPlan(
        projection,
        IntStream.range(0, parts.size())
            .mapToObj(at -> new Listing(projection).texts(at, survey.numbers()))
            .flatMap(List::stream)
            .map(text -> Subtrees.allDeclaring(Query.parse(text), declaring))
            .toList());
  }

  /** The projection, once all of its rows have been written. */
  public Projection counted(GroupSizes sizes) {
    List<Part> parts = new ArrayList<>();
    for (Part part : projection.parts()) {
      parts.add(new Part(part.side(), part.columns(), sizes.most(parts.size())));
    }
    return new Projection(
        projection.definition(),
        projection.isXml(),
        List.copyOf(parts),
        projection.isJoinable(),
        projection.respelledKeys());
  }
}
