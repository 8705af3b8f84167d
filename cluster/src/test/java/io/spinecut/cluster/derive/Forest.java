package io.spinecut.cluster.derive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Flat rows in some order, and the tree that they describe, worked out plainly.
 *
 * @param parents by id, in the order of the rows
 */
public record Forest(Map<Integer, Integer> parents, boolean isXml) {
  public static final int NO_PARENT = -1;

  /** The rows have the ids from 0. */
  public static Forest of(
      int rows, IntUnaryOperator parent, @Nullable Random shuffler, boolean isXml) {
    List<Integer> ids = new ArrayList<>(IntStream.range(0, rows).boxed().toList());
    if (shuffler != null) {
      Collections.shuffle(ids, shuffler);
    }
    Map<Integer, Integer> parents = new LinkedHashMap<>();
    ids.forEach(id -> parents.put(id, parent.applyAsInt(id)));
    return new Forest(parents, isXml);
  }

  /** Short and long ones are hashed in different ways. */
  static String key(int id) {
    return id == NO_PARENT ? "" : (id % 3 == 0 ? "a longer kéy " : "") + id;
  }

  String row(int id) {
    return isXml
        ? start(id) + (content(id).isEmpty() ? "/>" : ">" + content(id) + endTag(id))
        : start(id) + "}";
  }

  private String start(int id) {
    String parent = key(Objects.requireNonNull(parents.get(id)));
    return isXml
        ? "<r%d id=\"%s\" up=\"%s\"".formatted(id % 2, key(id), parent)
        : "{\"id\":\"%s\",\"up\":\"%s\",\"a\":[%s]"
            .formatted(key(id), parent, id % 2 == 0 ? "" : "{}");
  }

  private static String content(int id) {
    return List.of("", "", "a&lt;b", "<c/>").get(id % 4);
  }

  private static String endTag(int id) {
    return "</r" + id % 2 + ">";
  }

  public String flat() {
    String rows = parents.keySet().stream().map(this::row).collect(Collectors.joining("\n"));
    return isXml ? "<top>" + rows + "</top>" : rows;
  }

  public long orphans() {
    return parents.values().stream()
        .filter(it -> it != NO_PARENT && !parents.containsKey(it))
        .count();
  }

  /** As an export has it. */
  public String nested() {
    Map<Integer, List<Integer>> children = new HashMap<>();
    parents.forEach((id, parent) ->
        children
            .computeIfAbsent(
                parents.containsKey(parent) ? parent : NO_PARENT, _ -> new ArrayList<>())
            .add(id));
    StringBuilder text = new StringBuilder(isXml ? "<top>" : "[");
    Deque<Object> pending = new ArrayDeque<>(children.getOrDefault(NO_PARENT, List.of()));
    while (!pending.isEmpty()) {
      Object next = pending.pop();
      if (!(next instanceof Integer id)) {
        text.append(next);
      } else if (isXml && !children.containsKey(id)) {
        text.append(row(id));
      } else {
        text.append(isXml || text.charAt(text.length() - 1) == '[' ? "" : ",");
        text.append(start(id)).append(isXml ? ">" + content(id) : ",\"children\":[");
        pending.push(isXml ? endTag(id) : "]}");
        children.getOrDefault(id, List.of()).reversed().forEach(pending::push);
      }
    }
    return text.append(isXml ? "</top>" : "]").toString();
  }
}
