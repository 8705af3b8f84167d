package io.spinecut.query.lower;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Words;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds what would go through all words of a node for each item of a loop inside it. */
final class OuterWords {
  private OuterWords() {}

  /**
   * The context of those nodes, of which only the ones around a live row can fail. Null for other
   * calls.
   */
  static @Nullable Context ownerOf(Context context, Expr.Call call) {
    if (context.focus().isSingle() || !Exprs.contains(call, it -> givesWords(context, it))) {
      return null;
    }
    Context owner = context.ownerOf(call);
    if (!owner.isInDocument() || context.isOnRowsOf(owner)) {
      return null;
    }
    try {
      var around = (Value.Nodes) context.adopt(new Value.Nodes(Route.SELF, null), owner.focus());
      return owner.liveOnly(context.enter(around).live());
    } catch (Refusal _) {
      return null;
    }
  }

  /**
   * A loop over the words of a node around the rows in hand, with a test that makes it a join. Null
   * unless an equality with those rows does so.
   */
  static @Nullable List<Clause> asJoin(Context context, Clause.For each, Expr test) {
    if (!(ownerOfWords(context, each.source()) instanceof Context owner)) {
      return null;
    }
    Clause where = new Clause.Where(test.position(), test);
    return JoinClauses.within(owner, each, List.of(where), context.variablesInside(owner)) != null
        ? List.of(each, where)
        : null;
  }

  /** The same for a predicate, as an expression. */
  static @Nullable Expr asJoin(Context context, Expr.Filter filter) {
    return asLoop(context, filter) instanceof Expr.Flwor loop
            && asJoin(
                    context,
                    (Clause.For) loop.clauses().getFirst(),
                    ((Clause.Where) loop.clauses().getLast()).condition())
                != null
        ? loop
        : null;
  }

  /**
   * A predicate on such words as a loop over them, whatever it tests. Null if it may ask for a
   * position.
   */
  static Expr.@Nullable Flwor asLoop(Context context, Expr.Filter filter) {
    int at = filter.position();
    // No variable that a query can write has a space in its name.
    String word = "word at " + at;
    Expr test = filter.predicate();
    return Exprs.isCondition(test)
            && !Exprs.usesPosition(test)
            && ownerOfWords(context, filter.base()) != null
        ? new Expr.Flwor(
            at,
            List.of(
                new Clause.For(at, word, null, filter.base()),
                new Clause.Where(test.position(), FlatLoops.about(word, test))),
            new Expr.Variable(at, word))
        : null;
  }

  /** Null unless the expression gives the words of a node around the rows in hand. */
  static @Nullable Context ownerOfWords(Context context, Expr words) {
    return givesWords(context, words)
            && context.ownerOf(words) instanceof Context owner
            && owner.isInDocument()
            && !context.isOnRowsOf(owner)
        ? owner
        : null;
  }

  /** Whether it may take one of a node's words by a position that a row inside that node gives. */
  static boolean mayIndex(Context context, Expr.Filter filter) {
    return context.isInDocument()
        && (filter.predicate() instanceof Expr.Variable
            || filter.predicate() instanceof Expr.Arithmetic)
        && context.isUsedBy(filter.predicate())
        && ownerOfWords(context, filter.base()) != null;
  }

  private static boolean givesWords(Context context, Expr expr) {
    return switch (expr) {
      case Expr.Call call -> call.name().equals("tokenize");
      case Expr.Filter filter -> givesWords(context, filter.base());
      case Expr.Variable(_, String name) ->
          context.variables().get(name) instanceof Context.Binding known && hasWords(known.value());
      default -> false;
    };
  }

  private static boolean hasWords(Value value) {
    return value instanceof Words
        || value instanceof Value.Parted
        || value.sources().stream().anyMatch(OuterWords::hasWords);
  }
}
