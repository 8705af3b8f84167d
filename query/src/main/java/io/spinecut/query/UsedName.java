package io.spinecut.query;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.query.model.Answer;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The name of an element or attribute that a query selects. One that occurs nowhere is most likely
 * misspelt, which turns {@code not(stauts = 'active')} true for every row.
 *
 * @param kind null if it may be that of an element or of an attribute
 * @param documents those in which the query may look for it. An empty name stands for its own
 */
public record UsedName(
    @Nullable NodeKind kind, String name, Set<Optional<DocumentName>> documents) {
  static final Set<Optional<DocumentName>> OWN = Set.of(Optional.empty());

  private static final String SUGGESTION = "; did you mean";

  static boolean isNamed(@Nullable NodeKind kind) {
    return kind == NodeKind.ELEMENT || kind == NodeKind.ATTRIBUTE;
  }

  /** Whether the query looks for it in its own document. */
  public boolean isOwn() {
    return documents.containsAll(OWN);
  }

  /**
   * Throws unless a node has the name, or a document has no rows to tell by. The census can't tell,
   * since it lists only some names.
   */
  void requirePresent(Query user, Expr.Step step, Function<Query, Query.Result> runner) {
    int at = step.position();
    Function<Expr, Query.Result> search =
        nodes ->
            runner.apply(
                user.changedTo(
                    new Program(List.of(), new Expr.Call(at, "exists", List.of(nodes)))));
    List<Expr.Step> steps =
        kind != null
            ? List.of(step)
            : List.of(step, any(at, Axis.ATTRIBUTE, NodeKind.ATTRIBUTE, step.predicates()));
    Set<String> hints = new LinkedHashSet<>();
    for (Optional<DocumentName> document : documents) {
      Expr root =
          document.<Expr>map(it -> new Expr.Documents(at, it)).orElse(new Expr.Root(at, null));
      var below = new Expr.Path(at, root, any(at, Axis.DESCENDANT_OR_SELF, null, List.of()));
      for (Expr.Step last : steps) {
        Query.Result result = search.apply(new Expr.Path(at, below, last));
        if (isTrue(result)) {
          return;
        }
        hints.addAll(result.hints());
      }
      Expr child = any(at, Axis.CHILD, NodeKind.ELEMENT, List.of());
      var rows = new Expr.Path(at, new Expr.Path(at, root, child), child);
      if (hints.stream().noneMatch(it -> it.contains(SUGGESTION)) && !isTrue(search.apply(rows))) {
        return;
      }
    }
    throw user.errorAt(at, "UNKNOWN_NAME", refusal(hints));
  }

  private static Expr.Step any(int at, Axis axis, @Nullable NodeKind kind, List<Expr> predicates) {
    return new Expr.Step(at, axis, new NodeTest(kind, null), predicates);
  }

  private static boolean isTrue(Query.Result result) {
    return result.answer() instanceof Answer.Scalar(Answer.Atom found)
        && found.text().equals("true");
  }

  private String refusal(Set<String> hints) {
    List<String> places =
        documents.stream().map(it -> it.map(String::valueOf).orElse("the document")).toList();
    String suggestion =
        hints.stream()
            .filter(it -> it.contains(SUGGESTION))
            .map(it -> it.substring(it.lastIndexOf(SUGGESTION)))
            .findFirst()
            .orElse(". Correct the name, or leave it out");
    return "nothing is changed, since no %s in %s is named '%s'%s"
        .formatted(
            kind == NodeKind.ATTRIBUTE ? "attribute" : "element",
            String.join(" or ", places),
            name,
            suggestion);
  }
}
