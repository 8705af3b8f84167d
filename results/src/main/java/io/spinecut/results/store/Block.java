package io.spinecut.results.store;

import io.spinecut.results.rows.Batch;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * Some whole rows in their order: the unit of reading and of checking.
 *
 * @param file empty if the block carries its own {@code content}
 * @param low no key of its rows is less
 * @param high none is greater. Both bounds are empty once the rows have their final order
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Block(
    String file,
    int offset,
    int length,
    int checksum,
    int rows,
    byte[] low,
    byte[] high,
    byte[] content) {
  static final byte[] NOTHING = {};

  /** About what the objects of a block take. */
  private static final int OVERHEAD_BYTES = 100;

  static Block carrying(byte[] content, int rows, byte[] low, byte[] high) {
    return new Block("", 0, content.length, checksum(content), rows, low, high, content);
  }

  private static int checksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }

  /** Whether these are its bytes. */
  public boolean matches(byte[] read) {
    return read.length == length && checksum(read) == checksum;
  }

  boolean isCarried() {
    return file.isEmpty();
  }

  Block storedIn(String name, int at) {
    return new Block(name, at, length, checksum, rows, low, high, NOTHING);
  }

  Block withoutBounds() {
    return new Block(file, offset, length, checksum, rows, NOTHING, NOTHING, content);
  }

  Batch read(Shelf shelf) {
    return read(shelf, 0);
  }

  Batch read(Shelf shelf, long firstRow) {
    return new Batch(isCarried() ? content : shelf.read(this), 0, length, rows, firstRow);
  }

  /** Neighbours mostly share a file, whose name is then written once. */
  void write(DataOutput out, String fileBefore) throws IOException {
    out.writeBoolean(file.equals(fileBefore));
    if (!file.equals(fileBefore)) {
      out.writeUTF(file);
    }
    out.writeInt(offset);
    out.writeInt(length);
    out.writeInt(checksum);
    out.writeInt(rows);
    writeBytes(out, low);
    writeBytes(out, high);
    writeBytes(out, content);
  }

  static Block read(DataInput in, String fileBefore) throws IOException {
    Heap.expect(OVERHEAD_BYTES);
    return new Block(
        in.readBoolean() ? fileBefore : in.readUTF(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        readBytes(in),
        readBytes(in),
        readBytes(in));
  }

  static void writeBytes(DataOutput out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  static byte[] readBytes(DataInput in) throws IOException {
    int length = in.readInt();
    byte[] bytes = length == 0 ? NOTHING : Heap.bytes(length);
    in.readFully(bytes);
    return bytes;
  }
}
