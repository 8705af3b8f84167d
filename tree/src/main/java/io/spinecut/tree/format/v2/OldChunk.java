package io.spinecut.tree.format.v2;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.Stream;

/** A chunk of version 1 or 2. They differ only in that 1 never packs text by an alphabet. */
public final class OldChunk {
  private static final int NEWEST = 2;

  private OldChunk() {}

  /** Goes by the header alone, which reading the index checks. */
  public static boolean isOld(MemorySegment bytes) {
    return isOld(new BlobFile(bytes, StoredFormat.CHUNK));
  }

  public static boolean isOld(BlobFile file) {
    return file.claimedVersion() <= NEWEST;
  }

  /** Reads only the index. The bytes must stay mapped while the pieces are in use. */
  public static List<OldPiece> pieces(MemorySegment bytes) {
    BlobFile file = new BlobFile(bytes, StoredFormat.CHUNK);
    ByteReader index = file.index();
    return Stream.generate(() -> new OldPiece(file, index)).limit(index.readCount()).toList();
  }
}
