package io.spinecut.query.kernel;

import static io.spinecut.query.kernel.LongVectors.LONGS;
import static io.spinecut.query.kernel.LongVectors.STEP;
import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.REVERSE;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.spinecut.tree.bits.Bits;
import jdk.incubator.vector.LongVector;

/**
 * The scans of {@link LinkScans} that need no pairs of brackets.
 *
 * <p>In each round every open <i>hops</i> to the next bracket of its word, which is one addition.
 * If that is a close, both go. So a run of opens moves up by one, and loses its first place and its
 * last member. Each open still ends on its own close, having passed over exactly its span, and it
 * can carry a bit there. Nothing has to run from a close back to its open, which is what makes
 * {@link Spans} dear. One loop then joins the words.
 *
 * <p>No vector here goes through a helper. The JIT stops inlining those once a method has grown
 * large, whatever its flags say, and the vector is then allocated.
 */
final class Hops {
  private final long[] parents;
  private final long[] followed;
  private final Scratch scratch;
  private final int rows;
  private final int words;

  Hops(long[] parents, long[] followed, Scratch scratch) {
    this.parents = parents;
    this.followed = followed;
    this.scratch = scratch;
    rows = scratch.rows();
    words = Bits.words(rows);
  }

  /** The descendants of a row are the rest of its first child's level. */
  long[] descendantsOf(long[] marks) {
    long[] into = LinkScans.firstChildren(marks, parents, scratch);
    long[] unpaired = scratch.mask();
    for (int word = 0; word < words; word += STEP) {
      fillLevels(word, into, unpaired);
    }
    fillAcrossWords(parents, followed, unpaired, into, words);
    scratch.release(unpaired);
    Bits.trim(into, rows);
    return into;
  }

  /**
   * Fills each level from its starts as far as a word goes, and writes the closes that no open has
   * reached. A start hops along behind the opens within its level, and stops at a close.
   */
  private void fillLevels(int word, long[] starts, long[] unpaired) {
    LongVector opens = fromArray(LONGS, parents, word).and(fromArray(LONGS, followed, word));
    LongVector gaps =
        fromArray(LONGS, parents, word).lanewise(XOR, fromArray(LONGS, followed, word));
    LongVector next = fromArray(LONGS, starts, word);
    LongVector found = next;
    LongVector closes = gaps.or(opens).not();
    while (true) {
      LongVector reached = opens.add(opens).add(gaps);
      LongVector filled = next.and(gaps).add(gaps).lanewise(XOR, gaps).or(next);
      LongVector landed = filled.and(opens);
      found = found.or(filled);
      if (!reached.and(closes).compare(NE, 0).anyTrue()) {
        found.or(landed.neg()).intoArray(starts, word);
        closes.intoArray(unpaired, word);
        return;
      }
      next = landed.add(landed);
      gaps = gaps.or(reached.lanewise(XOR, opens));
      opens = opens.and(reached);
      closes = closes.lanewise(AND_NOT, reached);
    }
  }

  private static void fillAcrossWords(
      long[] parents, long[] followed, long[] unpaired, long[] into, int words) {
    // The filling ends with so many more unpaired closes.
    long left = 0;
    for (int word = 0; word < words; word++) {
      long opens = parents[word] & followed[word];
      long closes = ~(parents[word] | followed[word]);
      long found = into[word];
      long last = above(~found);
      long own = (found >>> 63) + Long.bitCount(opens & last) - Long.bitCount(closes & last);
      long goesOn = Long.bitCount(unpaired[word]) - left >> 63;
      long end = Long.expand(1L << left - 1, unpaired[word]);
      into[word] = found | (2 * end - 1 | goesOn) & -left >> 63;
      left = Math.max(left + Long.bitCount(opens) - Long.bitCount(closes) & goesOn, own);
    }
  }

  /**
   * A row has a marked descendant if the rest of its first child's level has a mark. That is not so
   * for the rows that a close passes, going backward, before it meets its open or a mark.
   */
  long[] ancestorsOf(long[] marks) {
    long[] into = scratch.mask();
    long[] walls = scratch.mask();
    long[] unpaired = scratch.mask();
    long[] paired = scratch.mask();
    for (int word = 0; word < words; word += STEP) {
      fromArray(LONGS, marks, word).lanewise(REVERSE).intoArray(walls, word);
      passBackward(word, walls, into, unpaired, paired);
    }
    passBackAcrossWords(marks, walls, unpaired, paired, into);
    for (int word = 0; word < words; word += STEP) {
      fromArray(LONGS, into, word).not().lanewise(REVERSE).intoArray(into, word);
    }
    scratch.release(walls, unpaired, paired);
    long[] found = LinkScans.parentsOfFirst(into, parents, scratch);
    scratch.release(into);
    return found;
  }

  /** Writes as mirrored words the rows that closes pass, and the opens that they miss and meet. */
  private void passBackward(int word, long[] walls, long[] into, long[] unpaired, long[] paired) {
    LongVector wall = fromArray(LONGS, walls, word);
    LongVector parent = fromArray(LONGS, parents, word).lanewise(REVERSE);
    LongVector sibling = fromArray(LONGS, followed, word).lanewise(REVERSE);
    LongVector closes = parent.or(sibling).or(wall).not();
    LongVector allOpens = parent.and(sibling).lanewise(AND_NOT, wall);
    LongVector opens = allOpens;
    LongVector gaps = parent.lanewise(XOR, sibling).lanewise(AND_NOT, wall);
    LongVector found = closes;
    while (true) {
      LongVector reached = closes.add(closes).add(gaps);
      LongVector met = opens.and(reached);
      LongVector staying = closes.and(reached);
      found = found.or(gaps.lanewise(AND_NOT, reached));
      if (!met.compare(NE, 0).anyTrue()) {
        break;
      }
      gaps = gaps.or(met).or(closes.sub(staying));
      closes = staying;
      opens = opens.sub(met);
    }
    found.intoArray(into, word);
    opens.intoArray(unpaired, word);
    allOpens.lanewise(AND_NOT, opens).intoArray(paired, word);
  }

  private void passBackAcrossWords(
      long[] marks, long[] walls, long[] unpaired, long[] paired, long[] into) {
    // So many closes come from later words.
    long coming = Integer.MAX_VALUE;
    for (int word = words - 1; word >= 0; word--) {
      long beforeWall = ~walls[word] & walls[word] - 1;
      long opens = unpaired[word] & beforeWall;
      long beyond = coming - Long.bitCount(opens);
      long goesOn = -beyond >> 63;
      long end = Long.expand(1L << coming - 1, opens);
      into[word] |= (end - 1 | goesOn) & beforeWall & -coming >> 63;
      long closes = ~(parents[word] | followed[word] | marks[word]) & marks[word] - 1;
      int own = Long.bitCount(closes) - Long.bitCount(paired[word] & above(walls[word]));
      coming = (beyond & goesOn & beforeWall >> 63) + own;
    }
  }

  /**
   * Most rows have their parent's bit from the last row before them that has a child. The others
   * come after a close, and <i>ask</i> a stack for it. An open that asks would only put back what
   * that close took, so both are left out, and every other open knows at once what it pushes.
   */
  long[] childrenOf(long[] marks) {
    long[] stops = scratch.mask();
    long[] starts = scratch.mask();
    long[] closes = scratch.mask();
    for (int word = 0; word < words; word += STEP) {
      LongVector parent = fromArray(LONGS, parents, word);
      LongVector last = fromArray(LONGS, followed, word).not();
      parent.or(last).intoArray(stops, word);
      parent.and(fromArray(LONGS, marks, word)).intoArray(starts, word);
      last.lanewise(AND_NOT, parent).intoArray(closes, word);
    }
    Unpaired rest = new Unpaired(Ripples.forward(closes, stops, closes, rows), scratch);
    long[] into = Ripples.forward(starts, stops, starts, rows);
    for (int word = 0; word < words; word += STEP) {
      findBrackets(word, stops, rest);
    }
    for (int word = 0; word < words; word += STEP) {
      answerWithinWords(word, rest, into);
    }
    answerAcrossWords(rest, into, stops, words);
    scratch.release(stops, closes, rest.pops, rest.pushes, rest.bits, rest.gone);
    return into;
  }

  /**
   * What words leave to the stack.
   *
   * @param bits what the pushes have to push
   * @param gone the bits of the pushes that have hopped out of the word, below a leading 1
   */
  private record Unpaired(long[] asking, long[] pops, long[] pushes, long[] bits, long[] gone) {
    Unpaired(long[] asking, Scratch scratch) {
      this(asking, scratch.mask(), scratch.mask(), scratch.mask(), scratch.mask());
    }
  }

  private void findBrackets(int word, long[] stops, Unpaired rest) {
    LongVector asking = fromArray(LONGS, rest.asking, word);
    LongVector opens = fromArray(LONGS, parents, word).and(fromArray(LONGS, followed, word));
    opens.lanewise(AND_NOT, asking).intoArray(rest.pushes, word);
    asking.and(fromArray(LONGS, stops, word)).lanewise(AND_NOT, opens).intoArray(rest.pops, word);
  }

  private static void answerWithinWords(int word, Unpaired rest, long[] into) {
    LongVector asking = fromArray(LONGS, rest.asking, word);
    LongVector found = fromArray(LONGS, into, word);
    LongVector pushes = fromArray(LONGS, rest.pushes, word);
    LongVector pops = fromArray(LONGS, rest.pops, word);
    LongVector bits = pushes.and(found);
    LongVector gone = LongVector.broadcast(LONGS, 1);
    LongVector gaps = pushes.or(pops).not();
    while (true) {
      LongVector reached = pushes.add(pushes).add(gaps);
      LongVector passed = reached.lanewise(XOR, gaps);
      LongVector given = bits.add(bits).add(gaps).lanewise(XOR, gaps);
      LongVector met = pops.and(reached);
      found = found.or(given.and(asking));
      asking = asking.sub(asking.and(passed));
      if (!met.compare(NE, 0).anyTrue()) {
        break;
      }
      LongVector leaves = passed.and(gaps).or(pushes).lanewise(LSHR, 63);
      gone = gone.lanewise(LSHL, leaves).or(given.and(gaps).or(bits).lanewise(LSHR, 63));
      pops = pops.sub(met);
      gaps = gaps.or(reached.lanewise(XOR, pushes));
      pushes = pushes.and(reached);
      bits = given.and(pushes);
    }
    found.intoArray(into, word);
    asking.intoArray(rest.asking, word);
    pops.intoArray(rest.pops, word);
    pushes.intoArray(rest.pushes, word);
    bits.intoArray(rest.bits, word);
    gone.intoArray(rest.gone, word);
  }

  private static void answerAcrossWords(Unpaired rest, long[] into, long[] room, int words) {
    BitStack stack = new BitStack(room);
    for (int word = 0; word < words; word++) {
      long pops = rest.pops[word];
      long given = Long.expand(stack.peek(), 2 * pops + 1);
      into[word] |= (given + ~pops ^ ~pops) & rest.asking[word];
      stack.drop(Long.bitCount(pops));
      int staying = Long.bitCount(rest.pushes[word]);
      int gone = 63 - Long.numberOfLeadingZeros(rest.gone[word]);
      long bits = Long.compress(rest.bits[word], rest.pushes[word]);
      stack.add(bits | (rest.gone[word] ^ 1L << gone) << staying, staying + gone);
    }
  }

  /** The places after the last of some, or all if there is none. */
  private static long above(long places) {
    return -2 * Long.highestOneBit(places) | (~places & places - 1) >> 63;
  }
}
