package io.spinecut.results.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A shelf with no room. Its piles count their rows, and keep only an {@link Excerpt} from some key
 * on. So {@link Sifting} finds any page of a table in a few runs of its query.
 */
public final class Sieve implements Shelf {
  public static final Sieve ALL = new Sieve(Block.NOTHING, Block.NOTHING);

  /** It starts no other shelf's address: no path, and no protobuf message. */
  private static final byte MARK = 0;

  /** The least key to keep or sample. */
  final byte[] low;

  /** The key that all samples are less than, or empty for none. */
  final byte[] high;

  Sieve(byte[] low, byte[] high) {
    this.low = low;
    this.high = high;
  }

  /** Opens sieves, and leaves other addresses to that opener. */
  public static Opener or(Opener other) {
    return address -> {
      if (address.length == 0 || address[0] != MARK) {
        return other.open(address);
      }
      int start = 1 + Integer.BYTES;
      int middle = start + ByteBuffer.wrap(address).getInt(1);
      return new Sieve(
          Arrays.copyOfRange(address, start, middle),
          Arrays.copyOfRange(address, middle, address.length));
    };
  }

  @Override
  public byte[] address() {
    return ByteBuffer.allocate(1 + Integer.BYTES + low.length + high.length)
        .put(MARK)
        .putInt(low.length)
        .put(low)
        .put(high)
        .array();
  }

  @Override
  public String put(byte[] content, boolean lasting) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] read(Extent extent) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<Run> merge(List<Merge> merges) {
    throw new UnsupportedOperationException();
  }
}
