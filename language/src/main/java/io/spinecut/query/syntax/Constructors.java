package io.spinecut.query.syntax;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Source;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Element constructors, such as {@code <a b="{@x}">{c}</a>}. No query makes nodes, so each becomes
 * the string of its XML, and may stand only where nothing can tell the difference.
 */
public final class Constructors {
  /** The function that writes nodes, or values, as an element's content. */
  public static final String CONTENT = "content of";

  /** The function that writes values as those of an attribute. */
  public static final String ATTRIBUTE = "attribute value of";

  private final Source source;
  private final Tokens tokens;
  private final Supplier<Expr> expression;

  /** The positions of all constructors, and of those not yet known to be in a proper place. */
  private final Set<Integer> all = new HashSet<>();

  private final TreeSet<Integer> unplaced = new TreeSet<>();

  Constructors(Source source, Tokens tokens, Supplier<Expr> expression) {
    this.source = source;
    this.tokens = tokens;
    this.expression = expression;
  }

  /** Parses one, from the tokens that {@link Markup} has made of it. */
  Expr element() {
    int at = tokens.take().position();
    String name = tokens.take().text();
    List<Expr> parts = new ArrayList<>(List.of(new Expr.StringLiteral(at, "<" + name)));
    while (tokens.accept(Markup.ATTRIBUTE)) {
      parts.add(new Expr.StringLiteral(at, " " + tokens.take().text() + "=\""));
      while (!tokens.accept(Markup.END)) {
        parts.add(new Expr.Call(tokens.position(), ATTRIBUTE, List.of(part())));
      }
      parts.add(new Expr.StringLiteral(at, "\""));
    }
    boolean isEmpty = tokens.at(Markup.END);
    parts.add(new Expr.StringLiteral(at, isEmpty ? "/" : ">"));
    while (!tokens.accept(Markup.END)) {
      parts.add(content(tokens.position(), part()));
    }
    parts.add(new Expr.StringLiteral(at, isEmpty ? ">" : "</" + name + ">"));
    all.add(at);
    unplaced.add(at);
    return new Expr.Call(at, "concat", List.copyOf(parts));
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

  private Expr content(int at, Expr items) {
    List<Expr> results = results(items).toList();
    if (results.stream().noneMatch(this::isElement)) {
      return new Expr.Call(at, CONTENT, List.of(items));
    }
    if (!results.stream().allMatch(this::isElement)) {
      throw source.error(
          at,
          "UNSUPPORTED",
          "new elements need braces of their own: write {$a}<b/> for {$a, <b/>}");
    }
    results.forEach(it -> unplaced.remove(it.position()));
    return isElement(items) ? items : new Expr.Call(at, "string-join", List.of(items));
  }

  private boolean isElement(Expr expr) {
    return expr instanceof Expr.Call && all.contains(expr.position());
  }

  /** The expressions whose items are those of one. */
  private static Stream<Expr> results(Expr expr) {
    return switch (expr) {
      case Expr.Flwor flwor -> results(flwor.result());
      case Expr.If choice -> Stream.concat(results(choice.then()), results(choice.otherwise()));
      case Expr.Sequence sequence -> sequence.items().stream().flatMap(Constructors::results);
      case Expr.Path path -> results(path.right());
      case Expr.SimpleMap map -> results(map.right());
      default -> Stream.of(expr);
    };
  }

  /** Refuses any that is neither in another, nor a row or a cell of the answer. */
  void requirePlaced(Expr query) {
    results(query)
        .flatMap(it ->
            it instanceof Expr.ArrayConstructor row
                ? row.members().stream().flatMap(Constructors::results)
                : Stream.of(it))
        .filter(this::isElement)
        .forEach(it -> unplaced.remove(it.position()));
    if (!unplaced.isEmpty()) {
      throw source.error(
          unplaced.first(),
          "UNSUPPORTED",
          "a new element is only text for the answer: return it, or write it inside another");
    }
  }
}
