package io.spinecut.query.group;

import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneKernels;
import java.util.SplittableRandom;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Hashes keys, alike in every process that has its seed. The hash of some bytes is the sum of their
 * 32-bit parts, each times a random factor. So two values collide under at most one seed in 2³²,
 * and a vector of any width gives the same sum as a loop.
 */
final class KeyHasher {
  /** After so many words the sum is mixed, and the factors are used again. */
  private static final int STRIPE = 8;

  private static final long FIRST_MIXER = 0xBF58476D1CE4E5B9L;
  private static final long SECOND_MIXER = 0x94D049BB133111EBL;

  private final long seed;

  /** For each word of a stripe, then for its upper half, and last for the length. */
  private final long[] factors = new long[2 * STRIPE + 1];

  KeyHasher(long seed) {
    this.seed = seed;
    for (int at = 0; at < factors.length; at++) {
      factors[at] = mix(mix(at, seed), seed);
    }
  }

  /** One that no document can choose its collisions for. */
  static KeyHasher secret() {
    return new KeyHasher(new SplittableRandom().nextLong());
  }

  /** A word's hash, of which all bits are good. */
  long ofWord(long word) {
    return mix(word, seed);
  }

  /** The same for so many words, in their places. */
  void ofWords(long[] words, int count) {
    long own = seed;
    for (int at = 0; at < count; at++) {
      words[at] = mix(words[at], own);
    }
  }

  private static long mix(long word, long seed) {
    long hash = word + seed;
    hash = (hash ^ hash >>> 30) * FIRST_MIXER;
    hash = (hash ^ hash >>> 27) * SECOND_MIXER;
    return hash ^ hash >>> 31;
  }

  /** It only tells values apart: its bits are yet to be mixed. */
  long ofBytes(byte[] bytes, int start, int length) {
    return length * factors[2 * STRIPE]
        + (PlaneKernels.HAS_VECTORS && Vectors.fits(bytes, start, length)
            ? Vectors.sum(factors, bytes, start, length)
            : sum(bytes, start, length));
  }

  private long sum(byte[] bytes, int start, int length) {
    long sum = 0;
    for (int at = 0, left = length; left > 0; at++, left -= Long.BYTES) {
      long word = Bytes.word(bytes, start + Long.BYTES * at);
      word &= -1L >>> -Byte.SIZE * Math.min(left, Long.BYTES);
      int factor = at & STRIPE - 1;
      if (factor == 0 && at > 0) {
        sum = ByteTable.hash(sum, seed);
      }
      sum += word * factors[factor] + (word >>> Integer.SIZE) * factors[STRIPE + factor];
    }
    return sum;
  }

  private static final class Vectors {
    private static final VectorSpecies<Byte> BYTES =
        ByteVector.SPECIES_PREFERRED.length() < Long.BYTES * STRIPE
            ? ByteVector.SPECIES_256
            : ByteVector.SPECIES_512;
    private static final VectorSpecies<Long> WORDS = BYTES.withLanes(long.class);
    private static final int LENGTH = BYTES.length();

    static boolean fits(byte[] bytes, int start, int length) {
      return (LENGTH - length | bytes.length - LENGTH - start) >= 0;
    }

    /** Of no bytes it may be anything. */
    static long sum(long[] factors, byte[] bytes, int start, int length) {
      VectorMask<Byte> own = VectorMask.fromLong(BYTES, -1L >>> -length);
      LongVector words =
          ByteVector.zero(BYTES)
              .blend(ByteVector.fromArray(BYTES, bytes, start), own)
              .reinterpretAsLongs();
      LongVector halves = words.lanewise(VectorOperators.LSHR, Integer.SIZE);
      return words
          .mul(LongVector.fromArray(WORDS, factors, 0))
          .add(halves.mul(LongVector.fromArray(WORDS, factors, STRIPE)))
          .reduceLanes(VectorOperators.ADD);
    }
  }
}
