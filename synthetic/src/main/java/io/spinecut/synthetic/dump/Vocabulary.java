package io.spinecut.synthetic.dump;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The words of prose, commonest first: English ones, and then made-up ones of its sounds. */
public final class Vocabulary {
  private static final int SIZE = 1 << 15;
  private static final int LONGEST = 15;

  private static final String COMMON =
      """
      the of and to a in is that it for was on with as not this be are but have you by from or at
      they an we which one all there can if has more so about would when what been no other some
      time than only also people because first into these could after most new should how any even
      where well think used work between many those data years same through still being source
      point good before case article however example thanks public number history question under
      different change while system world without against policy café second really state during
      support problem research answer version group edit 2019 archive evidence section probably
      government report naïve language original review 日本 results community 😀 university wrong
      """;
  private static final List<String> ONSETS =
      split(
          "b c d f g h l m n p r s t v w t s r n l m c d br ch cl cr fl gr pl pr qu sh sp st th tr");
  private static final List<String> VOWELS =
      split("a e i o u a e i o e e a i ea ou io ai ar er or en in");
  private static final List<String> ENDINGS =
      split("s s d n t r l y ng ted ting tion nt ment ble ty ly nce st ck ve re nd ss ry");

  public static final List<String> WORDS = spell();

  /** The inverse of the distribution whose density is 1/rank. */
  private static final char[] ZIPF = zipfTable();

  private Vocabulary() {}

  /** A rank by Zipf's law, from the low 18 bits. */
  static int rank(long bits) {
    return ZIPF[(int) bits & ZIPF.length - 1];
  }

  private static List<String> split(String words) {
    return List.of(words.strip().split("\\s+"));
  }

  private static List<String> spell() {
    Set<String> words = new LinkedHashSet<>(split(COMMON));
    Dice dice = new Dice(0);
    while (words.size() < SIZE) {
      StringBuilder word = new StringBuilder();
      for (int left = 1 + dice.below(words.size() < 2_000 ? 2 : 3); left > 0; left--) {
        word.append(ONSETS.get(dice.below(ONSETS.size())));
        word.append(VOWELS.get(dice.below(VOWELS.size())));
      }
      word.append(ENDINGS.get(dice.below(ENDINGS.size())));
      if (word.length() <= LONGEST) {
        words.add(word.toString());
      }
    }
    return List.copyOf(words);
  }

  private static char[] zipfTable() {
    char[] table = new char[1 << 18];
    double step = StrictMath.pow(SIZE + 1, 1.0 / table.length);
    double rank = 1;
    for (int i = 0; i < table.length; i++, rank *= step) {
      table[i] = (char) (rank - 1);
    }
    return table;
  }
}
