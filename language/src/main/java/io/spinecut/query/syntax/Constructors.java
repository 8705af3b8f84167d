package io.spinecut.query.syntax;

import io.spinecut.query.logical.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Parses element constructors, such as {@code <a b="{@x}">{c}</a>}, as calls that no query can
 * write.
 */
public final class Constructors {
  /** It takes the name, the attributes, and then each text, element or pair of braces inside. */
  public static final String ELEMENT = "new element";

  /** It takes the name, and then each text or pair of braces in the value. */
  public static final String ATTRIBUTE = "new attribute";

  private final Tokens tokens;
  private final Supplier<Expr> expression;

  Constructors(Tokens tokens, Supplier<Expr> expression) {
    this.tokens = tokens;
    this.expression = expression;
  }

  /** Whether XML has such a character. */
  public static boolean isXml(int character) {
    return character < ' '
        ? "\t\n\r".indexOf(character) >= 0
        : character < Character.MIN_SURROGATE
            || (character > Character.MAX_SURROGATE && character < 0xfffe)
            || Character.isSupplementaryCodePoint(character);
  }

  /** Parses one, from the tokens that {@link Markup} has made of it. */
  Expr element() {
    return named(ELEMENT);
  }

  private Expr named(String function) {
    int at = tokens.take().position();
    List<Expr> parts = new ArrayList<>(List.of(new Expr.StringLiteral(at, tokens.take().text())));
    while (!tokens.accept(Markup.END)) {
      parts.add(tokens.at(Markup.ATTRIBUTE) ? named(ATTRIBUTE) : part());
    }
    return new Expr.Call(at, function, List.copyOf(parts));
  }

  private Expr part() {
    if (tokens.at(Markup.ELEMENT)) {
      return element();
    }
    Token first = tokens.take();
    if (!first.is("{")) {
      return new Expr.StringLiteral(first.position(), first.text());
    }
    Expr inner = tokens.at("}") ? new Expr.Sequence(first.position(), List.of()) : expression.get();
    tokens.expect("}");
    return inner;
  }
}
