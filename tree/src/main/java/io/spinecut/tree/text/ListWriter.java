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
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Chooses the form of a {@link StringList}, and writes it. */
public final class ListWriter {
  /**
   * The filter's 256 bytes are a tenth of such a block, and about a third of their bits are set.
   */
  private static final int SLICED_BLOCK_BYTES = 2_400;

  /** A vocabulary has no repeats, so a shorter block has as many grams. */
  private static final int TERM_BLOCK_BYTES = 1_500;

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

  /** A block of {@link CodedStrings} then takes about as long to read as a sliced one. */
  private static final int CODED_BLOCK_BYTES = 4_800;

  /** The gram filter's share of a sliced text. */
  private static final double FILTER_SHARE = 256.0 / SLICED_BLOCK_BYTES;

  /** Prose has strings of at least this length on average, and so many bytes in all. */
  private static final int PROSE_STRING_BYTES = 64;

  private static final int PROSE_BYTES = 32 << 10;

  /** With a word index, a list may take this many times the bytes that it would without. */
  private static final double MOST_GROWTH = 1.12;

  /** No index fits beside a text that packs to less than this share. */
  private static final double LEAST_SHARE = 0.15;

  /** LZ4 repays its time if it brings the sample down to this share of an alphabet's size. */
  private static final double WORTHWHILE = 0.7;

  private final GridWriter grid = new GridWriter();
  private final ByteWriter directory = new ByteWriter();
  private final ByteWriter unpacked = new ByteWriter();
  private final PlaneWriter planes = new PlaneWriter();
  private final GramFilter.Builder grams = new GramFilter.Builder();
  private final TermCutter cutter = new TermCutter();
  private final CodeWriter coder = new CodeWriter();
  private final IndexWriter indexer = new IndexWriter(cutter);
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
    return finish(form, out);
  }

  /** Writes a vocabulary, which is never measured. Its filter has no gram that spans two terms. */
  Written writeTerms(StringPile terms, PartWriter out) {
    directory.clear();
    if (terms.totalBytes() < 2 * TERM_BLOCK_BYTES) {
      return finish(writePacked(terms, /* isMeasured= */ false, out), out);
    }
    Alphabet alphabet = Alphabet.of(terms.bytes(), terms.totalBytes()).alphabet();
    cut(terms, TERM_BLOCK_BYTES);
    writeSliced(terms, alphabet, /* isMeasured= */ false, out, block -> spaced(terms, block));
    grams.write(out);
    return finish(StringList.Form.SLICED, out);
  }

  private Slice spaced(StringPile terms, int block) {
    unpacked.clear();
    for (int term = firsts[block]; term < firsts[block + 1]; term++) {
      unpacked.write(terms.bytes(), terms.starts()[term], terms.starts()[term + 1]);
      unpacked.writeVarint(' ');
    }
    return new Slice().set(unpacked.array(), 0, unpacked.size());
  }

  private Written finish(StringList.Form form, PartWriter out) {
    out.writePart(directory.array(), 0, directory.size());
    return new Written(form, directory.size());
  }

  private static boolean areShort(StringPile strings) {
    return strings.totalBytes() < (long) LONG_STRING_BYTES * strings.size();
  }

  private static int packedBlockBytes(StringPile strings) {
    return areShort(strings) ? LZ4_BLOCK_BYTES : ZSTD_BLOCK_BYTES;
  }

  private StringList.Form writeBlocks(StringPile strings, boolean sliced, PartWriter out) {
    Alphabet.Choice choice = sliced && areShort(strings) ? alphabetFor(strings) : null;
    boolean isProse =
        strings.totalBytes() >= Math.max(PROSE_BYTES, (long) PROSE_STRING_BYTES * strings.size());
    if (sliced && isProse && choice != null && writeIndexed(strings, choice, out)) {
      return StringList.Form.INDEXED;
    }
    if (sliced && isProse && choice == null && writeCoded(strings, out)) {
      return StringList.Form.CODED;
    }
    if (choice == null) {
      return writePacked(strings, /* isMeasured= */ true, out);
    }
    cut(strings, SLICED_BLOCK_BYTES);
    int[] starts = strings.starts();
    writeSliced(
        strings,
        choice.alphabet(),
        /* isMeasured= */ true,
        out,
        block ->
            new Slice().set(strings.bytes(), starts[firsts[block]], starts[firsts[block + 1]]));
    grams.write(out);
    return StringList.Form.SLICED;
  }

  /** Lists as many terms as there is room for, the commonest first. False if that is none. */
  private boolean writeIndexed(StringPile strings, Alphabet.Choice choice, PartWriter out) {
    if (!cutter.cut(strings)) {
      return false;
    }
    indexer.count(strings);
    double room = (MOST_GROWTH - 1) * (choice.share() + FILTER_SHARE) * strings.totalBytes();
    boolean isComplete = indexer.bytes(1) <= room + FILTER_SHARE * strings.totalBytes();
    int fewest = 1;
    while (!isComplete && fewest <= strings.size() && indexer.bytes(fewest) > room) {
      fewest *= 2;
    }
    if (!indexer.list(fewest, term -> term)) {
      return false;
    }
    int base = out.body().size();
    cut(strings, SLICED_BLOCK_BYTES);
    writeSliced(
        strings,
        choice.alphabet(),
        /* isMeasured= */ true,
        out,
        block -> indexer.add(firsts[block], firsts[block + 1]));
    if (!indexer.isComplete()) {
      grams.write(out);
    }
    indexer.write(strings, base, out, directory);
    return true;
  }

  /** What packing leaves of one block from the middle. */
  private double packedShare(StringPile strings) {
    int length = Math.min(strings.totalBytes(), packedBlockBytes(strings));
    unpacked.clear();
    int from = (strings.totalBytes() - length) / 2;
    Packing.pack(strings.bytes(), from, length, /* quickly= */ areShort(strings), unpacked);
    return (double) unpacked.size() / length;
  }

  /** Writes nothing, and says so, if that would take too many more bytes than packing. */
  private boolean writeCoded(StringPile strings, PartWriter out) {
    double share = packedShare(strings);
    if (share < LEAST_SHARE || !cutter.cut(strings)) {
      return false;
    }
    coder.load(cutter, strings.size());
    indexer.count(strings);
    double room = MOST_GROWTH * share * strings.totalBytes() - indexer.bytes(1);
    if (room < 0) {
      return false;
    }
    boolean isPacked = coder.codes.totalBytes() > room;
    int base = out.body().size();
    cut(strings, isPacked ? packedBlockBytes(strings) : CODED_BLOCK_BYTES);
    writeEachBlock(
        strings,
        /* isMeasured= */ true,
        out,
        block -> writeCodes(strings, block, isPacked, out.body()));
    if (isPacked && out.body().size() - base > room) {
      out.discardFrom(base);
      directory.clear();
      return false;
    }
    var _ = indexer.list(1, rank -> coder.ranked[rank]);
    var _ = indexer.add(0, strings.size());
    indexer.write(strings, base, out, directory);
    return true;
  }

  private void writeCodes(StringPile strings, int block, boolean isPacked, ByteWriter body) {
    StringPile codes = coder.codes;
    unpacked.clear();
    unpacked.writeInt(strings.starts()[firsts[block + 1]] - strings.starts()[firsts[block]]);
    writeLengths(codes, block, unpacked);
    unpacked.write(codes.bytes(), codes.starts()[firsts[block]], codes.starts()[firsts[block + 1]]);
    if (isPacked) {
      Packing.pack(unpacked.array(), 0, unpacked.size(), /* quickly= */ areShort(strings), body);
    } else {
      Packing.store(unpacked.array(), 0, unpacked.size(), body);
    }
  }

  private StringList.Form writePacked(StringPile strings, boolean isMeasured, PartWriter out) {
    cut(strings, packedBlockBytes(strings));
    writeEachBlock(strings, isMeasured, out, block -> packBlock(strings, block, out.body()));
    return StringList.Form.PACKED;
  }

  /** Writes the blocks that have been cut, and gives the filter some text for each. */
  private void writeSliced(
      StringPile strings,
      Alphabet alphabet,
      boolean isMeasured,
      PartWriter out,
      IntFunction<Slice> filtered) {
    grams.begin(blocks);
    writeEachBlock(
        strings,
        isMeasured,
        out,
        block -> {
          sliceBlock(strings, block, alphabet, out.body());
          Slice text = filtered.apply(block);
          grams.add(text.bytes(), text.start(), text.end());
        });
    alphabet.write(directory);
  }

  /** Writes what all {@link BlockedStrings} have. */
  private void writeEachBlock(
      StringPile strings, boolean isMeasured, PartWriter out, IntConsumer writeBlock) {
    int lengthBits = isMeasured ? Planes.bitsFor(countCodePoints(strings)) : 0;
    ByteWriter body = out.body();
    int base = body.size();
    directory.writeVarint(blocks);
    directory.writeVarint(lengthBits);
    directory.writeLong(0);
    for (int block = 0; block < blocks; block++) {
      int start = body.size();
      writeBlock.accept(block);
      out.endPart(start);
      directory.writeInt(firsts[block + 1]);
      directory.writeInt(body.size() - base);
    }
    if (blocks > 1) {
      int start = body.size();
      planes.write(codePoints, strings.size(), 0, PlaneWriter.lowest(lengthBits), body);
      out.endPart(start);
    }
  }

  private void packBlock(StringPile strings, int block, ByteWriter body) {
    int from = strings.starts()[firsts[block]];
    int length = strings.starts()[firsts[block + 1]] - from;
    unpacked.clear();
    writeLengths(strings, block, unpacked);
    Packing.packQuickly(unpacked, body);
    Packing.pack(strings.bytes(), from, length, /* quickly= */ areShort(strings), body);
  }

  private void sliceBlock(StringPile strings, int block, Alphabet alphabet, ByteWriter body) {
    byte[] text = strings.bytes();
    int from = strings.starts()[firsts[block]];
    int length = strings.starts()[firsts[block + 1]] - from;
    body.writeInt(length);
    long[] escaped = slice(text, from, length, alphabet, body);
    writeLengths(strings, block, body);
    body.reserve(length + 64);
    body.resize(
        SymbolKernels.BEST.list(
            text, from, escaped, Bits.words(length), body.array(), body.size()));
  }

  /** Null if the text is small, or repeats itself enough for LZ4. */
  private Alphabet.@Nullable Choice alphabetFor(StringPile strings) {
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
        return choice;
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
