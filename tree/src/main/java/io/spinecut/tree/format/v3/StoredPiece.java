package io.spinecut.tree.format.v3;

import io.spinecut.tree.Extent;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Rim;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.BlobFile;

/** A piece of a {@link ChunkFile}: its skeleton, and where each tile lies. */
final class StoredPiece implements Piece {
  private final BlobFile file;
  private final Skeleton skeleton;
  private final Rim rim;
  private final long[] offsets;
  private final int[] lengths;

  /** The checksum of each tile's header, which ties the tile to its place in this file. */
  private final int[] headerChecksums;

  StoredPiece(BlobFile file, ByteReader index) {
    this.file = file;
    int size = index.readCount();
    offsets = new long[size];
    lengths = new int[size];
    headerChecksums = new int[size];
    int[] parents = new int[size];
    Extent[] extents = new Extent[size];
    int hole = -1;
    for (int part = 0; part < size; part++) {
      parents[part] = index.readCount() - 1;
      offsets[part] = index.readVarint();
      lengths[part] = index.readCount();
      headerChecksums[part] = index.readInt();
      extents[part] = Extent.read(index);
      hole = lengths[part] == 0 ? part : hole;
    }
    skeleton = new Skeleton(parents, extents, hole);
    rim = Rim.read(index);
  }

  @Override
  public Skeleton skeleton() {
    return skeleton;
  }

  @Override
  public Tile tile(int part) {
    if (part == skeleton.hole()) {
      throw new IllegalArgumentException("the hole has no tile");
    }
    return new StoredTile(
        new TileSections(
            file, offsets[part], lengths[part], headerChecksums[part], Scratch.forNewTile()));
  }

  @Override
  public Rim rim() {
    return rim;
  }
}
