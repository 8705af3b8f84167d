package io.spinecut.tree.format.v2;

import io.spinecut.tree.Extent;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.file.Blob;
import io.spinecut.tree.file.BlobFile;

/** A piece of an {@link OldChunk}. It is safe to share between threads. */
public final class OldPiece {
  private final BlobFile file;
  private final Skeleton skeleton;

  /** Where each tile lies, with the checksum of its header. The hole has length 0. */
  private final Blob[] tiles;

  OldPiece(BlobFile file, ByteReader index) {
    this.file = file;
    tiles = new Blob[index.readCount()];
    int[] parents = new int[tiles.length];
    Extent[] extents = new Extent[tiles.length];
    int hole = -1;
    for (int part = 0; part < tiles.length; part++) {
      parents[part] = index.readCount() - 1;
      tiles[part] = Blob.read(index);
      extents[part] = Extent.read(index);
      hole = tiles[part].length() == 0 ? part : hole;
    }
    skeleton = new Skeleton(parents, extents, hole);
  }

  public Skeleton skeleton() {
    return skeleton;
  }

  /** Checks and decodes the tile at a part other than the hole. It ends this thread's open tile. */
  public void visit(int part, RowVisitor visitor) {
    if (part == skeleton.hole()) {
      throw new IllegalArgumentException("the hole has no tile");
    }
    new OldTile(new Sections(file, tiles[part])).visit(visitor);
  }
}
