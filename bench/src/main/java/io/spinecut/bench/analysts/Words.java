package io.spinecut.bench.analysts;

import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A vocabulary by rank, with English words first and made-up ones in its tail, and names. */
final class Words {
  private static final String[] COMMON =
      """
      the of and to a in is that for it with as was on be by this are not or from at have an but we
      which you they can has were all more if one there their will would been when so no also than
      about other some what these into only time new use two may after first any like just how most
      used between because over such then our both data each very should could same well where work
      case does people way even much through under while still number different results think might
      system found using high however need problem without before change example good since value
      don't it's I'm really something point better small large second order group level long known
      """
          .split("\\s+");
  private static final String[] TOPICS =
      """
      memory network protein climate compiler battery election database security vaccine kernel
      pressure language patient energy privacy library quantum bicycle timeout carbon gradient
      license harvest deadlock mortgage enzyme railway encoding migration telescope regression
      inflation bacteria firmware drought checksum sediment overflow antibody
      """
          .split("\\s+");
  private static final String[] SYLLABLES =
      """
      an ber co da el fin gor ha is jo ka lin mar ne ol pe qui ros sa ter ul vi wen xa yo zu
      ton mi ches ly dra ing pro sh ur ba ment ci ght ra
      """
          .split("\\s+");
  private static final String[] ALL =
      IntStream.range(0, 60_000).mapToObj(Words::ranked).toArray(String[]::new);

  private Words() {}

  private static String ranked(int rank) {
    if (rank < COMMON.length) {
      return COMMON[rank];
    }
    int later = rank - COMMON.length;
    if (later % 25 == 0 && later / 25 < TOPICS.length) {
      return TOPICS[later / 25];
    }
    return rank % 211 == 0 ? madeUp(rank) + "é" : madeUp(rank);
  }

  static String any(Dice dice) {
    return ALL[dice.zipf(ALL.length)];
  }

  /** A word that someone would search for. */
  static String topic(Dice dice) {
    return TOPICS[(int) dice.below(TOPICS.length)];
  }

  /** A lower-case word for a rank. Few ranks share one, and their order isn't the alphabet's. */
  static String madeUp(long rank) {
    StringBuilder word = new StringBuilder();
    long turn = 0;
    for (long rest = rank + SYLLABLES.length; rest > 0; rest /= SYLLABLES.length) {
      turn = (turn * 7 + rest % SYLLABLES.length * 17 + 11) % SYLLABLES.length;
      word.append(SYLLABLES[(int) turn]);
    }
    return word.toString();
  }

  static String name(long rank) {
    return capital(madeUp(rank));
  }

  static String login(long rank) {
    long hash = Dice.hash(rank);
    return hash % 3 == 0 ? madeUp(rank) + hash % 100 : madeUp(rank);
  }

  static String country(long person) {
    return new Dice(1, person)
        .pick("US", "JP", "CN", "DE", "KR", "GB", "FR", "CA", "IN", "BR", "CH", "NL", "SE", "ZA");
  }

  /** The hash or the address that stands for a key. */
  static String hex(long key, int digits) {
    StringBuilder text = new StringBuilder();
    for (var random = new SplittableRandom(key); text.length() < digits; ) {
      text.append(HexFormat.of().toHexDigits(random.nextLong()));
    }
    return text.substring(0, digits);
  }

  static String capital(String word) {
    return Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }
}
