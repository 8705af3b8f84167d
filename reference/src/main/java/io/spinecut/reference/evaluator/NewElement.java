package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.syntax.Constructors;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** What an element constructor gives. It shows as its XML. */
record NewElement(String xml) {
  /** The variable, which no query can name, that holds the new elements' default namespace. */
  private static final String DEFAULT = " default namespace";

  static NewElement of(
      Expr.Call constructor, Scope outer, BiFunction<Expr, Scope, List<Object>> values) {
    Scope scope = outer;
    StringBuilder start = new StringBuilder("<" + name(constructor));
    List<String> inside = new ArrayList<>();
    for (Expr part : parts(constructor)) {
      if (part instanceof Expr.Call attribute && attribute.name().equals(Constructors.ATTRIBUTE)) {
        String text =
            parts(attribute).stream()
                .map(it -> values.apply(it, outer))
                .map(Serializer::spaced)
                .collect(Collectors.joining());
        start.append(" %s=\"%s\"".formatted(name(attribute), Serializer.inAttribute(text)));
        scope = name(attribute).equals("xmlns") ? scope.with(DEFAULT, List.of(text)) : scope;
      } else {
        inside.add(content(values.apply(part, scope), scope));
      }
    }
    String xml =
        start
            + (inside.isEmpty()
                ? "/>"
                : ">" + String.join("", inside) + "</" + name(constructor) + ">");
    if (xml.chars().anyMatch(it -> it >= 0xfffe || (it < ' ' && "\t\r\n".indexOf(it) < 0))) {
      throw Values.typeError("XML has no such character");
    }
    return new NewElement(xml);
  }

  private static String content(List<Object> items, Scope scope) {
    boolean isBelowDefault =
        Optional.ofNullable(scope.variables().get(DEFAULT))
            .filter(it -> !it.read(Mentions.Order.SEEN).equals(List.of("")))
            .isPresent();
    return items.stream().allMatch(NewElement.class::isInstance)
        ? items.stream().map(Object::toString).collect(Collectors.joining())
        : Serializer.content(items, isBelowDefault);
  }

  private static String name(Expr.Call constructor) {
    return ((Expr.StringLiteral) constructor.arguments().getFirst()).value();
  }

  private static List<Expr> parts(Expr.Call constructor) {
    return constructor.arguments().stream().skip(1).toList();
  }

  @Override
  public String toString() {
    return xml;
  }
}
