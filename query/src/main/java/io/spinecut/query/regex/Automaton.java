package io.spinecut.query.regex;

import io.spinecut.query.kernel.Utf8;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic automaton whose states are made when a text first reaches them. If they grow too
 * many they are all forgotten, so memory is bounded and a character never costs more than one walk
 * of the program. For one thread.
 *
 * <p>A state is a list of <i>threads</i>: instructions, each with what precedes it in the text. A
 * match is seen one symbol late, since {@code $} looks at what follows.
 */
final class Automaton {
  /** A pseudo-thread, first in the list: a match ended before the last symbol. */
  static final int MATCHED = -1;

  /** What can precede a thread: nothing special, the start of a line, or that of the text. */
  private static final int CONTEXTS = 3;

  private static final int LINE_START = 1;
  private static final int TEXT_START = 2;
  static final int ASCII = 128;
  private static final int MAX_STATES = 2_000;
  private static final int MAX_CACHED_INTS = 500_000;

  /** What a match means for the other threads. */
  enum Goal {
    /** Any match settles it. */
    ANY,
    /** Only the threads that the pattern prefers to it go on. */
    PREFERRED,
    LONGEST
  }

  static final class State {
    private static final State[] UNKNOWN = {};

    final int[] threads;
    final boolean matched;

    /** Whether no further text changes the outcome. */
    final boolean settled;

    private final int hash;
    private @Nullable State[] bySymbol = UNKNOWN;
    private int number = -1;

    State(int[] threads) {
      this.threads = threads;
      matched = threads.length > 0 && threads[0] == MATCHED;
      settled = threads.length == (matched ? 1 : 0);
      hash = Arrays.hashCode(threads);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof State state
          && hash == state.hash
          && Arrays.equals(threads, state.threads);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final Program program;
  private final Alphabet alphabet;
  private final Goal goal;
  private final Map<State, State> known = new HashMap<>();
  private final State[] byNumber = new State[MAX_STATES];
  private final State[] starts = new State[CONTEXTS];
  private int cachedInts;

  /** For a state and an ASCII byte, the offset here of the next state if it is plain, or else 0. */
  private int[] table = new int[0];

  private final Strides strides;
  private final int[] visited;
  private final int[] reached;
  private final int[] stack;
  private final int[] found;
  private int visit;
  private int stoppedAt;

  Automaton(Program program, Alphabet alphabet, Goal goal) {
    this.program = program;
    this.alphabet = alphabet;
    this.goal = goal;
    strides = new Strides(alphabet);
    Heap.expect(20L * program.size());
    visited = new int[program.size()];
    reached = new int[program.size()];
    stack = new int[2 * program.size() + 1];
    found = new int[program.size() + 1];
    Arrays.setAll(starts, context -> new State(new int[] {thread(program.start, context)}));
  }

  /** The first state, after a byte or, given -1, at the start of the text. */
  State start(int previous) {
    int context = previous < 0 ? TEXT_START : previous == '\n' ? LINE_START : 0;
    starts[context] = cached(starts[context]);
    return starts[context];
  }

  /** Every thread that a state can hold. */
  IntStream threads() {
    IntStream afterCharacters =
        IntStream.range(0, program.size())
            .mapToObj(program::get)
            .filter(
                it -> it.action() == Program.Action.TAKE || it.action() == Program.Action.TAKE_ANY)
            .flatMapToInt(it -> IntStream.of(thread(it.next(), 0), thread(it.next(), LINE_START)));
    return IntStream.concat(afterCharacters, IntStream.of(thread(program.start, TEXT_START)))
        .distinct();
  }

  /** More than any thread. */
  int threadBound() {
    return program.size() * CONTEXTS;
  }

  private int thread(int instruction, int context) {
    boolean matters = program.looksBehind && (context == TEXT_START || program.multiline);
    return instruction * CONTEXTS + (matters ? context : 0);
  }

  /** Whether a match has ended by the end of a text that leads to this state. */
  boolean accepts(State state) {
    return (state.matched && goal == Goal.ANY) || follow(state, Alphabet.END).matched;
  }

  State step(State state, int character) {
    return follow(state, alphabet.symbol(character));
  }

  /** The state after some bytes, or the first on the way that has matched or is settled. */
  State run(State from, byte[] bytes, int start, int end) {
    State state = from;
    int at = start;
    for (boolean stop = state.settled; at < end && !stop; stop = state.settled || state.matched) {
      int[] steps = table;
      int offset = strides.run(steps, offset(cached(state)), bytes, at, end);
      at = strides.stoppedAt();
      for (int last = offset < steps.length ? end : at; at < last; at++) {
        int next = bytes[at] < 0 ? 0 : steps[offset + bytes[at]];
        if (next == 0) {
          break;
        }
        offset = next;
      }
      state = byNumber[offset / ASCII - 1];
      if (at < end) {
        state = stepAndRemember(state, Utf8.characterAt(bytes, at));
        at += Utf8.width(bytes[at]);
      }
    }
    stoppedAt = at;
    return state;
  }

  /** The offset after the last character that {@link #run} took. */
  int stoppedAt() {
    return stoppedAt;
  }

  private static int offset(State state) {
    return (state.number + 1) * ASCII;
  }

  private State stepAndRemember(State state, int character) {
    State next = step(state, character);
    if (character < ASCII && !next.settled && !next.matched && state.number >= 0) {
      int needed = Math.max(offset(state), offset(next)) + ASCII;
      if (needed > table.length) {
        Heap.expect(2L * Integer.BYTES * needed);
        table = Arrays.copyOf(table, Math.min(2 * needed, (MAX_STATES + 1) * ASCII));
      }
      table[offset(state) + character] = offset(next);
    }
    return next;
  }

  private State follow(State state, int symbol) {
    State own = cached(state);
    State next = symbol < own.bySymbol.length ? own.bySymbol[symbol] : null;
    return next != null ? next : learn(own, symbol);
  }

  private State learn(State state, int symbol) {
    State next = cached(new State(advance(state.threads, symbol)));
    if (state.number >= 0) {
      if (symbol >= state.bySymbol.length) {
        cachedInts += symbol + 8 - state.bySymbol.length;
        state.bySymbol = Arrays.copyOf(state.bySymbol, symbol + 8);
      }
      state.bySymbol[symbol] = next;
    }
    return next;
  }

  /** The one equal state that has a number and remembers its steps. */
  private State cached(State state) {
    State same = state.number >= 0 ? state : known.get(state);
    if (same != null) {
      return same;
    }
    if (known.size() == MAX_STATES || cachedInts > MAX_CACHED_INTS) {
      forget();
    }
    Heap.expect(100 + (long) Integer.BYTES * state.threads.length);
    cachedInts += state.threads.length;
    state.number = known.size();
    byNumber[state.number] = state;
    known.put(state, state);
    return state;
  }

  private void forget() {
    for (State state : known.keySet()) {
      state.number = -1;
      state.bySymbol = State.UNKNOWN;
    }
    known.clear();
    cachedInts = 0;
    Arrays.fill(table, 0);
    strides.forget();
  }

  /** Walks from each thread, most preferred first, to the instructions that take the symbol. */
  private int[] advance(int[] threads, int symbol) {
    if (++visit == Integer.MAX_VALUE) {
      Arrays.fill(visited, 0);
      Arrays.fill(reached, 0);
      visit = 1;
    }
    boolean atEnd = symbol == Alphabet.END || (program.multiline && symbol == Alphabet.NEWLINE);
    int nextContext = symbol == Alphabet.NEWLINE ? LINE_START : 0;
    boolean matched = false;
    int count = 1;
    for (int index = 0; index < threads.length && (!matched || goal == Goal.LONGEST); index++) {
      int top = threads[index] == MATCHED ? 0 : 1;
      stack[0] = threads[index] / CONTEXTS;
      while (top > 0 && (!matched || goal == Goal.LONGEST)) {
        int at = stack[--top];
        if (visited[at] == visit) {
          continue;
        }
        visited[at] = visit;
        Program.Instruction instruction = program.get(at);
        int next = instruction.next();
        switch (instruction.action()) {
          case FORK -> {
            stack[top++] = instruction.other();
            stack[top++] = next;
          }
          case AT_START, AT_END -> {
            boolean holds =
                instruction.action() == Program.Action.AT_END
                    ? atEnd
                    : threads[index] % CONTEXTS != 0;
            stack[top] = next;
            top += holds ? 1 : 0;
          }
          case TAKE, TAKE_ANY -> {
            if (reached[next] != visit && takes(instruction, symbol)) {
              reached[next] = visit;
              found[count++] = thread(next, nextContext);
            }
          }
          case MATCH -> matched = true;
        }
      }
    }
    found[0] = MATCHED;
    if (goal != Goal.PREFERRED) {
      Arrays.sort(found, 1, count);
    }
    return Arrays.copyOfRange(found, matched ? 0 : 1, matched && goal == Goal.ANY ? 1 : count);
  }

  private boolean takes(Program.Instruction instruction, int symbol) {
    return instruction.action() == Program.Action.TAKE
        ? alphabet.isIn(symbol, instruction.other())
        : symbol != Alphabet.END;
  }
}
