package io.spinecut.tree.bits;

/** {@link SymbolKernels} on eight bytes at a time. */
class ScalarSymbolKernels implements SymbolKernels {
  private static final long ONES = 0x0101010101010101L;

  @Override
  public void slice(byte[] text, int from, byte[] codeOf, Planes into) {
    int stride = 8 * into.words();
    for (int eighth = 0; eighth < stride; eighth++) {
      long codes = 0;
      for (int i = 0; i < 8; i++) {
        codes |= (codeOf[text[from + 8 * eighth + i] & 0xFF] & 0xFFL) << 8 * i;
      }
      for (int bit = 0; bit < into.bits(); bit++) {
        into.bytes()[into.offset() + bit * stride + eighth] =
            (byte) Long.compress(codes >>> bit, ONES);
      }
    }
  }

  @Override
  public void spell(Planes planes, int firstWord, int words, byte[] byteOf, byte[] into, int at) {
    int stride = 8 * planes.words();
    int start = planes.offset() + 8 * firstWord;
    for (int eighth = 0; eighth < 8 * words; eighth++) {
      long codes = 0;
      for (int bit = 0; bit < planes.bits(); bit++) {
        codes |= Long.expand(planes.bytes()[start + bit * stride + eighth], ONES) << bit;
      }
      for (int i = 0; i < 8; i++) {
        into[at + 8 * eighth + i] = byteOf[(int) (codes >>> 8 * i) & 0xFF];
      }
    }
  }

  @Override
  public boolean match(byte[] plane, int from, int words, BitPattern pattern, long[] places) {
    long any = 0;
    for (int word = 0; word < words; word++) {
      long low = Bytes.getLong(plane, from + 8 * word);
      long high = Bytes.getLong(plane, from + 8 * word + 8) << 1;
      long alike = places[word];
      for (int left = pattern.known(); left != 0 && alike != 0; left &= left - 1) {
        int shift = Integer.numberOfTrailingZeros(left);
        alike &= (low >>> shift | high << 63 - shift) ^ (pattern.wanted() >>> shift & 1L) - 1;
      }
      places[word] = alike;
      any |= alike;
    }
    return any != 0;
  }

  @Override
  public int hashGrams(byte[] text, int from, int to, int[] into) {
    return hashGrams(text, from, to, into, 0);
  }

  /** The same, after so many hashes. */
  static int hashGrams(byte[] text, int from, int to, int[] into, int listed) {
    int count = listed;
    for (int at = from; at <= to - Grams.BYTES; at++) {
      int hash = Grams.hash(Bytes.getInt(text, at));
      into[count] = hash;
      count += ~hash >>> 31;
    }
    return count;
  }

  @Override
  public int list(byte[] text, int from, long[] chosen, int words, byte[] into, int at) {
    int end = at;
    for (int word = 0; word < words; word++) {
      for (long left = chosen[word]; left != 0; left &= left - 1) {
        into[end++] = text[from + 64 * word + Long.numberOfTrailingZeros(left)];
      }
    }
    return end;
  }

  @Override
  public void patch(byte[] listed, int at, long[] chosen, int firstWord, int endWord, byte[] text) {
    int next = at;
    for (int word = firstWord; word < endWord; word++) {
      for (long left = chosen[word]; left != 0; left &= left - 1) {
        text[64 * word + Long.numberOfTrailingZeros(left)] = listed[next++];
      }
    }
  }
}
