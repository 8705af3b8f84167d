package io.spinecut.checker.model;

import java.nio.charset.StandardCharsets;
import java.util.Random;

/**
 * A document as arrays in preorder. Each node has a weight, written before its children, and a
 * tail, written after them.
 */
public final class Tree {
  final int[] parent;
  final long[] weight;
  final long[] tail;
  private final boolean json;

  public Tree(Recipe recipe) {
    Random random = new Random(recipe.seed());
    int size = recipe.nodes();
    json = recipe.json();
    parent = new int[size];
    weight = random.longs(size, -100, 101).toArray();
    tail = random.longs(size, 1, 1_000_000).toArray();
    int[] path = new int[size];
    int depth = 0;
    parent[0] = -1;
    for (int node = 1; node < size; node++) {
      int closed =
          switch (recipe.shape()) {
            case CHAIN -> 0;
            case CATERPILLAR -> node < size * 3L / 4 ? node % 2 : 2;
            case SAWTOOTH -> random.nextInt(700) == 0 ? random.nextInt(1_000) : 0;
            case BUSHY -> random.nextInt(depth > 12 ? 4 : 2);
          };
      depth = Math.max(0, depth - closed);
      parent[node] = path[depth];
      path[++depth] = node;
    }
  }

  public byte[] text() {
    StringBuilder text = new StringBuilder(json ? "[" : "");
    int open = -1;
    for (int node = 0; node < parent.length; node++) {
      boolean follows = open != parent[node];
      closeUpTo(text, open, parent[node]);
      if (json) {
        text.append(follows ? "," : "").append("{\"w\":").append(weight[node]).append(",\"k\":[");
      } else {
        text.append("<n w=\"").append(weight[node]).append("\">");
      }
      open = node;
    }
    closeUpTo(text, open, -1);
    return text.append(json ? "]" : "").toString().getBytes(StandardCharsets.UTF_8);
  }

  private void closeUpTo(StringBuilder text, int innermost, int staysOpen) {
    for (int node = innermost; node != staysOpen; node = parent[node]) {
      text.append(json ? "],\"t\":" : "<t>").append(tail[node]).append(json ? "}" : "</t></n>");
    }
  }

  /** For each node, the sum of the values of its proper ancestors. */
  long[] above(long[] values) {
    long[] sums = new long[parent.length];
    for (int node = 1; node < parent.length; node++) {
      sums[node] = sums[parent[node]] + values[parent[node]];
    }
    return sums;
  }

  /** For each node, the sum of the values of its proper descendants. */
  long[] below(long[] values) {
    long[] sums = new long[parent.length];
    for (int node = parent.length - 1; node > 0; node--) {
      sums[parent[node]] += sums[node] + values[node];
    }
    return sums;
  }
}
