package io.spinecut.checker.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A tree as shuffled rows that name their parents. A query picks most of the rows, and those are
 * nested again, so the children of the others are orphans.
 */
public final class FlatTree {
  private final Tree tree;
  private final boolean json;
  private final int leastWeight;
  private final List<Integer> order;

  public FlatTree(Recipe recipe) {
    Random random = new Random(recipe.seed());
    tree = new Tree(recipe);
    json = recipe.json();
    leastWeight = (int) Math.min(tree.weight[0], random.nextInt(-101, -98));
    order = new ArrayList<>(IntStream.range(0, recipe.nodes()).boxed().toList());
    Collections.shuffle(order, random);
  }

  public String allRows() {
    return flat(order);
  }

  public String pickingQuery() {
    return (json ? "/json/_[w >= %d]" : "/all/n[@w >= %d]").formatted(leastWeight);
  }

  /** The export of that query's stored answer. */
  public String pickedRows() {
    return flat(picked());
  }

  /** The members of the request that nests the rows. */
  public Map<String, String> nesting() {
    return json
        ? Map.of("rows", "/json/_", "id", "id", "parent", "up")
        : Map.of("rows", "/all/n", "id", "@id", "parent", "@up");
  }

  /** The root names a parent too. */
  public long orphans() {
    return picked().stream().filter(node -> pickedParent(node) < 0).count();
  }

  /** The export of the nested rows. */
  public String nested() {
    Map<Integer, List<Integer>> children =
        picked().stream().collect(Collectors.groupingBy(this::pickedParent));
    StringBuilder text = new StringBuilder(json ? "[" : "<all>");
    Deque<Iterator<Integer>> open = new ArrayDeque<>();
    open.push(children.getOrDefault(-1, List.of()).iterator());
    while (!open.isEmpty()) {
      if (!open.element().hasNext()) {
        open.pop();
        text.append(open.isEmpty() ? "" : json ? "]}" : "</n>");
        continue;
      }
      int node = open.element().next();
      text.append(json && text.charAt(text.length() - 1) != '[' ? "," : "").append(start(node));
      if (json || children.containsKey(node)) {
        text.append(json ? ",\"children\":[" : ">");
        open.push(children.getOrDefault(node, List.of()).iterator());
      } else {
        text.append("/>");
      }
    }
    return text.append(json ? "]" : "</all>").toString();
  }

  private List<Integer> picked() {
    return order.stream().filter(node -> tree.weight[node] >= leastWeight).toList();
  }

  private int pickedParent(int node) {
    int parent = tree.parent[node];
    return parent >= 0 && tree.weight[parent] >= leastWeight ? parent : -1;
  }

  private String flat(List<Integer> nodes) {
    String rows =
        nodes.stream()
            .map(node -> start(node) + (json ? "}\n" : "/>"))
            .collect(Collectors.joining());
    return json ? rows.strip() : "<all>" + rows + "</all>";
  }

  private String start(int node) {
    return json
        ? "{\"id\":" + node + ",\"up\":" + tree.parent[node] + ",\"w\":" + tree.weight[node]
        : "<n id=\"" + node + "\" up=\"" + tree.parent[node] + "\" w=\"" + tree.weight[node] + '"';
  }
}
