package io.spinecut.tree;

import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a stored tile by code, followed by two that aren't stored: the hole's, and that of
 * the text nodes in own values. The section is a 32-bit entry for each label, then the names.
 */
final class TileLabels extends AbstractList<Label> implements RandomAccess {
  private static final int TAG_BITS = 6;
  private static final int COLUMN_BITS = 9;

  private final byte[] bytes;
  private final int stored;
  private final int[] entries;
  private final int[] starts;
  private @Nullable Label @Nullable [] labels;

  TileLabels(TileSections sections) {
    Scratch.Pool pool = sections.scratch.kept;
    bytes = sections.read(TileHeader.LABELS, pool);
    stored = sections.header.labels();
    entries = pool.ints(size());
    starts = pool.ints(size() + 1);
    for (int code = 0; code < stored; code++) {
      entries[code] = Bytes.getInt(bytes, 4 * code);
    }
    entries[holeCode()] = entry(Tags.of(NodeKind.HOLE), -1, 0);
    entries[textCode()] = entry(Tags.of(NodeKind.TEXT), -1, 0);
    starts[0] = 4 * stored;
    for (int code = 0; code < size(); code++) {
      starts[code + 1] = starts[code] + (entries[code] >>> (TAG_BITS + COLUMN_BITS));
    }
  }

  static int entry(int tag, int column, int nameBytes) {
    return (nameBytes << COLUMN_BITS | (column + 1)) << TAG_BITS | tag;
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
      label = Tags.label(tag(code), bytes, starts[code], starts[code + 1]);
      labels[code] = label;
    }
    return label;
  }

  NodeKind kind(int code) {
    return Tags.kind(tag(code));
  }

  /** The column with this label's values, or -1. */
  int column(int code) {
    return (entries[code] >>> TAG_BITS & ((1 << COLUMN_BITS) - 1)) - 1;
  }

  /** The code of an attribute, or -1. */
  int findAttribute(String name, int firstCode) {
    byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
    for (int code = firstCode; code < stored; code++) {
      if (isNamed(code, utf8)) {
        return code;
      }
    }
    return -1;
  }

  /** A mask, from the pool, of the codes that pass. */
  long[] passing(LabelTest test, Scratch.Pool pool) {
    long tags = 0;
    for (NodeKind kind : test.kinds()) {
      tags |= Tags.all(kind);
    }
    byte[] name = test.name() == null ? null : test.name().getBytes(StandardCharsets.UTF_8);
    Predicate<Label> refinement = test.refinement();
    long[] passing = pool.mask(size());
    Masks.clear(passing, size());
    for (int code = 0; code < size(); code++) {
      if ((tags >>> tag(code) & 1) != 0
          && (name == null || isNamed(code, name))
          && (refinement == null || refinement.test(get(code)))) {
        Masks.set(passing, code);
      }
    }
    return passing;
  }

  private int tag(int code) {
    return entries[code] & ((1 << TAG_BITS) - 1);
  }

  private boolean isNamed(int code, byte[] name) {
    return starts[code + 1] - starts[code] == name.length
        && Arrays.equals(bytes, starts[code], starts[code + 1], name, 0, name.length);
  }
}
