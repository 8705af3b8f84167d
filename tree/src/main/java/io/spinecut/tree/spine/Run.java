package io.spinecut.tree.spine;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;

/**
 * Some consecutive unmatched opens or closes of a draft, with all that lies between them.
 *
 * @param source the chunk whose draft holds it
 * @param target the chunk that it is sealed into
 * @param opens whether it is a run of opens
 * @param first its first level, counting the draft's unmatched opens, or closes, in file order
 */
public record Run(int source, int target, boolean opens, int first, int levels) {
  public boolean moves() {
    return source != target;
  }

  public void write(ByteWriter out) {
    out.writeVarint(source);
    out.writeVarint(target);
    out.writeBoolean(opens);
    out.writeVarint(first);
    out.writeVarint(levels);
  }

  public static Run read(ByteReader in) {
    return new Run(
        in.readCount(), in.readCount(), in.readBoolean(), in.readCount(), in.readCount());
  }
}
