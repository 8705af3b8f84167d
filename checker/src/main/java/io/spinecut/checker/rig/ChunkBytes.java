package io.spinecut.checker.rig;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What the checker knows of the inside of a chunk of format 3 or 4. It leaves other files alone.
 */
public final class ChunkBytes {
  /** "SPch", and the version. */
  private static final long HEADER_3 = 0x3_6863_5053L;

  private static final long HEADER_4 = 0x4_6863_5053L;
  private static final long HEADER_5 = 0x5_6863_5053L;

  /** An extent of format 4 has its start in the tile above so many bits of its offset. */
  private static final int OFFSET_BITS = 37;

  /** The index's checksum, magic and version, and the checksum of all before it. */
  private static final int INDEX_HEADER_BYTES = 16;

  private static final int COLUMNS_IN_HEADER = 72;
  private static final int ENTRY_BYTES = 104;
  private static final int START_IN_ENTRY = 84;

  /** Offsets in the file. Only format 3 keeps a tile together, and so has a start. */
  private record Tile(int start, int synopsis, int header, int entries, int columns) {}

  private final ByteBuffer bytes;

  /** For a file that has the CRC-32C in its name. */
  public ChunkBytes(byte[] content) {
    bytes = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** That CRC-32C is blind to values that come with their own, so the index ends with a CRC-32. */
  boolean hasForeignValues() {
    if (!isChunk()) {
      return false;
    }
    CRC32 crc = new CRC32();
    crc.update(bytes.array(), 0, indexStart());
    return (int) crc.getValue() != bytes.getInt(bytes.limit() - 2 * Integer.BYTES);
  }

  /**
   * Gives it the values of a twin that differs a little, since the clients' documents have none. It
   * changes the first part of each column in the first tile, and returns whether there was any.
   */
  public boolean plantForeignValues() {
    if (!(firstTile() instanceof Tile tile)) {
      return false;
    }
    boolean hasTable = hasTables();
    int salt = firstSalt();
    boolean planted = false;
    for (int column = 0; column < tile.columns; column++) {
      int place = bytes.getInt(tile.entries + ENTRY_BYTES * column + START_IN_ENTRY);
      int start = hasTable ? offsetOf(place, tile.synopsis, tile.header) : tile.start + place;
      planted |= changePart(start, place ^ salt, place ^ (hasTable ? ~salt : 0), tile.synopsis);
    }
    return planted;
  }

  /** The salt of the first tile's parts, or 0 if they have none. */
  int firstSalt() {
    return firstTile() instanceof Tile tile && hasTables() && tile.columns > 0
        ? bytes.getInt(tile.entries - Integer.BYTES)
        : 0;
  }

  private @Nullable Tile firstTile() {
    if (!isChunk()) {
      return null;
    }
    bytes.position(indexStart() + INDEX_HEADER_BYTES);
    int synopsis = varint();
    int pieces = varint();
    if (pieces == 0 || varint() == 0) {
      return null;
    }
    var _ = varint();
    boolean hasTable = hasTables();
    int tileOrTable = varint();
    int header = hasTable ? synopsis + tileOrTable : synopsis;
    bytes.position(bytes.position() + (hasTable ? Integer.BYTES : 0));
    var _ = varint();
    int entries = header + varint();
    int columns = entries == header ? 0 : bytes.getInt(header + COLUMNS_IN_HEADER);
    return new Tile(tileOrTable, synopsis, header, entries, columns);
  }

  /** Where a byte of a tile lies, given where the table of its extents starts and ends. */
  private int offsetOf(int place, int table, int end) {
    int at = end - Long.BYTES;
    while (at > table && bytes.getLong(at) >>> OFFSET_BITS > place) {
      at -= Long.BYTES;
    }
    return bytes.getInt(at) + place - (int) (bytes.getLong(at) >>> OFFSET_BITS);
  }

  /**
   * A part ends where its checksum follows, which is mixed with its place in the tile. In format 4
   * it is also mixed with a salt, which a twin doesn't share.
   */
  private boolean changePart(int start, int mix, int twinsMix, int limit) {
    CRC32C own = new CRC32C();
    CRC32C changed = new CRC32C();
    byte first = (byte) (bytes.get(start) ^ 3);
    for (int at = start; at + 1 + Integer.BYTES <= limit; at++) {
      own.update(bytes.get(at));
      changed.update(at == start ? first : bytes.get(at));
      if (((int) own.getValue() ^ mix) == bytes.getInt(at + 1)) {
        bytes.put(start, first).putInt(at + 1, (int) changed.getValue() ^ twinsMix);
        return true;
      }
    }
    return false;
  }

  /** Format 5 differs from 4 only inside the parts. */
  private boolean hasTables() {
    return bytes.getLong(0) == HEADER_4 || bytes.getLong(0) == HEADER_5;
  }

  private boolean isChunk() {
    return bytes.limit() >= Long.BYTES && (bytes.getLong(0) == HEADER_3 || hasTables());
  }

  private int indexStart() {
    int end = bytes.limit() - Integer.BYTES;
    return end - bytes.getInt(end);
  }

  private int varint() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes.get();
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
