package io.spinecut.results.store;

import io.spinecut.results.rows.KeyCopies;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A shelf on which a table stays as {@linkplain StoredTable#runs sorted runs}. That saves writing
 * it again, where its only reader merges {@link KeyRange}s itself. Only those can read the rows,
 * which lack their {@link KeyCopies}.
 */
public record RunShelf(Shelf shelf) implements Shelf {
  /** It starts no other shelf's address, as a {@link Sieve}'s mark doesn't. */
  private static final byte MARK = 1;

  /** Opens these shelves too. */
  public static Opener or(Opener other) {
    return address ->
        address.length > 0 && address[0] == MARK
            ? new RunShelf(other.open(Arrays.copyOfRange(address, 1, address.length)))
            : other.open(address);
  }

  @Override
  public byte[] address() {
    byte[] own = shelf.address();
    return ByteBuffer.allocate(1 + own.length).put(MARK).put(own).array();
  }

  @Override
  public String put(byte[] content, boolean lasting) {
    return shelf.put(content, lasting);
  }

  @Override
  public byte[] read(Extent extent) {
    return shelf.read(extent);
  }

  @Override
  public List<Run> merge(List<Merge> merges) {
    return shelf.merge(merges);
  }
}
