package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A node of the tree that {@code analyze-string} gives. Steps go through it as through any tree,
 * but it is in no document, and shows as its value.
 *
 * @param order its place among the nodes of all such trees
 */
record Analyzed(long order, NodeKind kind, String name, String text, List<Analyzed> below) {
  /** Groups come by their numbers, and one that took no part in a match has no node. */
  static Analyzed of(String text, Pattern pattern, LongSupplier orders) {
    Analyzed result = element(orders, "fn:analyze-string-result", text);
    List<Integer> parents = parents(pattern.pattern());
    for (Matcher match = pattern.matcher(text); match.find(); ) {
      List<Analyzed> groups = new ArrayList<>(List.of(element(orders, "fn:match", match.group())));
      result.below.add(groups.getFirst());
      for (int number = 1; number <= match.groupCount(); number++) {
        Analyzed group = element(orders, "fn:group", Objects.toString(match.group(number), ""));
        group.below.add(
            new Analyzed(
                orders.getAsLong(), NodeKind.ATTRIBUTE, "nr", Integer.toString(number), List.of()));
        groups.add(group);
        if (match.group(number) != null) {
          groups.get(parents.get(number - 1)).below.add(group);
        }
      }
    }
    return result;
  }

  private static Analyzed element(LongSupplier orders, String name, String text) {
    return new Analyzed(orders.getAsLong(), NodeKind.ELEMENT, name, text, new ArrayList<>());
  }

  /** The group around each, or 0. {@link Patterns} writes no bracket that stands for itself. */
  private static List<Integer> parents(String pattern) {
    List<Integer> parents = new ArrayList<>();
    List<Integer> open = new ArrayList<>(List.of(0));
    for (int at = 0; at < pattern.length(); at++) {
      if (pattern.startsWith("(?", at)) {
        open.add(open.getLast());
      } else if (pattern.charAt(at) == '(') {
        parents.add(open.getLast());
        open.add(parents.size());
      } else if (pattern.charAt(at) == ')') {
        open.removeLast();
      }
    }
    return parents;
  }

  static List<Object> inOrder(List<Object> nodes) {
    Map<Long, Object> byOrder = new TreeMap<>();
    nodes.forEach(node -> byOrder.put(((Analyzed) node).order, node));
    return List.copyOf(byOrder.values());
  }

  List<Object> along(Axis axis, NodeTest test) {
    return along(axis)
        .filter(it ->
            test.matches(it.kind, it.name) || test.matches(it.kind, it.name.replace("fn:", "")))
        .map(Object.class::cast)
        .toList();
  }

  private Stream<Analyzed> along(Axis axis) {
    return switch (axis) {
      case CHILD, ATTRIBUTE ->
          below.stream().filter(it -> (it.kind == NodeKind.ATTRIBUTE) == (axis == Axis.ATTRIBUTE));
      case DESCENDANT_OR_SELF ->
          Stream.concat(Stream.of(this), along(Axis.CHILD).flatMap(it -> it.along(axis)));
      default ->
          throw SpinecutException.invalid("UNSUPPORTED", "steps go only down from analyze-string");
    };
  }

  Untyped value() {
    return Untyped.ofText(text);
  }
}
