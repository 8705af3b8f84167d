package io.spinecut.query.regex;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.tree.Slice;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Finds a text's matches one after another, with their groups. It takes the preferred way through
 * the program among those that have {@link Prospects}, and so never reads past a match or goes
 * back. Trying a way that fails only far ahead would make the text's matches together quadratic.
 * For one thread.
 */
final class Tracer {
  private static final int STEPS_PER_POLL = 1 << 16;

  private final Program program;
  private final Prospects prospects;

  /** Where each group starts and ends, or -1. Group 0 is the match. */
  final int[] bounds;

  private final int[] stack;
  private final long[] visited;
  private long visit;
  private int steps;

  /** The instruction that {@link #follow} reaches in one state, and the bounds that it sets. */
  @SuppressWarnings("ArrayRecordComponent")
  record Way(Program.Instruction reached, int[] marks) {}

  /** With {@code groups} 0, the term has none. */
  Tracer(Term term, int groups, boolean multiline, Alphabet alphabet) {
    program = Program.anchored(term, multiline);
    prospects = new Prospects(program, alphabet);
    bounds = new int[2 * (groups + 1)];
    Heap.expect(16L * program.size());
    stack = new int[2 * program.size() + 1];
    visited = new long[program.size()];
  }

  void read(Slice text) {
    prospects.read(text);
  }

  /** As {@link Searcher#find}, in the text that was last read. */
  boolean find(Slice text, int from) {
    int at = prospects.nextStart(from);
    if (at < 0) {
      return false;
    }
    Arrays.fill(bounds, -1);
    bounds[0] = at;
    Program.Instruction reached = follow(program.start, at);
    while (reached.action() != Program.Action.MATCH) {
      at += Utf8.width(text.bytes()[at]);
      reached = follow(reached.next(), at);
    }
    bounds[1] = at;
    return true;
  }

  /**
   * Goes from a live instruction to the one that takes the character at an offset, or matches. Only
   * a repeat of nothing is a dead end. Under a mark's place in the stack is the bound to restore.
   */
  private Program.Instruction follow(int first, int offset) {
    Prospects.State state = prospects.stateAt(offset);
    if (first < state.ways.length && state.ways[first] instanceof Way known) {
      for (int mark : known.marks) {
        bounds[mark] = offset;
      }
      return known.reached;
    }
    return search(state, first, offset);
  }

  /** The bounds that are set on the way to what was last taken from a stack of this height. */
  private int[] marksBelow(int height) {
    IntStream.Builder marks = IntStream.builder();
    for (int at = height - 1; at >= 0; at -= stack[at] < 0 ? 2 : 1) {
      if (stack[at] < 0) {
        marks.add(~stack[at]);
      }
    }
    return marks.build().toArray();
  }

  private Program.Instruction search(Prospects.State state, int first, int offset) {
    BitSet live = state.live;
    visit++;
    stack[0] = first;
    for (int top = 1; ; ) {
      if (++steps % STEPS_PER_POLL == 0) {
        Cancellation.poll();
      }
      int at = stack[--top];
      if (at < 0) {
        bounds[~at] = stack[--top];
      } else if (live.get(at) && visited[at] != visit) {
        visited[at] = visit;
        Program.Instruction instruction = program.get(at);
        switch (instruction.action()) {
          case TAKE, TAKE_ANY, MATCH -> {
            if (first < state.ways.length) {
              state.ways[first] = new Way(instruction, marksBelow(top));
            }
            return instruction;
          }
          case FORK -> stack[top++] = instruction.other();
          case MARK -> {
            stack[top++] = bounds[instruction.other()];
            stack[top++] = ~instruction.other();
            bounds[instruction.other()] = offset;
          }
          case AT_START, AT_END, AT_EDGE -> {}
        }
        stack[top++] = instruction.next();
      }
    }
  }
}
