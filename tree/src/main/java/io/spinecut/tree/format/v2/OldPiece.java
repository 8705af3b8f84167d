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
    tile(part).visit(visitor, visitor);
  }

  /** Goes through the whole piece. A tile with a hole is decoded twice, and only one at a time. */
  public void visit(RowVisitor visitor) {
    int enclosing = -1;
    for (int part = 0; part <= tiles.length; part++) {
      int parent = part < tiles.length ? skeleton.parent(part) : -1;
      for (; enclosing != parent; enclosing = skeleton.parent(enclosing)) {
        tile(enclosing).visit(null, visitor);
      }
      if (part == skeleton.hole()) {
        visitor.hole();
      } else if (part + 1 < tiles.length && skeleton.parent(part + 1) == part) {
        tile(part).visit(visitor, null);
        enclosing = part;
      } else if (part < tiles.length) {
        visit(part, visitor);
      }
    }
  }

  private OldTile tile(int part) {
    return new OldTile(new Sections(file, tiles[part]));
  }
}
