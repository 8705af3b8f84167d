package io.spinecut.tree.write;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.format.v2.OldChunk;
import io.spinecut.tree.format.v2.RowVisitor;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.format.v3.DocumentWalk;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;

/** A piece in any format as a stream of rows, which is all that a conversion reads. */
public interface PieceRows {
  void visit(RowVisitor visitor);

  /** By slot. Versions 1 and 2 go through their frozen reader alone. */
  static List<PieceRows> of(MemorySegment chunk) {
    if (OldChunk.isOld(chunk)) {
      return OldChunk.pieces(chunk).stream().<PieceRows>map(piece -> piece::visit).toList();
    }
    Chunk opened = ChunkFile.open(chunk);
    return IntStream.range(0, opened.pieceCount())
        .<PieceRows>mapToObj(
            slot -> rows -> DocumentWalk.walk(opened.piece(slot), new NodesAsRows(rows)))
        .toList();
  }
}
