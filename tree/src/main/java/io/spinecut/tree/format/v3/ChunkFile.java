package io.spinecut.tree.format.v3;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.Piece;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.disk.DiskUse;
import io.spinecut.tree.disk.Pages;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sealed chunk, mapped or in memory. Nothing is decoded from the mapping itself: each section of
 * a tile is copied out and checked whenever it is read, so damage at any time is a {@link
 * SpinecutException} of kind CORRUPT and never a wrong value.
 */
public final class ChunkFile implements Chunk {
  private final List<Piece> pieces = new ArrayList<>();

  private final MemorySegment bytes;
  private final Pages pages;
  private final boolean hasIdentity;
  private volatile @Nullable BlockDigests digests;

  private ChunkFile(MemorySegment bytes, Pages pages) {
    this.bytes = bytes;
    this.pages = pages;
    BlobFile file = new BlobFile(bytes, StoredFormat.CHUNK, pages);
    ByteReader index = file.index();
    long synopses = index.readVarint();
    DiskUse.noteEnd(bytes.byteSize() - synopses);
    for (int left = index.readCount(); left > 0; left--) {
      StoredPiece piece = new StoredPiece(file, synopses, index, this::digests);
      pieces.add(piece);
      synopses = piece.endOfSynopses();
    }
    hasIdentity = BlobFile.endsWithIdentity(index);
  }

  private BlockDigests digests() {
    BlockDigests known = digests;
    return known != null ? known : takeDigests();
  }

  private synchronized BlockDigests takeDigests() {
    BlockDigests known = digests;
    if (known == null) {
      known = new BlockDigests(new BlobFile(bytes, StoredFormat.CHUNK), hasIdentity);
      digests = known;
    }
    return known;
  }

  /** Whether its index ends with an {@linkplain BlobFile#identity identity}, which is optional. */
  public boolean hasIdentity() {
    return hasIdentity;
  }

  /** Reads only the index. The bytes must stay mapped while the chunk is in use. */
  public static ChunkFile open(MemorySegment bytes) {
    return open(bytes, Pages.UNMANAGED);
  }

  /** The same for bytes that may be only on disk. */
  public static ChunkFile open(MemorySegment bytes, Pages pages) {
    return new ChunkFile(bytes, pages);
  }

  /** Checks every byte, and returns the CRC32C of the whole file. */
  public static int verify(MemorySegment bytes) {
    return new BlobFile(bytes, StoredFormat.CHUNK).verify();
  }

  /** The whole file. */
  public MemorySegment bytes() {
    return bytes;
  }

  @Override
  public Pages pages() {
    return pages;
  }

  @Override
  public int pieceCount() {
    return pieces.size();
  }

  @Override
  public Piece piece(int slot) {
    return pieces.get(slot);
  }
}
