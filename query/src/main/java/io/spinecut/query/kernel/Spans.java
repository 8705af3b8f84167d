package io.spinecut.query.kernel;

import static io.spinecut.query.kernel.LongVectors.STEP;
import static io.spinecut.query.kernel.LongVectors.earlier;
import static io.spinecut.query.kernel.LongVectors.later;
import static io.spinecut.query.kernel.LongVectors.load;
import static io.spinecut.query.kernel.LongVectors.marked;
import static io.spinecut.query.kernel.LongVectors.smearBack;

import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The nodes of a tile that open and close within one word of 64 parentheses. It is the spine cut
 * once more: what a word can't pair is a run of closes and then a run of opens.
 *
 * <p>Pairs are found in rounds: first the leaves, then the nodes whose children have all gone, and
 * so on. The nodes of one round never nest, so a single addition carries a bit across all of them.
 * Each round after the leaves' leaves a <i>span</i>: the mask of the tokens after each node's open,
 * up to and including its close. A vector of words goes through its rounds together.
 */
final class Spans {

  /** By word, the tokens whose partner is in another. */
  final long[] unpaired;

  /** A vector for each round of each vector of words, inner rounds before outer. */
  private final long[] spans;

  /** The first word of each of those vectors. */
  private final int[] firstWords;

  private final int count;

  Spans(long[] tokens, int length, Scratch scratch) {
    int words = Bits.words(length);
    unpaired = scratch.parentheses();
    spans = scratch.longs();
    firstWords = scratch.ints();
    for (int word = 0; word < words; word++) {
      long leaves = leafOpens(tokens[word]);
      unpaired[word] = ~(leaves | leaves << 1);
    }
    Bits.trim(unpaired, length);
    Arrays.fill(unpaired, words, words + STEP, 0);
    // The list of spans is also the queue of words to try again.
    int found = 0;
    for (int word = 0; word < words; word += STEP) {
      firstWords[found] = word;
      found += pair(tokens, unpaired, word, spans, found * STEP);
    }
    for (int next = 0; next < found; next++) {
      firstWords[found] = firstWords[next];
      found += pair(tokens, unpaired, firstWords[next], spans, found * STEP);
    }
    count = found;
  }

  /** The opens that the very next token of the word closes. */
  static long leafOpens(long tokens) {
    return tokens & ~tokens >>> 1;
  }

  /** Runs one round on a vector of words. Returns 1 if it paired anything, and otherwise 0. */
  private static int pair(long[] tokens, long[] unpaired, int word, long[] spans, int at) {
    LongVector opens = load(tokens, word);
    LongVector left = load(unpaired, word);
    LongVector gone = left.not();
    LongVector closes = later(left.and(opens)).add(gone).and(left).and(opens.not());
    LongVector span = smearBack(closes, gone);
    span.intoArray(spans, at);
    left.and(span.or(earlier(span, 1)).not()).intoArray(unpaired, word);
    return (int) (-closes.compare(VectorOperators.NE, 0).toLong() >>> 63);
  }

  /** Adds the closes of the marked nodes, but for the leaves'. */
  void addCloses(long[] marks, long[] into) {
    for (int at = 0; at < count; at++) {
      int word = firstWords[at];
      LongVector span = load(spans, at * STEP);
      LongVector closes = marked(span, load(marks, word)).and(earlier(span, 1).not());
      load(into, word).or(closes).intoArray(into, word);
    }
  }

  /** Adds every token inside a marked node. */
  void addContents(long[] marks, long[] into) {
    for (int at = 0; at < count; at++) {
      int word = firstWords[at];
      load(into, word).or(marked(load(spans, at * STEP), load(marks, word))).intoArray(into, word);
    }
  }

  /** Gives every token inside a node the mark of the innermost one. */
  void handDown(long[] marks, long[] into) {
    for (int at = count - 1; at >= 0; at--) {
      int word = firstWords[at];
      LongVector span = load(spans, at * STEP);
      load(into, word).and(span.not()).or(marked(span, load(marks, word))).intoArray(into, word);
    }
  }

  /**
   * Adds the nodes that hold a mark. With {@code taken} all ones and not 0, the innermost takes the
   * mark out of the array.
   */
  void addHolders(long[] marks, long taken, long[] into) {
    for (int at = 0; at < count; at++) {
      int word = firstWords[at];
      LongVector span = load(spans, at * STEP);
      LongVector own = load(marks, word);
      LongVector found = smearBack(own.and(span), earlier(span, 1));
      load(into, word).or(found.and(span.not())).intoArray(into, word);
      own.and(span.and(taken).not()).intoArray(marks, word);
    }
  }
}
