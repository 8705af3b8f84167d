package io.spinecut.query.regex;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each offset of a text, the instructions from which the rest of it leads to a match. An
 * automaton finds them from the end backward, and makes its states as it goes, as an {@link
 * Automaton} does. Only one block's offsets are held. Each later block is read once more, from the
 * state at its end. For one thread.
 */
final class Prospects {
  private static final int MAX_STATES = 2_000;

  /** About what the states of a block may take, and as much again those that are remembered. */
  private static final int MAX_BITS = 1 << 25;

  private static final int MAX_REMEMBERED_STEPS = 500_000;
  private static final int LEAST_BLOCK = 256;
  private static final int LARGEST_BLOCK = 1 << 14;

  /** In a program of at most so many instructions, a state remembers the ways through it. */
  private static final int SMALL_PROGRAM = 64;

  static final class State {
    private static final State[] UNKNOWN = {};

    final BitSet live;
    final boolean startsMatch;

    /** By the symbol before it, and whether {@code ^} holds or a word ends before that. */
    @Nullable State[] earlier = UNKNOWN;

    boolean isRemembered;

    /** The characters of ASCII that are known to lead back to it, where {@code ^} doesn't hold. */
    final long[] loops = new long[2];

    /** By instruction, for the {@link Tracer}. It may be empty. */
    final Tracer.@Nullable Way[] ways;

    State(BitSet live, boolean startsMatch, int ways) {
      this.ways = new Tracer.Way[ways];
      this.live = live;
      this.startsMatch = startsMatch;
    }
  }

  private record Checkpoint(int offset, State state) {}

  private final Program program;
  private final Alphabet alphabet;

  /** For each instruction, those that go on to it. */
  private final int[][] sources;

  private final int[] stack;
  private final int blockBytes;
  private final Map<BitSet, State> known = new HashMap<>();
  private final State afterEnd = new State(new BitSet(), false, 0);
  private int rememberedSteps;

  private final Slice text = new Slice();

  /** The ends of the blocks after this one, the nearest first. */
  private final Deque<Checkpoint> later = new ArrayDeque<>();

  /** The block's states, each with the offset from which on it holds. The nearest is at the top. */
  private State[] states = {};

  private int[] starts = {};
  private int top;

  private int blockEnd;

  Prospects(Program program, Alphabet alphabet) {
    this.program = program;
    this.alphabet = alphabet;
    Heap.expect(100L * program.size());
    sources = sourcesIn(program);
    stack = new int[program.size()];
    blockBytes = Math.clamp(MAX_BITS / program.size(), LEAST_BLOCK, LARGEST_BLOCK);
  }

  private static int[][] sourcesIn(Program program) {
    List<IntStream.Builder> sources = new ArrayList<>();
    for (int at = 0; at < program.size(); at++) {
      sources.add(IntStream.builder());
    }
    for (int at = 0; at < program.size(); at++) {
      Program.Instruction instruction = program.get(at);
      if (instruction.action() != Program.Action.MATCH) {
        sources.get(instruction.next()).add(at);
      }
      if (instruction.action() == Program.Action.FORK) {
        sources.get(instruction.other()).add(at);
      }
    }
    return sources.stream().map(each -> each.build().toArray()).toArray(int[][]::new);
  }

  /** Takes a new text. Its offsets may then be asked about in ascending order. */
  void read(Slice whole) {
    text.set(whole.bytes(), whole.start(), whole.end());
    later.clear();
    int room = Math.min(blockBytes, text.length()) + Integer.BYTES;
    if (states.length < room) {
      Heap.expect(4L * Integer.BYTES * room);
      states = new State[2 * room];
      starts = new int[2 * room];
    }
    boolean isEmpty = text.length() == 0;
    var end =
        new Checkpoint(
            text.end(), before(afterEnd, Alphabet.END, isEmpty, isAfterWord(text.end())));
    for (Checkpoint start = fill(end); start.offset > text.start(); start = fill(end)) {
      later.push(end);
      end = start;
    }
  }

  /** Reads the block that ends here, and returns its start. */
  private Checkpoint fill(Checkpoint end) {
    Cancellation.poll();
    byte[] bytes = text.bytes();
    blockEnd = end.offset;
    State state = end.state;
    top = 0;
    states[0] = state;
    starts[0] = blockEnd;
    int at = blockEnd;
    for (int stop = Math.max(text.start(), at - blockBytes); at > stop; ) {
      at = Utf8.startBefore(bytes, at);
      boolean atStart = at == text.start() || (program.multiline && bytes[at - 1] == '\n');
      State earlier =
          before(state, alphabet.symbol(Utf8.characterAt(bytes, at)), atStart, isAfterWord(at));
      if (!earlier.equals(state)) {
        state = earlier;
        states[++top] = state;
      } else if (bytes[at] >= 0 && !atStart && !program.multiline && !program.asksForEdges()) {
        Bits.set(state.loops, bytes[at]);
      }
      long[] loops = state.loops;
      while (at - 1 > stop && bytes[at - 1] >= 0 && Bits.get(loops, bytes[at - 1])) {
        at--;
      }
      starts[top] = at;
    }
    return new Checkpoint(at, state);
  }

  /** The first offset from this one on at which a match of some characters starts, or -1. */
  int nextStart(int from) {
    int at = from;
    while (at < text.end() && !stateAt(at).startsMatch) {
      at = top > 0 ? starts[top - 1] : Math.max(blockEnd, at + Utf8.width(text.bytes()[at]));
    }
    return at < text.end() ? at : -1;
  }

  /** At the start of a character, or at the end. */
  State stateAt(int offset) {
    while (offset > blockEnd) {
      var _ = fill(later.pop());
    }
    while (top > 0 && starts[top - 1] <= offset) {
      top--;
    }
    return states[top];
  }

  private boolean isAfterWord(int offset) {
    if (!program.asksForEdges() || offset == text.start()) {
      return false;
    }
    int last = Utf8.characterAt(text.bytes(), Utf8.startBefore(text.bytes(), offset));
    return program.isInWord(alphabet.symbol(last), alphabet);
  }

  private State before(State state, int symbol, boolean atStart, boolean afterWord) {
    int step = 3 * symbol + (atStart ? 1 : afterWord ? 2 : 0);
    State earlier = step < state.earlier.length ? state.earlier[step] : null;
    if (earlier == null) {
      earlier = remembered(retreat(state.live, symbol, atStart, afterWord));
      remember(state, step, earlier);
    }
    return earlier;
  }

  @SuppressWarnings("ReferenceEquality")
  private void remember(State state, int step, State earlier) {
    if (state.isRemembered || state == afterEnd) {
      if (step >= state.earlier.length) {
        rememberedSteps += step + 8 - state.earlier.length;
        state.earlier = Arrays.copyOf(state.earlier, step + 8);
      }
      state.earlier[step] = earlier;
    }
  }

  private State remembered(BitSet live) {
    State state = known.get(live);
    if (state == null) {
      if (known.size() >= Math.min(MAX_STATES, blockBytes)
          || rememberedSteps > MAX_REMEMBERED_STEPS) {
        forget();
      }
      Heap.expect(500 + live.size() / Byte.SIZE);
      state =
          new State(
              live, live.get(program.start), program.size() <= SMALL_PROGRAM ? program.size() : 0);
      state.isRemembered = true;
      known.put(live, state);
    }
    return state;
  }

  private void forget() {
    for (State state : known.values()) {
      state.isRemembered = false;
      state.earlier = State.UNKNOWN;
    }
    afterEnd.earlier = State.UNKNOWN;
    known.clear();
    rememberedSteps = 0;
  }

  /** The instructions that are live before a symbol, given those after it. */
  private BitSet retreat(BitSet after, int symbol, boolean atStart, boolean afterWord) {
    Cancellation.poll();
    BitSet live = new BitSet(program.size());
    int height = 0;
    for (int at = 0; at < program.size(); at++) {
      Program.Instruction instruction = program.get(at);
      if (instruction.action() == Program.Action.MATCH
          || (after.get(instruction.next()) && instruction.takes(symbol, alphabet))) {
        live.set(at);
        stack[height++] = at;
      }
    }
    while (height > 0) {
      for (int source : sources[stack[--height]]) {
        boolean passes =
            switch (program.get(source).action()) {
              case FORK, MARK -> true;
              case AT_START -> atStart;
              case AT_END -> program.isEnd(symbol);
              case AT_EDGE ->
                  program.get(source).passesBetween(afterWord, program.isInWord(symbol, alphabet));
              case TAKE, TAKE_ANY, MATCH -> false;
            };
        if (passes && !live.get(source)) {
          live.set(source);
          stack[height++] = source;
        }
      }
    }
    return live;
  }
}
