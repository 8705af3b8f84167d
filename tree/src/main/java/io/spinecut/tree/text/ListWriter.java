package io.spinecut.tree.text;

import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.SymbolKernels;
import io.spinecut.tree.file.Packing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Chooses the form of a {@link StringList}, and writes it. */
public final class ListWriter {
  /** A plane of such a block is 1 KiB, which is worth a read and a checksum. */
  private static final int SLICED_BLOCK_BYTES = 8 << 10;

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
  private final ByteWriter measures = new ByteWriter();
  private final ByteWriter planes = new ByteWriter();
  private long[] escaped = {};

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
    planes.clear();
    ByteWriter body = out.body();
    for (int block = 0; block < blocks; block++) {
      int blockStart = body.size();
      int from = strings.starts()[firsts[block]];
      int length = textBytes(strings, block);
      measure(strings, block);
      if (alphabet == null) {
        Packing.packQuickly(measures, body);
        Packing.pack(strings.bytes(), from, length, /* quickly= */ areShort, body);
        out.endPart(blockStart);
      } else {
        slice(strings.bytes(), from, length, alphabet, out);
      }
      directory.writeVarint(body.size() - blockStart);
    }
    if (alphabet == null) {
      return StringList.Form.PACKED;
    }
    alphabet.write(directory);
    for (int bit = 0; bit < SlicedStrings.LOWER_PLANES; bit++) {
      for (int block = 0, at = 0; block < blocks; block++) {
        int planeBytes = 8 * Bits.words(textBytes(strings, block));
        out.writePart(planes.array(), at + bit * planeBytes, at + (bit + 1) * planeBytes);
        at += SlicedStrings.LOWER_PLANES * planeBytes;
      }
    }
    return StringList.Form.SLICED;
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
    planes.clear();
    Packing.pack(strings.bytes(), (length - sample) / 2, sample, /* quickly= */ true, planes);
    return choice.share() < 1 && planes.size() >= WORTHWHILE * choice.share() * sample
        ? choice.alphabet()
        : null;
  }

  /** Ends each block with the string that fills it, and starts the directory. */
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
    directory.writeVarint(blocks);
    for (int block = 0; block < blocks; block++) {
      directory.writeVarint(firsts[block + 1] - firsts[block]);
    }
    for (int block = 0; block < blocks; block++) {
      directory.writeVarint(textBytes(strings, block));
    }
  }

  private int textBytes(StringPile strings, int block) {
    return strings.starts()[firsts[block + 1]] - strings.starts()[firsts[block]];
  }

  private void measure(StringPile strings, int block) {
    int[] starts = strings.starts();
    byte[] text = strings.bytes();
    measures.clear();
    for (int index = firsts[block]; index < firsts[block + 1]; index++) {
      measures.writeVarint(starts[index + 1] - starts[index]);
    }
    Slice value = new Slice();
    int end = starts[firsts[block + 1]];
    int index = firsts[block];
    int listed = index;
    for (int at = Bytes.pastAscii(text, starts[index], end);
        at < end;
        at = Bytes.pastAscii(text, starts[index + 1], end)) {
      while (starts[index + 1] <= at) {
        index++;
      }
      int extra = strings.read(index, value).length() - value.codePoints();
      if (extra > 0) {
        measures.writeVarint(extra);
        measures.writeVarint(index - listed);
        listed = index;
      }
    }
    measures.writeVarint(0);
  }

  /** Writes a block's upper planes and its own part, and keeps the lower planes for later. */
  private void slice(byte[] text, int from, int length, Alphabet alphabet, PartWriter out) {
    int words = Bits.words(length);
    if (escaped.length < words + 2) {
      escaped = new long[2 * words + 2];
    }
    Planes codes = GridWriter.slice(text, from, length, alphabet.codeOf(), alphabet.bits(), planes);
    alphabet.findEscapes(codes, escaped);
    for (int bit = SlicedStrings.LOWER_PLANES; bit < alphabet.bits(); bit++) {
      int at = codes.offset() + 8 * words * bit;
      out.writePart(codes.bytes(), at, at + 8 * words);
    }
    planes.resize(codes.offset() + 8 * words * SlicedStrings.LOWER_PLANES);
    ByteWriter body = out.body();
    int start = body.size();
    Packing.store(measures.array(), 0, measures.size(), body);
    body.reserve(length + 64);
    body.resize(SymbolKernels.BEST.list(text, from, escaped, words, body.array(), body.size()));
    out.endPart(start);
  }
}
