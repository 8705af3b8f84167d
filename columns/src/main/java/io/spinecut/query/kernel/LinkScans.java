package io.spinecut.query.kernel;

import static io.spinecut.query.kernel.LongVectors.LONGS;
import static io.spinecut.query.kernel.LongVectors.STEP;
import static io.spinecut.query.kernel.LongVectors.carries;
import static io.spinecut.query.kernel.LongVectors.earlier;
import static io.spinecut.query.kernel.LongVectors.later;
import static io.spinecut.query.kernel.LongVectors.load;
import static io.spinecut.query.kernel.LongVectors.mirrored;
import static io.spinecut.query.kernel.LongVectors.preceding;

import io.spinecut.tree.bits.Bits;
import jdk.incubator.vector.LongVector;

/**
 * Boolean scans on masks of rows, from the tile's two <i>links</i>: which rows have a child, and
 * which have a next sibling.
 *
 * <p>A row with both is an <i>open</i>, and a row with neither a <i>close</i>. They pair up as
 * brackets do: an open's close is its last descendant, and its next sibling comes right after that.
 * Every other row leads straight to the next. So a word covers 64 rows, a chain has no brackets at
 * all, and a random tree has a quarter as many as it has parentheses.
 *
 * <p>A row's <i>level</i> is the innermost pair that it lies in. A scan along siblings is an
 * addition for each of the {@link Spans}, and then one loop that joins the words. Scans that go
 * backward work on mirrored words. {@link Hops} has the scans that need no spans.
 */
final class LinkScans {
  private final Scratch scratch;
  private final long[] parents;
  private final long[] followed;
  private final Spans spans;
  private final int rows;
  private final int words;

  LinkScans(long[] parents, long[] followed, Scratch scratch) {
    this.scratch = scratch;
    this.parents = parents;
    this.followed = followed;
    rows = scratch.rows();
    words = Bits.words(rows);
    long[] brackets = scratch.mask();
    for (int word = 0; word < words; word++) {
      brackets[word] = ~(parents[word] ^ followed[word]);
    }
    spans = new Spans(parents, brackets, rows, scratch);
  }

  /** A stop is an unmarked row that is reached, but passes nothing on. */
  long[] laterSiblingsOf(long[] marks, long[] stops) {
    long[] links = scratch.andNot(followed, stops);
    long[] into = scratch.mask();
    long[] inner = scratch.mask();
    for (int word = 0; word < words; word += STEP) {
      passAlongSpans(spans.forward, word, links, marks, into, inner);
    }
    long[] room = scratch.mask();
    passAcrossWords(spans.unpaired, followed, links, inner, marks, into, room, words);
    scratch.release(links, inner, room);
    Bits.trim(into, rows);
    return into;
  }

  /**
   * Carries marks along the linked rows of each span's own level, and over the spans within it. It
   * also writes the mask of all spans.
   */
  private void passAlongSpans(
      long[] rounds, int word, long[] links, long[] marks, long[] into, long[] spanned) {
    LongVector linked = load(links, word);
    LongVector given = load(marks, word).and(linked);
    LongVector found = LongVector.zero(LONGS);
    LongVector inner = found;
    for (int at = spans.start(word), to = spans.start(word + STEP); at < to; at += STEP) {
      LongVector span = load(rounds, at);
      LongVector own = span.and(inner.not());
      found = found.or(carries(span.and(linked.or(inner)), given.and(own)).and(own));
      inner = inner.or(span);
    }
    found.intoArray(into, word);
    inner.intoArray(spanned, word);
  }

  /** An unpaired open leaves on the stack what its next sibling gets, and its close takes that. */
  private static void passAcrossWords(
      long[] unpaired,
      long[] followed,
      long[] links,
      long[] inner,
      long[] marks,
      long[] into,
      long[] room,
      int words) {
    BitStack stack = new BitStack(room);
    long carry = 0;
    for (int word = 0; word < words; word++) {
      long opens = unpaired[word] & followed[word];
      long closes = unpaired[word] ^ opens;
      long passing = (links[word] | inner[word]) & ~opens;
      long given = marks[word] & passing & ~inner[word] | stack.pop(closes);
      passing |= given;
      long found = passing + given + carry ^ passing ^ given;
      carry = (given | passing & found) >>> 63;
      stack.push(found & links[word] | marks[word], opens);
      into[word] |= found & ~inner[word];
    }
  }

  long[] earlierSiblingsOf(long[] marks, long[] stops) {
    long[] firsts = firstChildren(parents, parents, scratch);
    long[] preceded = scratch.mask();
    long[] own = scratch.mask();
    long[] opens = scratch.mask();
    long[] closes = scratch.mask();
    long[] inner = scratch.mask();
    long[] into = scratch.mask();
    for (int word = 0; word < words; word += STEP) {
      LongVector unpaired = load(spans.unpaired, word);
      mirrored(unpaired.and(load(parents, word))).intoArray(opens, word);
      mirrored(unpaired.and(load(parents, word).not())).intoArray(closes, word);
      mirrored(load(firsts, word).or(load(stops, word)).not()).intoArray(preceded, word);
      mirrored(load(marks, word)).intoArray(own, word);
      passAlongSpans(spans.backward, word, preceded, own, into, inner);
    }
    passBackAcrossWords(opens, closes, preceded, inner, own, into, firsts, words);
    scratch.release(firsts, preceded, own, opens, closes, inner);
    for (int word = 0; word < words; word += STEP) {
      mirrored(load(into, word)).intoArray(into, word);
    }
    return into;
  }

  /** An unpaired close leaves on the stack what comes from the row after it, for its open. */
  private static void passBackAcrossWords(
      long[] opens,
      long[] closes,
      long[] preceded,
      long[] inner,
      long[] marks,
      long[] into,
      long[] room,
      int words) {
    BitStack stack = new BitStack(room);
    long carry = 0;
    for (int word = words - 1; word >= 0; word--) {
      long popped = stack.pop(opens[word]);
      long given = (marks[word] & ~inner[word] | popped) & preceded[word];
      long passing = (preceded[word] | inner[word]) & ~closes[word] | given;
      long found = passing + given + carry ^ passing ^ given;
      carry = (given | passing & found) >>> 63;
      stack.push(found, closes[word]);
      into[word] |= found & ~(inner[word] | closes[word]) | popped;
    }
  }

  /** The first children of the marked rows, as a new array. */
  static long[] firstChildren(long[] marks, long[] parents, Scratch scratch) {
    int words = Bits.words(scratch.rows());
    long[] into = scratch.mask();
    into[0] = (marks[0] & parents[0]) << 1;
    for (int word = 1; word < words; word += STEP) {
      later(load(marks, word).and(load(parents, word)))
          .or(earlier(load(marks, word - 1).and(load(parents, word - 1)), 63))
          .intoArray(into, word);
    }
    return into;
  }

  /** The rows whose first child is marked. */
  static long[] parentsOfFirst(long[] marks, long[] parents, Scratch scratch) {
    int words = Bits.words(scratch.rows());
    long[] into = scratch.mask();
    for (int word = 0; word < words; word += STEP) {
      preceding(marks, word).and(load(parents, word)).intoArray(into, word);
    }
    return into;
  }
}
