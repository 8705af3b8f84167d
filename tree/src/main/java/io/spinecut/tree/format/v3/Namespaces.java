package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;
import io.spinecut.tree.memory.Heap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * A tile's namespace declarations, read in order. They travel as cells until the tile is encoded,
 * and then go to a section of their own. Packed, it holds for each declaration how many elements
 * lie between its own and the last one's, plus one, then its name and its value. A 0 ends it.
 */
final class Namespaces {
  private static final int SPARE_ROWS = 128;
  private static final int DECLARATION_BYTES = 300;

  private final ByteReader in;
  private final Slice value = new Slice();
  private String name = "";

  /** Which of the tile's elements has the next declaration, or -1. */
  private int owner;

  private Namespaces(ByteReader in) {
    this.in = in;
    owner = in.readCount() - 1;
  }

  static Namespaces none() {
    return new Namespaces(new ByteReader(new byte[1], 0));
  }

  static Namespaces read(byte[] section, Scratch.Pool pool) {
    return new Namespaces(Packing.unpack(section, 0, pool::bytes));
  }

  /** Moves to the next declaration if it belongs to this element, counted from the tile's first. */
  boolean nextOf(int element) {
    if (element != owner) {
      return false;
    }
    name = in.readString();
    int start = in.skip(in.readCount());
    value.set(in.array(), start, in.position());
    int step = in.readCount();
    owner = step == 0 ? -1 : owner + step - 1;
    return true;
  }

  /** Visits the names and values of all the declarations that are left. */
  void forEach(BiConsumer<String, String> visitor) {
    while (owner >= 0 && nextOf(owner)) {
      visitor.accept(name, value.toString());
    }
  }

  /** All of them, before any has been read. A tile with none isn't laid out. */
  Map<Integer, Map<String, String>> byRow(Tile expanded) {
    Map<Integer, Map<String, String>> all = new HashMap<>();
    if (owner < 0) {
      return all;
    }
    long[] elements = new long[Bits.words(expanded.rows() + SPARE_ROWS)];
    expanded.select(LabelTest.of(NodeKind.ELEMENT), elements);
    for (int row = 0, element = 0; owner >= 0 && row < expanded.rows(); row++) {
      if (Bits.get(elements, row)) {
        while (nextOf(element)) {
          Heap.expect(DECLARATION_BYTES + 2L * (name.length() + value.length()));
          all.computeIfAbsent(row, _ -> new LinkedHashMap<>()).put(name, value.toString());
        }
        element++;
      }
    }
    return all;
  }

  String name() {
    return name;
  }

  Slice value() {
    return value;
  }
}
