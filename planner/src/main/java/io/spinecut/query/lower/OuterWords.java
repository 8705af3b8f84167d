package io.spinecut.query.lower;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Words;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls in a loop that go through the words of a node around it, so that each is made
 * once.
 */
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

  private static boolean givesWords(Context context, Expr expr) {
    return switch (expr) {
      case Expr.Call call -> call.name().equals("tokenize");
      case Expr.Variable(_, String name) ->
          context.variables().get(name) instanceof Context.Binding known && hasWords(known.value());
      default -> false;
    };
  }

  private static boolean hasWords(Value value) {
    return value instanceof Words || value.sources().stream().anyMatch(OuterWords::hasWords);
  }
}
