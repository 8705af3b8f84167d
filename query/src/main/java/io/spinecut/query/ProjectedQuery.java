package io.spinecut.query;

import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.ColumnSurvey;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.Layout;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query on a version, rewritten for its projection. Hints and column types are the version's. */
public final class ProjectedQuery {
  /**
   * It reads only the version's names, and fails if the query would be refused for those.
   *
   * @param identity is equal for checks that have the same outcome on one version
   */
  public record NameCheck(Query query, List<Object> identity) {}

  private final Query rewritten;
  private final @Nullable NameCheck nameCheck;
  private final List<String> hints;
  private final Supplier<List<ColumnSurvey>> columnTypes;

  ProjectedQuery(
      Query rewritten,
      List<String> hints,
      Supplier<List<ColumnSurvey>> columnTypes,
      @Nullable NameCheck nameCheck) {
    this.nameCheck = nameCheck;
    this.rewritten = rewritten;
    this.hints = hints;
    this.columnTypes = columnTypes;
  }

  /** What has to pass on the version before this is run. */
  public Optional<NameCheck> nameCheck() {
    return Optional.ofNullable(nameCheck);
  }

  /** No error of this is for a user. Only a run on the version itself can name the right node. */
  public Query.Result run(Layout projection, Page page, SuperstepExecutor executor) {
    Query.Result result = rewritten.run(projection, page, executor, columnTypes);
    if (showsNodes(result)) {
      throw SpinecutException.invalid("BAD_PROJECTION", "only the source can show its nodes");
    }
    return new Query.Result(
        result.answer(),
        result.supersteps(),
        result.reading(),
        hints,
        result.table(),
        result.stringKind());
  }

  public String outline(Layout projection) {
    return rewritten.outline(projection);
  }

  private static boolean showsNodes(Query.Result result) {
    return (result.table() instanceof StoredTable all
            && all.columns().stream().anyMatch(Column::hasNodes))
        || (result.answer() instanceof Answer.Table page
            && page.rows().stream().flatMap(List::stream).anyMatch(Answer.Node.class::isInstance));
  }

  public String explain(Layout projection) {
    return rewritten.explain(projection);
  }
}
