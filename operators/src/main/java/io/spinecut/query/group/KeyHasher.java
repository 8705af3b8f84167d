package io.spinecut.query.group;

import io.spinecut.tree.bits.Bytes;
import java.util.SplittableRandom;

/** Hashes keys, alike in every process that has its seed. All bits of a hash are good. */
record KeyHasher(long seed, long secondSeed) {
  private static final int WORD = Long.BYTES;
  private static final int PAIR = 2 * WORD;
  private static final int FOUR = 4 * WORD;
  private static final long FIRST_MIXER = 0xBF58476D1CE4E5B9L;
  private static final long SECOND_MIXER = 0x94D049BB133111EBL;

  KeyHasher(long seed) {
    this(mix(1, seed), mix(2, seed));
  }

  /** One that no document can choose its collisions for. */
  static KeyHasher secret() {
    return new KeyHasher(new SplittableRandom().nextLong());
  }

  long ofWord(long word) {
    return mix(word, seed);
  }

  /** The same for so many words, in their places. The compiler makes vector code of it. */
  void ofWords(long[] words, int count) {
    for (int at = 0; at < count; at++) {
      words[at] = mix(words[at], seed);
    }
  }

  private static long mix(long word, long seed) {
    long hash = word + seed;
    hash = (hash ^ hash >>> 30) * FIRST_MIXER;
    hash = (hash ^ hash >>> 27) * SECOND_MIXER;
    return hash ^ hash >>> 31;
  }

  /**
   * Of a word's bytes or more. Most values have up to four words, and are hashed as four that
   * overlap: a loop would cost more than they do, and its end would be mispredicted.
   */
  long ofBytes(byte[] bytes, int start, int length) {
    long hash = secondSeed + length * seed;
    int end = start + length;
    int at = start;
    for (; end - at > FOUR; at += PAIR) {
      hash = fold(Bytes.getLong(bytes, at) ^ seed, Bytes.getLong(bytes, at + WORD) ^ hash);
    }
    int inner = Math.min(WORD, end - at - WORD);
    hash = fold(Bytes.getLong(bytes, at) ^ seed, Bytes.getLong(bytes, at + inner) ^ hash);
    return fold(
        Bytes.getLong(bytes, end - WORD - inner) ^ secondSeed,
        Bytes.getLong(bytes, end - WORD) ^ hash);
  }

  private static long fold(long first, long second) {
    return Math.multiplyHigh(first, second) ^ (first * second);
  }
}
