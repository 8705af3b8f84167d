package io.spinecut.query.lower.function;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.RowFunctions;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Levenshtein's distance between two strings, in code points. A missing one has none. */
public final class EditDistance {
  public static final String NAME = "edit-distance";

  /** The work is the product of the lengths, which this keeps linear in the document. */
  static final int MOST_CHARACTERS = 1_000;

  private EditDistance() {}

  static Value of(Context context, List<Value> both) {
    return besideLiterals(List.of(false, false)).call(context, both);
  }

  /** A null or a blank would be close to every short word. But a literal is meant as it stands. */
  public static Library.Body of(Expr.Call call) {
    return besideLiterals(
        call.arguments().stream()
            .map(it -> it instanceof Expr.StringLiteral || it instanceof Expr.Parameter)
            .toList());
  }

  private static Library.Body besideLiterals(List<Boolean> areWritten) {
    return Library.ofAtoms(2, (rows, both) -> of(rows, both, areWritten));
  }

  private static Atom of(Context context, List<Atom> both, List<Boolean> areWritten) {
    List<Text> texts = both.stream().map(Atoms::text).toList();
    for (Text text : texts) {
      context.check(
          text.length(context).compare(Relation.GREATER, Amounts.of(MOST_CHARACTERS)),
          "STRING_TOO_LONG",
          "edit-distance takes strings of at most %d characters: write substring(x, 1, %1$d)"
              .formatted(MOST_CHARACTERS));
    }
    var distances =
        RowFunctions.number(
            "edit distance",
            context.candidates(texts.stream().allMatch(Text::isConstant)).operator(),
            texts.stream().map(it -> it.whole(context)).toList(),
            row -> between(row.text(0), row.text(1)));
    Mask given = Mask.ALL;
    for (int at = 0; at < both.size(); at++) {
      given =
          given.and(
              areWritten.get(at) ? both.get(at).present() : texts.get(at).blank(context).not());
    }
    return Atom.Numeric.of(Amounts.of(distances).where(given));
  }

  private static @Nullable BigDecimal between(String one, String other) {
    int[] first = one.codePoints().limit(MOST_CHARACTERS + 1).toArray();
    int[] second = other.codePoints().limit(MOST_CHARACTERS + 1).toArray();
    if (first.length > MOST_CHARACTERS || second.length > MOST_CHARACTERS) {
      return null;
    }
    // One row of the table: from a prefix of the first to each prefix of the second.
    int[] costs = new int[second.length + 1];
    Arrays.setAll(costs, length -> length);
    for (int character : first) {
      int diagonal = costs[0]++;
      for (int at = 1; at < costs.length; at++) {
        int replaced = diagonal + (character == second[at - 1] ? 0 : 1);
        diagonal = costs[at];
        costs[at] = Math.min(replaced, Math.min(costs[at], costs[at - 1]) + 1);
      }
    }
    return BigDecimal.valueOf(costs[second.length]);
  }
}
