package io.spinecut.synthetic;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The fields of every item, each a hash of the seed and the item's id.
 *
 * <p>Nothing is drawn from a running generator, so an end tag, or a field that follows a billion
 * nested levels, is recomputed rather than remembered.
 */
public final class Fields {
  /** The element names of the first six shapes, commonest first. */
  public static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f", "g", "h");

  /** What the realistic shapes call each of the {@link #NAMES}. */
  public static final List<String> STATUSES =
      List.of("published", "draft", "reviewed", "retracted", "merged", "flagged", "held", "locked");

  public static final int MAX_WEIGHT = 1000;

  /** The authors, commonest first. */
  public static final List<String> AUTHORS =
      IntStream.range(0, 4096).mapToObj(rank -> "user" + rank).toList();

  /** How many of the {@link #WORDS} are short. Each of the rest occurs in no other word. */
  public static final int SHORT_WORDS = 16;

  /** The words of text, commonest first. */
  public static final List<String> WORDS =
      IntStream.range(0, 4096).mapToObj(Fields::spell).toList();

  private static final int[] NAME_PERCENTS = {30, 25, 15, 10, 8, 6, 4, 2};
  private static final byte[] NAME_BY_PERCENTILE = nameTable();
  private static final short[] ZIPF = zipfTable();

  // Each field hashes the id with a stream number of its own.
  private static final int LABEL = 0;
  private static final int COINS = 1;
  private static final int DETAILS = 2;
  private static final int EXTRAS = 3;
  private static final int TEXT = 8;
  private static final int STREAMS = 64;

  private final long key;

  Fields(long seed) {
    this.key = SplitMix.at(seed, 1);
  }

  /** An index into {@link #NAMES} and {@link #STATUSES}. */
  public int name(long id) {
    return NAME_BY_PERCENTILE[below(100, hash(id, LABEL) >>> 32)];
  }

  /** The {@code w} of the first six shapes and the {@code score} of the rest, within ±1000. */
  public int weight(long id) {
    return below(2 * MAX_WEIGHT + 1, hash(id, LABEL)) - MAX_WEIGHT;
  }

  /** An index into {@link #AUTHORS}, by Zipf's law. */
  public int author(long id) {
    return zipf(hash(id, DETAILS) >>> 48);
  }

  /** The {@code amount} in hundredths, below a million. */
  public int cents(long id) {
    return below(1_000_000, hash(id, DETAILS));
  }

  /** The number of words in the {@code text}, from 4 to 35. */
  public int wordCount(long id) {
    return 4 + (int) (hash(id, DETAILS) >>> 32 & 31);
  }

  /** An index into {@link #WORDS}, by Zipf's law. */
  public int word(long id, int position) {
    return zipf(hash(id, TEXT + position));
  }

  /** The number of citations or extra fields, from 0 to 3. */
  int extraCount(long id) {
    return (int) (hash(id, DETAILS) >>> 40 & 3);
  }

  /** A key below 4096, by Zipf's law. */
  int extraKey(long id, int position) {
    return zipf(hash(id, EXTRAS + position) >>> 48);
  }

  int extraValue(long id, int position) {
    return below(100_000, hash(id, EXTRAS + position));
  }

  /** 64 fair coins. */
  long coins(long id) {
    return hash(id, COINS);
  }

  private long hash(long id, int stream) {
    return SplitMix.at(key, id * STREAMS + stream);
  }

  /** Scales the low 32 bits to the bound. */
  private static int below(int bound, long bits) {
    return (int) ((bits & 0xffff_ffffL) * bound >>> 32);
  }

  private static int zipf(long bits) {
    return ZIPF[(int) bits & 0xffff];
  }

  private static byte[] nameTable() {
    byte[] table = new byte[100];
    int next = 0;
    for (int name = 0; name < NAME_PERCENTS.length; name++) {
      for (int i = 0; i < NAME_PERCENTS[name]; i++) {
        table[next++] = (byte) name;
      }
    }
    return table;
  }

  /** The inverse of the distribution whose density is 1/x, over 4096 ranks. */
  private static short[] zipfTable() {
    short[] table = new short[1 << 16];
    for (int i = 0; i < table.length; i++) {
      table[i] = (short) (StrictMath.pow(4097, i / 65536.0) - 1);
    }
    return table;
  }

  private static String spell(int rank) {
    if (rank < SHORT_WORDS) {
      return "the of and to a in is that for it as with was on not café".split(" ")[rank];
    }
    StringBuilder word = new StringBuilder();
    // An odd multiplier permutes the 2^18 words of three syllables.
    for (int code = rank * 40_503, syllable = 0; syllable < 3; syllable++, code >>= 6) {
      word.append("bcdfghklmnprstvz".charAt(code & 15)).append("aeio".charAt(code >> 4 & 3));
    }
    return word.toString();
  }
}
