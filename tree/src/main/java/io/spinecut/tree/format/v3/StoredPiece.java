package io.spinecut.tree.format.v3;

import io.spinecut.tree.Extent;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Rim;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.file.Blob;
import io.spinecut.tree.file.BlobFile;
import java.util.function.Supplier;

/** A piece of a {@link ChunkFile}: its skeleton, and where each tile lies. */
final class StoredPiece implements Piece {
  private final BlobFile file;
  private final Supplier<BlockDigests> digests;
  private final Skeleton skeleton;
  private final Rim rim;
  private final long[] offsets;

  /** Where each tile's synopsis starts, and the last ends. */
  private final long[] synopses;

  private final int[] headerLengths;

  /** The checksum of each tile's header, which ties the tile to its place in this file. */
  private final int[] headerChecksums;

  StoredPiece(BlobFile file, long firstSynopsis, ByteReader index, Supplier<BlockDigests> digests) {
    this.file = file;
    this.digests = digests;
    int size = index.readCount();
    offsets = new long[size];
    synopses = new long[size + 1];
    synopses[0] = firstSynopsis;
    headerLengths = new int[size];
    headerChecksums = new int[size];
    int[] parents = new int[size];
    Extent[] extents = new Extent[size];
    int hole = -1;
    for (int part = 0; part < size; part++) {
      parents[part] = index.readCount() - 1;
      offsets[part] = index.readVarint();
      synopses[part + 1] = synopses[part] + index.readCount();
      headerLengths[part] = index.readCount();
      headerChecksums[part] = index.readInt();
      extents[part] = Extent.read(index);
      hole = headerLengths[part] == 0 ? part : hole;
    }
    skeleton = new Skeleton(parents, extents, hole);
    rim = Rim.read(index);
  }

  long endOfSynopses() {
    return synopses[offsets.length];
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
    Blob header = new Blob(synopses[part], headerLengths[part], headerChecksums[part]);
    return new StoredTile(
        new TileSections(file, offsets[part], header, synopses[part + 1], digests));
  }

  @Override
  public Rim rim() {
    return rim;
  }
}
