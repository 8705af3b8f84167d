package io.spinecut.tree;

import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.memory.Heap;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** A movable view of UTF-8 bytes, so that reading a value allocates nothing. */
public final class Slice {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final byte[] NOTHING = {};

  /** What the objects around a string take, and each of its bytes while it is decoded. */
  private static final long STRING_BYTES = 64;

  private static final long DECODING_BYTES = 4;

  private byte[] bytes = NOTHING;
  private int start;
  private int end;

  public static Slice of(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return new Slice().set(utf8, 0, utf8.length);
  }

  public Slice set(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    return this;
  }

  public Slice clear() {
    return set(NOTHING, 0, 0);
  }

  public byte[] bytes() {
    return bytes;
  }

  public int start() {
    return start;
  }

  public int end() {
    return end;
  }

  public int length() {
    return end - start;
  }

  public int codePoints() {
    int continuations = 0;
    int at = start;
    for (int whole = end - BYTES.length(); at <= whole; at += BYTES.length()) {
      continuations += ByteVector.fromArray(BYTES, bytes, at).lt(Characters.FIRST_LEAD).trueCount();
    }
    if (at < end && at + BYTES.length() <= bytes.length) {
      long found = ByteVector.fromArray(BYTES, bytes, at).lt(Characters.FIRST_LEAD).toLong();
      return length() - continuations - Long.bitCount(found << Long.SIZE - (end - at));
    }
    for (; at < end; at++) {
      continuations += Characters.isContinuation(bytes[at]) ? 1 : 0;
    }
    return length() - continuations;
  }

  public byte[] toArray() {
    Heap.expect(length());
    return Arrays.copyOfRange(bytes, start, end);
  }

  @Override
  public String toString() {
    Heap.expect(STRING_BYTES + DECODING_BYTES * length());
    return new String(bytes, start, end - start, StandardCharsets.UTF_8);
  }
}
