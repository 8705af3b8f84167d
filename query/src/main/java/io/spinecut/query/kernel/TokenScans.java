package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;

/**
 * Boolean scans on masks of tokens, in which a node is its open. {@link Spans} does the nodes
 * within a word, and a stack of one bit a level joins the words. Results may have stray bits on
 * closes.
 */
final class TokenScans {
  private final Spans spans;
  private final Scratch scratch;
  private final long[] tokens;
  private final long[] unpaired;
  private final int length;
  private final int words;

  TokenScans(long[] tokens, int length, Scratch scratch) {
    this.spans = new Spans(tokens, length, scratch);
    this.scratch = scratch;
    this.tokens = tokens;
    this.unpaired = spans.unpaired;
    this.length = length;
    this.words = Bits.words(length);
  }

  /** The marked opens and their closes, and no stray bits. */
  long[] withCloses(long[] marks) {
    long[] into = scratch.parentheses();
    long[] stack = scratch.parentheses();
    for (int word = 0, depth = 0; word < words; word++) {
      long own = marks[word];
      long opens = unpaired[word] & tokens[word];
      long closes = unpaired[word] ^ opens;
      long found = own | (own & Spans.leafOpens(tokens[word])) << 1;
      if (closes != 0) {
        depth -= Long.bitCount(closes);
        found |= popped(stack, depth, closes);
      }
      if (opens != 0) {
        write(stack, depth, Long.compress(own, opens));
        depth += Long.bitCount(opens);
      }
      into[word] = found;
    }
    spans.addCloses(marks, into);
    return into;
  }

  long[] childrenOf(long[] marks) {
    long[] into = scratch.parentheses();
    long[] stack = scratch.parentheses();
    long top = 0;
    for (int word = 0, depth = 0; word < words; word++) {
      long opens = unpaired[word] & tokens[word];
      long closes = unpaired[word] ^ opens;
      // The stack holds the marks of the open nodes below the top one.
      long after = marks[word] & opens;
      long first = top;
      if (closes != 0) {
        depth -= Long.bitCount(closes);
        after |= popped(stack, depth, closes);
        top = stack[depth >>> 6] >>> depth & 1;
      }
      if (opens != 0) {
        long pushed = Long.compress(after, opens);
        int count = Long.bitCount(opens);
        write(stack, depth, pushed << 1 | top);
        top = pushed >>> count - 1;
        depth += count;
      }
      long paired = ~unpaired[word];
      into[word] = (after << 1 | first) + paired ^ paired;
    }
    spans.handDown(marks, into);
    return into;
  }

  long[] descendantsOf(long[] marks) {
    long[] into = scratch.parentheses();
    // How many nodes lie above the outermost marked one that is open.
    int outermost = Integer.MAX_VALUE;
    for (int word = 0, depth = 0; word < words; word++) {
      long opens = unpaired[word] & tokens[word];
      long closes = unpaired[word] ^ opens;
      int lowest = depth - Long.bitCount(closes);
      long covered = -1L;
      if (outermost >= lowest) {
        covered = outermost < depth ? Long.expand(1L << depth - 1 - outermost, closes) - 1 : 0;
        long first = Long.lowestOneBit(marks[word] & opens);
        covered |= -first << 1;
        outermost = first == 0 ? Integer.MAX_VALUE : lowest + Long.bitCount(opens & first - 1);
      }
      into[word] = covered;
      depth = lowest + Long.bitCount(opens);
    }
    spans.addContents(marks, into);
    return into;
  }

  long[] parentsOf(long[] marks) {
    long[] pending = scratch.parentheses();
    Bits.copy(marks, pending, length);
    long[] into = holders(pending, -1L);
    long[] stack = scratch.parentheses();
    // Backward. The stack says which of the open nodes below the top one have a marked child.
    long top = 0;
    for (int word = words - 1, depth = 0; word >= 0; word--) {
      long opens = unpaired[word] & tokens[word];
      long closes = unpaired[word] ^ opens;
      long own = pending[word];
      long paired = ~unpaired[word];
      // A mark moves on to the next unpaired token, and out of the word if there is none.
      long moved = (own & paired) + paired;
      top |= ((own | ~moved) & paired) >>> 63;
      moved |= own;
      if (opens != 0) {
        int count = Long.bitCount(opens);
        depth -= count;
        long found = read(stack, depth) & -1L >>> -count | Long.compress(moved, opens);
        into[word] |= Long.expand(found >>> 1 | top << count - 1, opens);
        top = found & 1;
      }
      if (closes != 0) {
        int count = Long.bitCount(closes);
        long found = Long.compress(moved, closes);
        write(stack, depth, Long.reverse(found) >>> -count << 1 | top);
        top = found & 1;
        depth += count;
      }
    }
    return into;
  }

  long[] ancestorsOf(long[] marks) {
    long[] into = holders(marks, 0);
    // Backward. So many of the open nodes, the outermost, hold a mark that has been passed.
    int holding = 0;
    for (int word = words - 1, depth = 0; word >= 0; word--) {
      long opens = unpaired[word] & tokens[word];
      long closes = unpaired[word] ^ opens;
      int lowest = depth - Long.bitCount(opens);
      depth = lowest + Long.bitCount(closes);
      long found = holding > lowest ? Long.expand(-1L >>> lowest - holding, opens) : 0;
      holding = Math.min(holding, lowest);
      long own = marks[word];
      if (own != 0) {
        found |= opens & Long.MAX_VALUE >>> Long.numberOfLeadingZeros(own);
        holding = lowest + Long.bitCount(closes & (own | -own));
      }
      into[word] |= found;
    }
    return into;
  }

  /** The paired nodes that hold a mark. With {@code taken} all ones, the innermost takes it. */
  private long[] holders(long[] marks, long taken) {
    long[] into = scratch.parentheses();
    Bits.clearAll(into, length);
    spans.addHolders(marks, taken, into);
    return into;
  }

  /** Puts the stack's bits from a level up, the topmost first, on some closes. */
  private static long popped(long[] stack, int level, long closes) {
    return Long.expand(Long.reverse(read(stack, level)) >>> -Long.bitCount(closes), closes);
  }

  private static long read(long[] stack, int level) {
    return stack[level >>> 6] >>> level | stack[(level >>> 6) + 1] << 1 << ~level;
  }

  /** Overwrites everything from the level up. */
  private static void write(long[] stack, int level, long bits) {
    stack[level >>> 6] = stack[level >>> 6] & ~(-1L << level) | bits << level;
    stack[(level >>> 6) + 1] = bits >>> 1 >>> ~level;
  }
}
