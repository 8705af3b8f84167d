package io.spinecut.tree.text;

import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.SymbolKernels;
import io.spinecut.tree.file.Packing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Chooses the form of a {@link StringList}, and writes it. */
public final class ListWriter {
  /**
   * The filter's 256 bytes are a tenth of such a block, and about a third of their bits are set.
   */
  private static final int SLICED_BLOCK_BYTES = 2_400;

  /** As far as LZ4 looks back. */
  private static final int LZ4_BLOCK_BYTES = 64 << 10;

  private static final int ZSTD_BLOCK_BYTES = 1 << 20;

  /** LZ4 is quicker to search, but looks back too little for revisions of a page. */
  private static final int LONG_STRING_BYTES = 8 << 10;

  /**
   * LZ4 is tried on a sample: this share of a text, or more if that has too few bytes or strings.
   */
  private static final int SAMPLE_SHARE = 64;

  private static final int SAMPLE_BYTES = 4 << 10;
  private static final int SAMPLE_STRINGS = 8;

  /** LZ4 repays its time if it brings the sample down to this share of an alphabet's size. */
  private static final double WORTHWHILE = 0.7;

  private final GridWriter grid = new GridWriter();
  private final ByteWriter directory = new ByteWriter();
  private final ByteWriter unpacked = new ByteWriter();
  private final PlaneWriter planes = new PlaneWriter();
  private final GramFilter.Builder grams = new GramFilter.Builder();
  private long[] escapes = {};
  private int[] codePoints = {};

  /** The first string of each block, and then the number of strings. */
  private int[] firsts = new int[16];

  private int blocks;

  /** What {@link StringList#open} needs to be told. The directory is the last part. */
  public record Written(StringList.Form form, int directoryBytes) {}

  /**
   * Writes at least one string.
   *
   * @param sliced whether forms made of planes may be used
   */
  public Written write(StringPile strings, boolean sliced, PartWriter out) {
    directory.clear();
    StringList.Form form =
        sliced && grid.write(strings, out, directory)
            ? StringList.Form.GRID
            : writeBlocks(strings, sliced, out);
    out.writePart(directory.array(), 0, directory.size());
    return new Written(form, directory.size());
  }

  private StringList.Form writeBlocks(StringPile strings, boolean sliced, PartWriter out) {
    boolean areShort = strings.totalBytes() < (long) LONG_STRING_BYTES * strings.size();
    Alphabet alphabet = sliced && areShort ? alphabetFor(strings) : null;
    cut(
        strings,
        alphabet != null ? SLICED_BLOCK_BYTES : areShort ? LZ4_BLOCK_BYTES : ZSTD_BLOCK_BYTES);
    int longest = countCodePoints(strings);
    directory.writeVarint(blocks);
    directory.writeVarint(Planes.bitsFor(longest));
    writeEachBlock(strings, alphabet, areShort, out);
    if (blocks > 1) {
      int start = out.body().size();
      planes.write(
          codePoints, strings.size(), 0, PlaneWriter.lowest(Planes.bitsFor(longest)), out.body());
      out.endPart(start);
    }
    if (alphabet == null) {
      return StringList.Form.PACKED;
    }
    alphabet.write(directory);
    grams.write(out);
    return StringList.Form.SLICED;
  }

  private void writeEachBlock(
      StringPile strings, @Nullable Alphabet alphabet, boolean areShort, PartWriter out) {
    ByteWriter body = out.body();
    byte[] text = strings.bytes();
    int base = body.size();
    grams.begin(blocks);
    directory.writeLong(0);
    for (int block = 0; block < blocks; block++) {
      int start = body.size();
      int from = strings.starts()[firsts[block]];
      int length = strings.starts()[firsts[block + 1]] - from;
      if (alphabet == null) {
        unpacked.clear();
        writeLengths(strings, block, unpacked);
        Packing.packQuickly(unpacked, body);
        Packing.pack(text, from, length, /* quickly= */ areShort, body);
      } else {
        body.writeInt(length);
        long[] escaped = slice(text, from, length, alphabet, body);
        writeLengths(strings, block, body);
        body.reserve(length + 64);
        body.resize(
            SymbolKernels.BEST.list(
                text, from, escaped, Bits.words(length), body.array(), body.size()));
        grams.add(text, from, from + length);
      }
      out.endPart(start);
      directory.writeInt(firsts[block + 1]);
      directory.writeInt(body.size() - base);
    }
  }

  /** Null if the text is small, or repeats itself enough for LZ4. */
  private @Nullable Alphabet alphabetFor(StringPile strings) {
    int length = strings.totalBytes();
    int sample =
        Math.max(
            Math.max(length / SAMPLE_SHARE, SAMPLE_BYTES),
            length / strings.size() * SAMPLE_STRINGS);
    if (length < 4 * sample) {
      return null;
    }
    Alphabet.Choice choice = Alphabet.of(strings.bytes(), length);
    if (choice.share() >= 1) {
      return null;
    }
    // One sample may have met a quotation, so a second has to agree.
    for (int third = 1; third <= 2; third++) {
      unpacked.clear();
      Packing.pack(strings.bytes(), length / 3 * third, sample, /* quickly= */ true, unpacked);
      if (unpacked.size() >= WORTHWHILE * choice.share() * sample) {
        return choice.alphabet();
      }
    }
    return null;
  }

  /** Ends each block with the string that fills it. */
  private void cut(StringPile strings, int blockBytes) {
    int[] starts = strings.starts();
    if (firsts.length < strings.totalBytes() / blockBytes + 2) {
      firsts = Arrays.copyOf(firsts, 2 * (strings.totalBytes() / blockBytes + 2));
    }
    blocks = 0;
    for (int index = 0; index < strings.size(); firsts[++blocks] = index) {
      int full = starts[index] + blockBytes;
      do {
        index++;
      } while (index < strings.size() && starts[index] < full);
    }
  }

  /** Returns a number with as many bits as the greatest count. */
  private int countCodePoints(StringPile strings) {
    int size = strings.size();
    if (codePoints.length < size + PlaneWriter.SPARE) {
      codePoints = new int[size + size / 2 + PlaneWriter.SPARE];
    }
    int[] starts = strings.starts();
    int any = 0;
    for (int index = 0; index < size; index++) {
      codePoints[index] = starts[index + 1] - starts[index];
      any |= codePoints[index];
    }
    Slice value = new Slice();
    byte[] text = strings.bytes();
    int end = starts[size];
    int index = 0;
    for (int at = Bytes.pastAscii(text, 0, end);
        at < end && blocks > 1;
        at = Bytes.pastAscii(text, starts[index + 1], end)) {
      while (starts[index + 1] <= at) {
        index++;
      }
      codePoints[index] = at - starts[index] + value.set(text, at, starts[index + 1]).codePoints();
    }
    return any;
  }

  private void writeLengths(StringPile strings, int block, ByteWriter out) {
    int[] starts = strings.starts();
    int any = 1;
    for (int index = firsts[block]; index < firsts[block + 1]; index++) {
      any |= starts[index + 1] - starts[index];
    }
    int width = Math.ceilDiv(Planes.bitsFor(any), Byte.SIZE);
    out.writeVarint(width);
    for (int index = firsts[block]; index < firsts[block + 1]; index++) {
      out.writeInt(starts[index + 1] - starts[index]);
      out.resize(out.size() - Integer.BYTES + width);
    }
  }

  /** Appends the planes of some bytes' codes, and returns the mask of the exceptions. */
  private long[] slice(byte[] text, int from, int length, Alphabet alphabet, ByteWriter out) {
    if (escapes.length < Bits.words(length) + 2) {
      escapes = new long[2 * Bits.words(length) + 2];
    }
    alphabet.findEscapes(
        GridWriter.slice(text, from, length, alphabet.codeOf(), alphabet.bits(), out), escapes);
    return escapes;
  }
}
