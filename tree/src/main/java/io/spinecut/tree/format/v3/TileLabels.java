package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Tags;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a stored tile by code, followed by two that aren't stored: the hole's, and that of
 * the text nodes in own values.
 *
 * <p>The section holds a hash byte for each label, a 16-bit entry for each with its tag and column,
 * the 32-bit end of each name, and the names. A name is found by scanning the hashes a word at a
 * time, so a tile with thousands of names is not much slower to query than one with ten.
 */
public final class TileLabels extends AbstractList<Label> implements RandomAccess {
  public static final int TAG_BITS = 6;
  private static final long LOW_BITS = 0x0101010101010101L;

  private final byte[] bytes;
  private final int stored;
  private @Nullable Label @Nullable [] labels;

  TileLabels(TileSections sections) {
    bytes = sections.read(TileHeader.LABELS, sections.scratch.kept);
    stored = sections.header.labels();
  }

  int holeCode() {
    return stored;
  }

  int textCode() {
    return stored + 1;
  }

  @Override
  public int size() {
    return stored + 2;
  }

  @Override
  public Label get(int code) {
    if (labels == null) {
      labels = new Label[size()];
    }
    Label label = labels[code];
    if (label == null) {
      label = Tags.label(tag(code), bytes, nameStart(code), nameStart(code + 1));
      labels[code] = label;
    }
    return label;
  }

  NodeKind kind(int code) {
    return Tags.kind(tag(code));
  }

  /** The column with a stored label's values, or -1. */
  int column(int code) {
    return (entry(code) >>> TAG_BITS) - 1;
  }

  /** The code of an attribute, or -1. */
  int findAttribute(String name, int firstCode) {
    int code = nextNamed(name.getBytes(StandardCharsets.UTF_8), firstCode);
    return code < stored ? code : -1;
  }

  /** A mask, from the pool, of the codes that pass. */
  long[] passing(LabelTest test, Scratch.Pool pool) {
    long tags = test.tags();
    byte[] name = test.nameBytes();
    Predicate<Label> refinement = test.refinement();
    long[] passing = pool.mask(size());
    Bits.clearAll(passing, size());
    for (int code = nextNamed(name, 0); code < size(); code = nextNamed(name, code + 1)) {
      if ((tags >>> tag(code) & 1) != 0 && (refinement == null || refinement.test(get(code)))) {
        Bits.set(passing, code);
      }
    }
    return passing;
  }

  /** The first code from the given one on that has the name, if one is given; else the size. */
  private int nextNamed(byte @Nullable [] name, int from) {
    if (name == null) {
      return from;
    }
    long wanted = (hash(name, 0, name.length) & 0xFF) * LOW_BITS;
    for (int first = from; first < stored; first += 8) {
      long differences = Bytes.getLong(bytes, first) ^ wanted;
      for (long hits = (differences - LOW_BITS) & ~differences & LOW_BITS << 7;
          hits != 0;
          hits &= hits - 1) {
        int code = first + Long.numberOfTrailingZeros(hits) / 8;
        if (code < stored
            && Arrays.equals(bytes, nameStart(code), nameStart(code + 1), name, 0, name.length)) {
          return code;
        }
      }
    }
    return name.length == 0 ? Math.max(from, stored) : size();
  }

  public static byte hash(byte[] name, int start, int end) {
    return (byte) (LabelTest.hash(name, start, end) >>> 24);
  }

  private int entry(int code) {
    return Bytes.getInt(bytes, stored + 2 * code) & 0xFFFF;
  }

  private int tag(int code) {
    if (code < stored) {
      return entry(code) & ((1 << TAG_BITS) - 1);
    }
    return Tags.of(code == holeCode() ? NodeKind.HOLE : NodeKind.TEXT);
  }

  private int nameStart(int code) {
    return 7 * stored
        + (code == 0 ? 0 : Bytes.getInt(bytes, 3 * stored + 4 * (Math.min(code, stored) - 1)));
  }
}
