package io.spinecut.query.regex;

import io.spinecut.query.kernel.Cancellation;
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
  /** A pseudo-thread, alone in the list: a match ended before the last symbol. */
  static final int MATCHED = -1;

  /** What can precede a thread: nothing special, the start of a line or of the text, or a word. */
  private static final int CONTEXTS = 4;

  private static final int LINE_START = 1;
  private static final int TEXT_START = 2;
  private static final int AFTER_WORD = 3;
  static final int ASCII = 128;
  private static final int MAX_STATES = 2_000;
  private static final int MAX_CACHED_INTS = 500_000;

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
      settled = matched || threads.length == 0;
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
  private final Map<State, State> known = new HashMap<>();
  private final State[] byNumber = new State[MAX_STATES];
  private State start;
  private int cachedInts;

  /** For a state and an ASCII byte, the offset here of the next state if it is plain, or else 0. */
  private int[] table = new int[0];

  private final Strides strides;
  private final int[] visited;
  private final int[] reached;
  private final int[] stack;
  private final int[] found;
  private int visit;

  Automaton(Program program, Alphabet alphabet) {
    this.program = program;
    this.alphabet = alphabet;
    strides = new Strides(alphabet);
    Heap.expect(20L * program.size());
    visited = new int[program.size()];
    reached = new int[program.size()];
    stack = new int[2 * program.size() + 1];
    found = new int[program.size() + 1];
    start = new State(new int[] {thread(program.start, TEXT_START)});
  }

  /** The state at the start of a text. */
  State start() {
    start = cached(start);
    return start;
  }

  /** Every thread that a state can hold. */
  IntStream threads() {
    IntStream afterCharacters =
        IntStream.range(0, program.size())
            .mapToObj(program::get)
            .filter(
                it -> it.action() == Program.Action.TAKE || it.action() == Program.Action.TAKE_ANY)
            .flatMapToInt(it ->
                IntStream.of(0, LINE_START, AFTER_WORD).map(before -> thread(it.next(), before)));
    return IntStream.concat(afterCharacters, IntStream.of(thread(program.start, TEXT_START)))
        .distinct();
  }

  /** More than any thread. */
  int threadBound() {
    return program.size() * CONTEXTS;
  }

  private int thread(int instruction, int context) {
    boolean matters =
        context == AFTER_WORD
            ? program.asksForEdges()
            : program.looksBehind && (context == TEXT_START || program.multiline);
    return instruction * CONTEXTS + (matters ? context : 0);
  }

  /** Whether a match has ended by the end of a text that leads to this state. */
  boolean accepts(State state) {
    return state.matched || follow(state, Alphabet.END).matched;
  }

  private State step(State state, int character) {
    return follow(state, alphabet.symbol(character));
  }

  /** The state after some bytes, or the first on the way that is settled. */
  State run(State from, byte[] bytes, int start, int end) {
    State state = from;
    int at = start;
    while (at < end && !state.settled) {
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
    return state;
  }

  private static int offset(State state) {
    return (state.number + 1) * ASCII;
  }

  private State stepAndRemember(State state, int character) {
    State next = step(state, character);
    if (character < ASCII && !next.settled && state.number >= 0) {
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

  /** Walks from each thread to the instructions that take the symbol. Any match settles it. */
  private int[] advance(int[] threads, int symbol) {
    Cancellation.poll();
    if (++visit == Integer.MAX_VALUE) {
      Arrays.fill(visited, 0);
      Arrays.fill(reached, 0);
      visit = 1;
    }
    boolean isInWord = program.isInWord(symbol, alphabet);
    int nextContext = symbol == Alphabet.NEWLINE ? LINE_START : isInWord ? AFTER_WORD : 0;
    int count = 0;
    for (int thread : threads) {
      // No line starts after a newline that ends the text.
      int context = thread % CONTEXTS;
      boolean atStart = context == TEXT_START || (context == LINE_START && symbol != Alphabet.END);
      stack[0] = thread / CONTEXTS;
      for (int top = 1; top > 0; ) {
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
          case MARK -> stack[top++] = next;
          case AT_START, AT_END -> {
            boolean holds =
                instruction.action() == Program.Action.AT_END ? program.isEnd(symbol) : atStart;
            stack[top] = next;
            top += holds ? 1 : 0;
          }
          case AT_EDGE -> {
            stack[top] = next;
            top += instruction.passesBetween(context == AFTER_WORD, isInWord) ? 1 : 0;
          }
          case TAKE, TAKE_ANY -> {
            if (reached[next] != visit && instruction.takes(symbol, alphabet)) {
              reached[next] = visit;
              found[count++] = thread(next, nextContext);
            }
          }
          case MATCH -> {
            return new int[] {MATCHED};
          }
        }
      }
    }
    Arrays.sort(found, 0, count);
    return Arrays.copyOf(found, count);
  }
}
