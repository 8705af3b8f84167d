package io.spinecut.cluster.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/** Messages in a {@link Spool}. Each takes 12 bytes of the heap. */
final class SpooledList<T extends MessageLite> extends AbstractList<T> implements RandomAccess {
  private final Spool spool;
  private final Parser<T> parser;
  private long[] offsets = {};
  private int[] lengths = {};
  private int size;

  SpooledList(Spool spool, Parser<T> parser) {
    this.spool = spool;
    this.parser = parser;
  }

  @Override
  public boolean add(T message) {
    addBytes(message.toByteArray());
    return true;
  }

  synchronized void addBytes(byte[] message) {
    if (size == offsets.length) {
      offsets = Arrays.copyOf(offsets, size + size / 2 + 1);
      lengths = Arrays.copyOf(lengths, offsets.length);
    }
    offsets[size] = spool.append(ByteBuffer.wrap(message));
    lengths[size++] = message.length;
  }

  @Override
  public T get(int index) {
    try {
      return parser.parseFrom(bytes(index));
    } catch (InvalidProtocolBufferException e) {
      throw Damage.damaged("its index");
    }
  }

  synchronized byte[] bytes(int index) {
    return spool.block(offsets[Objects.checkIndex(index, size)], lengths[index]);
  }

  synchronized int length(int index) {
    return lengths[index];
  }

  @Override
  public synchronized int size() {
    return size;
  }
}
