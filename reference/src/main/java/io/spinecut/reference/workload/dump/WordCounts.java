package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Prose;
import io.spinecut.synthetic.dump.Vocabulary;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How many texts hold each of the words that are searched for. These run from fairly common to
 * rare, and none is part of another word, so finding the word is finding the substring.
 */
final class WordCounts implements Tally {
  private static final int COMMONEST_RANK = 300;
  private static final int FEWEST_LETTERS = 5;
  private static final int[] RANKS = ranks();
  private static final short[] VARIANT_BY_RANK = variantsByRank();

  private final Cells counts = Cells.sums(Questions.VARIANTS);
  private final long[] lastSeenIn = new long[Questions.VARIANTS];
  private long texts;

  private static int[] ranks() {
    List<String> words = Vocabulary.WORDS;
    Set<String> alone = new HashSet<>(words);
    for (String word : words) {
      for (int length = FEWEST_LETTERS; length < word.length(); length++) {
        for (int start = 0; start + length <= word.length(); start++) {
          alone.remove(word.substring(start, start + length));
        }
      }
    }
    int[] ranks = new int[Questions.VARIANTS];
    for (int index = 0, rank = 0; index < ranks.length; index++) {
      // Evenly by ratio over a factor of 100, in an order that mixes common words with rare ones.
      rank =
          Math.max(
              rank + 1,
              (int) (COMMONEST_RANK * StrictMath.pow(100, (double) index / ranks.length)));
      while (words.get(rank).length() < FEWEST_LETTERS || !alone.contains(words.get(rank))) {
        rank++;
      }
      ranks[index * 619 % ranks.length] = rank;
    }
    return ranks;
  }

  private static short[] variantsByRank() {
    short[] variants = new short[Vocabulary.WORDS.size()];
    Arrays.fill(variants, (short) -1);
    for (short variant = 0; variant < RANKS.length; variant++) {
      variants[RANKS[variant]] = variant;
    }
    return variants;
  }

  static String word(int variant) {
    return Vocabulary.WORDS.get(RANKS[variant]);
  }

  void add(Prose text) {
    texts++;
    for (int position = 0; position < text.words(); position++) {
      int rank = text.lowerCaseWord(position);
      int variant = rank < 0 ? -1 : VARIANT_BY_RANK[rank];
      if (variant >= 0 && lastSeenIn[variant] != texts) {
        lastSeenIn[variant] = texts;
        counts.add(variant, 1);
      }
    }
  }

  long texts(int variant) {
    return counts.get(variant);
  }

  @Override
  public void absorb(Tally other) {
    counts.absorb(((WordCounts) other).counts);
  }
}
