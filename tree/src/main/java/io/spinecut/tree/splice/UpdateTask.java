package io.spinecut.tree.splice;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.ByteReader;
import java.io.OutputStream;
import java.util.List;
import java.util.function.IntFunction;

/** A worker's part in an {@link Update}. It is a pure function of some chunks and their edits. */
public sealed interface UpdateTask permits Inspection, Revision {
  /** The chunks that it reads. */
  List<Integer> inputs();

  /**
   * Returns its report.
   *
   * @param out gets the new chunk, if it makes one
   * @param pause called often, and may wait
   */
  byte[] run(
      IntFunction<? extends Chunk> chunks,
      IntFunction<Edits> edits,
      TileLimits tiles,
      OutputStream out,
      Runnable pause);

  /**
   * Two tasks without edits that have the same identity make the same chunk, and find the same ends
   * and depths. Only the names that they count by may differ.
   *
   * @param files gives each chunk a name that it has in every version
   */
  String identity(IntFunction<String> files);

  byte[] toBytes();

  static UpdateTask fromBytes(byte[] bytes) {
    var in = new ByteReader(bytes, 0);
    return in.readBoolean() ? Revision.read(in) : Inspection.read(in);
  }
}
