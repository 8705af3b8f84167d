package io.spinecut.tree.splice;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A range of one piece's <i>tour</i>. That has a step for each open and each close of a node, in
 * document order, and one step for the hole. Content takes no step, and a stretch has the content
 * at both of its ends.
 *
 * @param chunk its number in the base, or after those, in the source
 */
public record Stretch(int chunk, int slot, long from, long to) {
  Stretch between(long start, long end) {
    return new Stretch(chunk, slot, start, end);
  }

  /** The same for all stretches of one piece. */
  long piece() {
    return (long) chunk << Integer.SIZE | slot;
  }

  String identity(IntFunction<String> files) {
    return files.apply(chunk) + " " + slot + " " + from + " " + to;
  }

  static List<String> identities(List<Stretch> stretches, IntFunction<String> files) {
    return stretches.stream().map(it -> it.identity(files)).toList();
  }

  void write(ByteWriter out) {
    out.writeVarint(chunk);
    out.writeVarint(slot);
    out.writeVarint(from);
    out.writeVarint(to);
  }

  static Stretch read(ByteReader in) {
    return new Stretch(in.readCount(), in.readCount(), in.readVarint(), in.readVarint());
  }
}
