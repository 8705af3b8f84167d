package io.spinecut.query.regex;

import java.util.ArrayList;
import java.util.List;

/** A pattern as a nondeterministic automaton, by Thompson's construction. It is immutable. */
final class Program {
  /** What an instruction does before it goes on to its {@code next}. */
  enum Action {
    /** Takes a character of the set {@code other}. */
    TAKE,
    TAKE_ANY,
    /** Also goes on to {@code other}, which is less preferred. */
    FORK,
    /** Notes the offset as the bound {@code other}: a group's start if that is even, or its end. */
    MARK,
    AT_START,
    AT_END,
    /** At the edge of a word if {@code other} is 1, and anywhere else if it is 0. */
    AT_EDGE,
    MATCH
  }

  record Instruction(Action action, int next, int other) {
    boolean passesBetween(boolean afterWord, boolean beforeWord) {
      return (afterWord != beforeWord) == (other == 1);
    }

    boolean takes(int symbol, Alphabet alphabet) {
      return action == Action.TAKE
          ? alphabet.isIn(symbol, other)
          : action == Action.TAKE_ANY && symbol != Alphabet.END;
    }
  }

  private final List<Instruction> instructions = new ArrayList<>();
  final boolean multiline;
  final boolean looksBehind;
  final int start;

  /** The set of a word's characters, if the pattern asks for edges of words. */
  private int words = -1;

  private Program(Term term, boolean multiline, boolean isAnchored) {
    this.multiline = multiline;
    int anchored = compile(term, add(Action.MATCH, 0, 0));
    // With no thread that waits for a later start, a text that fails is read no further.
    boolean startsOnce = isAnchored || (!multiline && get(anchored).action == Action.AT_START);
    start = startsOnce ? anchored : add(Action.FORK, anchored, add(Action.TAKE_ANY, size() + 1, 0));
    looksBehind = instructions.stream().anyMatch(it -> it.action == Action.AT_START);
  }

  /** A match may start anywhere. */
  static Program searching(Term term, boolean multiline) {
    return new Program(term, multiline, false);
  }

  /** A match starts at the first character. */
  static Program anchored(Term term, boolean multiline) {
    return new Program(term, multiline, true);
  }

  /** Whether {@code $} holds before a symbol. */
  boolean isEnd(int symbol) {
    return symbol == Alphabet.END || (multiline && symbol == Alphabet.NEWLINE);
  }

  boolean asksForEdges() {
    return words >= 0;
  }

  boolean isInWord(int symbol, Alphabet alphabet) {
    return asksForEdges() && alphabet.isIn(symbol, words);
  }

  int size() {
    return instructions.size();
  }

  Instruction get(int index) {
    return instructions.get(index);
  }

  /** Returns the first instruction of a term that goes on to {@code next}. */
  private int compile(Term term, int next) {
    return switch (term) {
      case Term.One one -> add(Action.TAKE, next, one.set());
      case Term.Anchor(boolean atStart) -> add(atStart ? Action.AT_START : Action.AT_END, next, 0);
      case Term.WordEdge edge -> {
        words = edge.words();
        yield add(Action.AT_EDGE, next, edge.negated() ? 0 : 1);
      }
      case Term.Group(int number, Term inner) ->
          add(Action.MARK, compile(inner, add(Action.MARK, next, 2 * number + 1)), 2 * number);
      case Term.Sequence(List<Term> terms) -> {
        int first = next;
        for (Term each : terms.reversed()) {
          first = compile(each, first);
        }
        yield first;
      }
      case Term.Choice(List<Term> terms) -> {
        int first = compile(terms.getLast(), next);
        for (Term each : terms.subList(0, terms.size() - 1).reversed()) {
          first = add(Action.FORK, compile(each, next), first);
        }
        yield first;
      }
      case Term.Repeat repeat -> compileRepeat(repeat, next);
    };
  }

  private int compileRepeat(Term.Repeat repeat, int next) {
    int first = next;
    int copies = repeat.least();
    if (repeat.most() == Term.Repeat.UNBOUNDED) {
      int loop = add(Action.FORK, 0, 0);
      int body = compile(repeat.term(), loop);
      instructions.set(loop, fork(repeat, body, next));
      // x* is (x+)? where x may be empty, so that an empty x is preferred to none.
      first = copies > 0 ? body : repeat.term().mayBeEmpty() ? add(fork(repeat, body, next)) : loop;
      copies--;
    }
    for (int optional = repeat.least(); optional < repeat.most(); optional++) {
      first = add(fork(repeat, compile(repeat.term(), first), next));
    }
    for (; copies > 0; copies--) {
      first = compile(repeat.term(), first);
    }
    return first;
  }

  private static Instruction fork(Term.Repeat repeat, int again, int done) {
    return repeat.greedy()
        ? new Instruction(Action.FORK, again, done)
        : new Instruction(Action.FORK, done, again);
  }

  private int add(Action action, int next, int other) {
    return add(new Instruction(action, next, other));
  }

  private int add(Instruction instruction) {
    instructions.add(instruction);
    return size() - 1;
  }
}
