package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Source;
import io.spinecut.query.syntax.Constructors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * No query makes nodes, so each element constructor becomes the string of its XML, and may stand
 * only where nothing can tell the difference: in another, or as a row or a cell of the answer.
 */
public final class NewElements {
  /** The function that writes nodes, or values, as an element's content. */
  public static final String CONTENT = "content of";

  /** The same where a new element around it declares a default namespace. */
  public static final String CONTENT_BELOW_A_DEFAULT = "content below a default namespace of";

  /** The function that writes values as those of an attribute. */
  public static final String ATTRIBUTE = "attribute value of";

  private final Source source;

  private NewElements(Source source) {
    this.source = source;
  }

  static Program apply(Source source, Program program) {
    NewElements rule = new NewElements(source);
    Expr body =
        mapResults(
            program.body(),
            it ->
                it instanceof Expr.ArrayConstructor
                    ? Exprs.map(it, cell -> mapResults(cell, item -> rule.asText(item, false)))
                    : rule.asText(it, false));
    return new Program(program.functions(), body).map(rule::requireNone);
  }

  private Expr requireNone(Expr expr) {
    if (isElement(expr)) {
      throw source.error(
          expr.position(),
          "UNSUPPORTED",
          "a new element is only text for the answer: return it, or write it inside another");
    }
    return Exprs.map(expr, this::requireNone);
  }

  /** Anything but a constructor is given back. */
  private Expr asText(Expr expr, boolean isBelowDefault) {
    if (!isElement(expr)) {
      return expr;
    }
    int at = expr.position();
    List<Expr> texts = new ArrayList<>(List.of(new Expr.StringLiteral(at, "<" + name(expr))));
    List<Expr> inside = new ArrayList<>();
    boolean hasDefault = isBelowDefault;
    for (Expr part : parts(expr)) {
      if (part instanceof Expr.Call call && call.name().equals(Constructors.ATTRIBUTE)) {
        texts.add(new Expr.StringLiteral(at, " " + name(part) + "=\""));
        parts(part).forEach(it -> texts.add(new Expr.Call(it.position(), ATTRIBUTE, List.of(it))));
        texts.add(new Expr.StringLiteral(at, "\""));
        if (name(part).equals("xmlns")) {
          hasDefault = !parts(part).isEmpty();
        }
      } else {
        inside.add(content(part, hasDefault));
      }
    }
    texts.add(new Expr.StringLiteral(at, inside.isEmpty() ? "/" : ">"));
    texts.addAll(inside);
    texts.add(new Expr.StringLiteral(at, inside.isEmpty() ? ">" : "</" + name(expr) + ">"));
    return new Expr.Call(at, "concat", List.copyOf(texts));
  }

  private Expr content(Expr items, boolean isBelowDefault) {
    int at = items.position();
    Set<Boolean> areElements = new HashSet<>();
    Expr texts =
        mapResults(
            items,
            it -> {
              areElements.add(isElement(it));
              return asText(it, isBelowDefault);
            });
    if (!areElements.contains(true)) {
      return new Expr.Call(at, isBelowDefault ? CONTENT_BELOW_A_DEFAULT : CONTENT, List.of(items));
    }
    if (areElements.contains(false)) {
      throw source.error(
          at,
          "UNSUPPORTED",
          "new elements need braces of their own: write {$a}<b/> for {$a, <b/>}");
    }
    return isElement(items) ? texts : new Expr.Call(at, "string-join", List.of(texts));
  }

  private static boolean isElement(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(Constructors.ELEMENT);
  }

  private static String name(Expr constructor) {
    return ((Expr.StringLiteral) Exprs.operands(constructor).getFirst()).value();
  }

  private static List<Expr> parts(Expr constructor) {
    return Exprs.operands(constructor).stream().skip(1).toList();
  }

  /** Changes the expressions whose items are those of one. */
  private static Expr mapResults(Expr expr, UnaryOperator<Expr> change) {
    return switch (expr) {
      case Expr.Flwor(int at, List<Clause> clauses, Expr result) ->
          new Expr.Flwor(at, clauses, mapResults(result, change));
      case Expr.If(int at, Expr condition, Expr then, Expr otherwise) ->
          new Expr.If(at, condition, mapResults(then, change), mapResults(otherwise, change));
      case Expr.Sequence _ -> Exprs.map(expr, item -> mapResults(item, change));
      case Expr.Path(int at, Expr left, Expr right) ->
          new Expr.Path(at, left, mapResults(right, change));
      case Expr.SimpleMap(int at, Expr left, Expr right) ->
          new Expr.SimpleMap(at, left, mapResults(right, change));
      default -> change.apply(expr);
    };
  }
}
