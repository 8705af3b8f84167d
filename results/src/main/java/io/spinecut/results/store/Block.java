package io.spinecut.results.store;

import com.github.luben.zstd.Zstd;
import io.spinecut.results.rows.Batch;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Some whole rows in their order: the unit of reading and of checking.
 *
 * @param file empty if the block carries its own {@code content}
 * @param length how many bytes it has there, packed with Zstandard
 * @param size how many its rows have
 * @param low no key of its rows is less
 * @param high none is greater. Both bounds are empty once the rows have their final order
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Block(
    String file,
    int offset,
    int length,
    int checksum,
    int size,
    int rows,
    byte[] low,
    byte[] high,
    byte[] content) {
  static final byte[] NOTHING = {};

  /** What precedes a run's first block. */
  static final Block NONE = new Block("", 0, 0, 0, 0, 0, NOTHING, NOTHING, NOTHING);

  /** In place of a length, for a bound that the block before has too. */
  private static final int SAME_BOUND = -1;

  /** About what the objects of a block take. */
  private static final int OVERHEAD_BYTES = 100;

  /** A block of some bytes of an array, which it packs. */
  static Block carrying(
      byte[] bytes, int start, int size, int rows, byte[] low, byte[] high, Packing packing) {
    byte[] room = Heap.bytes((int) Zstd.compressBound(size));
    int length = packing.pack(bytes, start, size, room);
    byte[] content = Arrays.copyOf(room, length);
    return new Block("", 0, length, checksum(content, 0, length), size, rows, low, high, content);
  }

  private static int checksum(byte[] bytes, int start, int length) {
    return Bytes.checksum(bytes, start, start + length);
  }

  boolean matches(byte[] read, int start) {
    return checksum(read, start, length) == checksum;
  }

  boolean isCarried() {
    return file.isEmpty();
  }

  Block storedIn(String name, int at) {
    return new Block(name, at, length, checksum, size, rows, low, high, NOTHING);
  }

  Block carryingPartOf(byte[] read, int start) {
    byte[] own = length == read.length ? read : Arrays.copyOfRange(read, start, start + length);
    return new Block("", 0, length, checksum, size, rows, low, high, own);
  }

  Block withoutBounds() {
    return new Block(file, offset, length, checksum, size, rows, NOTHING, NOTHING, content);
  }

  /** {@code firstRow} is its offset in the table, where that matters. */
  Batch read(Shelf shelf, long firstRow) {
    return new Extent(List.of(this)).read(shelf, firstRow).next();
  }

  Batch unpack(byte[] read, int start, long firstRow) {
    byte[] unpacked = Heap.bytes(size);
    Packing.unpack(read, start, length, unpacked);
    return new Batch(unpacked, 0, size, rows, firstRow);
  }

  /**
   * Neighbours mostly share a file, whose name is then written once, as are bounds that they share.
   */
  void write(DataOutput out, Block before) throws IOException {
    out.writeBoolean(file.equals(before.file));
    if (!file.equals(before.file)) {
      out.writeUTF(file);
    }
    out.writeInt(offset);
    out.writeInt(length);
    out.writeInt(checksum);
    out.writeInt(size);
    out.writeInt(rows);
    writeBound(out, low, before.low);
    writeBound(out, high, before.high);
    writeBytes(out, content);
  }

  static Block read(DataInput in, Block before) throws IOException {
    Heap.expect(OVERHEAD_BYTES);
    return new Block(
        in.readBoolean() ? before.file : in.readUTF(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        readBound(in, before.low),
        readBound(in, before.high),
        readBytes(in));
  }

  private static void writeBound(DataOutput out, byte[] bound, byte[] before) throws IOException {
    if (bound.length > 0 && Arrays.equals(bound, before)) {
      out.writeInt(SAME_BOUND);
    } else {
      writeBytes(out, bound);
    }
  }

  private static byte[] readBound(DataInput in, byte[] before) throws IOException {
    int length = in.readInt();
    return length == SAME_BOUND ? before : readBytes(in, length);
  }

  static void writeBytes(DataOutput out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  static byte[] readBytes(DataInput in) throws IOException {
    return readBytes(in, in.readInt());
  }

  private static byte[] readBytes(DataInput in, int length) throws IOException {
    byte[] bytes = length == 0 ? NOTHING : Heap.bytes(length);
    in.readFully(bytes);
    return bytes;
  }
}
