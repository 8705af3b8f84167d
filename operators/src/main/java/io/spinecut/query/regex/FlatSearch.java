package io.spinecut.query.regex;

import io.spinecut.query.kernel.AsciiSet;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.tree.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches for a pattern that is a row of sets, each perhaps repeated, by trying and going back. It
 * passes over a run of a set 64 bytes at a time. That way can be quadratic or worse, so it gives up
 * after so many tries, and leaves the text to the automata. For one thread.
 */
final class FlatSearch {
  private static final int MOST_STEPS = 64;

  private enum Kind {
    TAKE,
    MARK,
    AT_START,
    AT_END
  }

  /**
   * @param index of the set that it takes, or of the bound that it marks
   */
  private record Step(Kind kind, int index, int least, int most, boolean greedy) {
    Step(Kind kind, int index) {
      this(kind, index, 1, 1, true);
    }
  }

  private final Alphabet alphabet;
  private final Step[] steps;
  private final AsciiSet[] sets;

  /** The first step that is no mark. */
  private final int lead;

  /** Where each group starts and ends. Group 0 is the match. */
  final int[] bounds;

  private long triesLeft;

  private FlatSearch(List<Step> steps, int groups, Alphabet alphabet) {
    this.alphabet = alphabet;
    this.steps = steps.toArray(Step[]::new);
    sets = new AsciiSet[steps.size()];
    for (int at = 0; at < sets.length; at++) {
      Step step = steps.get(at);
      sets[at] = new AsciiSet(it -> step.kind == Kind.TAKE && isMember(step, it));
    }
    lead = (int) steps.stream().takeWhile(step -> step.kind == Kind.MARK).count();
    bounds = new int[2 * (groups + 1)];
  }

  /** Null for any other pattern, and for one that matches the empty string. */
  static @Nullable FlatSearch of(Regex regex, Alphabet alphabet) {
    List<Step> steps = new ArrayList<>();
    return !regex.flags.multiline() && !regex.term.mayBeEmpty() && add(regex.grouped, steps)
        ? new FlatSearch(steps, regex.groups, alphabet)
        : null;
  }

  private static boolean add(Term term, List<Step> steps) {
    return steps.size() < MOST_STEPS
        && switch (term) {
          case Term.One one -> steps.add(new Step(Kind.TAKE, one.set()));
          case Term.Repeat(Term.One one, int least, int most, boolean greedy) ->
              steps.add(new Step(Kind.TAKE, one.set(), least, most, greedy));
          case Term.Anchor(boolean atStart) ->
              steps.add(new Step(atStart ? Kind.AT_START : Kind.AT_END, 0));
          case Term.Group group ->
              steps.add(new Step(Kind.MARK, 2 * group.number()))
                  && add(group.term(), steps)
                  && steps.add(new Step(Kind.MARK, 2 * group.number() + 1));
          case Term.Sequence(List<Term> terms) -> terms.stream().allMatch(it -> add(it, steps));
          default -> false;
        };
  }

  /** Allows so many tries for all searches of the next text. */
  void allow(long tries) {
    triesLeft = tries;
  }

  boolean hasGivenUp() {
    return triesLeft < 0;
  }

  /** As {@link Searcher#find}. It also finds nothing once it has given up. */
  boolean find(Slice text, int from) {
    Step first = steps[lead];
    if (first.kind != Kind.TAKE) {
      bounds[0] = from;
      return matches(text, 0, from);
    }
    for (int at = from; !hasGivenUp(); at += Utf8.width(text.bytes()[at])) {
      at = first.least > 0 ? next(text, lead, at, true) : at;
      bounds[0] = at;
      if (matches(text, 0, at)) {
        return true;
      }
      // A later start in the same run could only end it at the same places.
      at = first.most == Term.Repeat.UNBOUNDED ? next(text, lead, at, false) : at;
      if (at == text.end()) {
        break;
      }
    }
    return false;
  }

  private boolean matches(Slice text, int firstStep, int from) {
    int at = --triesLeft < 0 ? -1 : from;
    for (int index = firstStep; index < steps.length && at >= 0; index++) {
      Step step = steps[index];
      if (step.kind == Kind.TAKE) {
        for (int taken = 0; taken < step.least && at >= 0; taken++, triesLeft--) {
          at = take(text, index, at);
        }
        if (at >= 0 && step.most != step.least) {
          return step.greedy ? matchesMost(text, index, at) : matchesFewest(text, index, at);
        }
      } else if (step.kind == Kind.MARK) {
        bounds[step.index] = at;
      } else if (at != (step.kind == Kind.AT_START ? text.start() : text.end())) {
        return false;
      }
    }
    bounds[1] = at;
    return at >= 0;
  }

  /** For a repeat that has taken its fewest characters. */
  private boolean matchesMost(Slice text, int index, int from) {
    Step step = steps[index];
    int at = step.most == Term.Repeat.UNBOUNDED ? next(text, index, from, false) : from;
    for (int taken = step.least; taken < step.most && take(text, index, at) >= 0; taken++) {
      at = take(text, index, at);
    }
    while (!matches(text, index + 1, at)) {
      if (at == from || hasGivenUp()) {
        return false;
      }
      do {
        at = Utf8.startBefore(text.bytes(), at);
        triesLeft--;
      } while (at > from && isStuck(text, index + 1, at));
    }
    return true;
  }

  private boolean isStuck(Slice text, int index, int at) {
    return steps[index].kind == Kind.TAKE && steps[index].least > 0 && take(text, index, at) < 0;
  }

  private boolean matchesFewest(Slice text, int index, int from) {
    int at = from;
    for (int taken = steps[index].least; !matches(text, index + 1, at); taken++) {
      at = take(text, index, at);
      if (at < 0 || taken == steps[index].most || hasGivenUp()) {
        return false;
      }
    }
    return true;
  }

  /** The offset after a character of a step's set, or -1 if none is here. */
  private int take(Slice text, int index, int at) {
    if (at == text.end()) {
      return -1;
    }
    byte first = text.bytes()[at];
    if (first >= 0) {
      return sets[index].has(first) ? at + 1 : -1;
    }
    return isMember(steps[index], Utf8.characterAt(text.bytes(), at)) ? at + Utf8.width(first) : -1;
  }

  /** The offset of the next character that is in a step's set, or that isn't, or else the end. */
  private int next(Slice text, int index, int from, boolean member) {
    byte[] bytes = text.bytes();
    for (int at = from; at < text.end(); triesLeft--) {
      long found = sets[index].find(bytes, at, text.end());
      found = member ? found | AsciiSet.findOthers(bytes, at, text.end()) : ~found;
      at += Long.numberOfTrailingZeros(found);
      if (found != 0) {
        if (at == text.end() || bytes[at] >= 0 || take(text, index, at) >= 0 == member) {
          return at;
        }
        at += Utf8.width(bytes[at]);
      }
    }
    return text.end();
  }

  private boolean isMember(Step step, int character) {
    return alphabet.isIn(alphabet.symbol(character), step.index);
  }
}
