package io.spinecut.query.operator.scalar;

import io.spinecut.tree.Slice;
import java.util.Arrays;

/**
 * Tells which of many strings occur in a text, in one reading of it, as Aho and Corasick do. A
 * state is a start of one of the strings.
 */
final class ManyNeedles {
  /** The state of the empty string. It is nobody's child, so it also stands for none. */
  static final int EMPTY = 0;

  /** So many states take some megabytes. */
  static final int ENOUGH = 1 << 18;

  private final int[] ofFirstByte = new int[256];
  private int[] firstChild = new int[16];
  private int[] nextSibling = new int[16];
  private byte[] lastByte = new byte[16];
  private int size = 1;

  int size() {
    return size;
  }

  /** Returns the string's state. */
  int add(Slice needle) {
    int state = EMPTY;
    for (int at = needle.start(); at < needle.end(); at++) {
      int next = child(state, needle.bytes()[at]);
      state = next == EMPTY ? addChild(state, needle.bytes()[at]) : next;
    }
    return state;
  }

  private int addChild(int parent, byte next) {
    if (size == lastByte.length) {
      firstChild = Arrays.copyOf(firstChild, 2 * size);
      nextSibling = Arrays.copyOf(nextSibling, 2 * size);
      lastByte = Arrays.copyOf(lastByte, 2 * size);
    }
    lastByte[size] = next;
    nextSibling[size] = firstChild[parent];
    firstChild[parent] = size;
    if (parent == EMPTY) {
      ofFirstByte[next & 0xff] = size;
    }
    return size++;
  }

  private int child(int state, byte next) {
    int child = state == EMPTY ? ofFirstByte[next & 0xff] : firstChild[state];
    while (child != EMPTY && lastByte[child] != next) {
      child = nextSibling[child];
    }
    return child;
  }

  /** For each state, whether its string occurs. */
  boolean[] findIn(byte[] text) {
    int[] longestEnd = new int[size];
    int[] shortestFirst = new int[size];
    for (int done = 0, queued = 1; done < queued; done++) {
      int parent = shortestFirst[done];
      for (int child = firstChild[parent]; child != EMPTY; child = nextSibling[child]) {
        longestEnd[child] =
            parent == EMPTY ? EMPTY : step(longestEnd[parent], lastByte[child], longestEnd);
        shortestFirst[queued++] = child;
      }
    }
    boolean[] occurs = new boolean[size];
    occurs[EMPTY] = true;
    int state = EMPTY;
    for (byte next : text) {
      state = step(state, next, longestEnd);
      occurs[state] = true;
    }
    for (int at = size - 1; at > 0; at--) {
      occurs[longestEnd[shortestFirst[at]]] |= occurs[shortestFirst[at]];
    }
    return occurs;
  }

  /**
   * @param longestEnd for each state, the longest other one in which it ends
   */
  private int step(int from, byte next, int[] longestEnd) {
    int state = from;
    while (state != EMPTY && child(state, next) == EMPTY) {
      state = longestEnd[state];
    }
    return child(state, next);
  }
}
