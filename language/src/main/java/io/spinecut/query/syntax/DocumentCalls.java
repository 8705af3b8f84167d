package io.spinecut.query.syntax;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Source;
import io.spinecut.tree.DocumentName;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Versions are pinned before a query runs, so it has to spell out the documents that it reads. */
final class DocumentCalls {
  private static final int MAX_NAME = 256;
  private static final int MAX_VERSION_DIGITS = 18;

  private DocumentCalls() {}

  /** Null unless the function is {@code doc} or {@code collection}. */
  static @Nullable Expr of(Source source, int position, String function, List<Expr> arguments) {
    boolean isCollection = function.equals("collection");
    if (!isCollection && !function.equals("doc")) {
      return null;
    }
    long version = arguments.size() == 2 && !isCollection ? version(arguments.getLast()) : 0;
    if ((arguments.size() == 1 || version > 0)
        && arguments.getFirst() instanceof Expr.StringLiteral(_, String name)
        && !name.isEmpty()
        && name.length() <= MAX_NAME
        && name.chars().noneMatch(Character::isISOControl)) {
      return new Expr.Documents(position, new DocumentName(name, version, isCollection));
    }
    throw source.error(
        position,
        "UNSUPPORTED",
        isCollection
            ? "collection takes a pattern for names, as a literal or a parameter: collection('forum-*')"
            : "doc takes a name and perhaps a version, as literals or parameters: doc('users') or doc('users', 3)");
  }

  /** 0 unless it is a whole number. */
  private static long version(Expr expr) {
    return expr instanceof Expr.NumberLiteral(_, BigDecimal number)
            && number.stripTrailingZeros().scale() <= 0
            && number.precision() - number.scale() <= MAX_VERSION_DIGITS
        ? number.longValueExact()
        : 0;
  }
}
