package io.spinecut.formats.source;

import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The digest by which a source is known: the Merkle tree hash of RFC 6962, with SHA-256, over
 * leaves of 1 KiB. Unlike a plain SHA-256 it can be joined from stretches that were cut anywhere
 * and read in any order. A stretch keeps the largest subtrees that lie within it, and the bytes at
 * its two ends, whose leaves it shares with its neighbours.
 */
public final class SourceDigest {
  private static final int LEAF_BYTES = 1 << 10;
  private static final byte LEAF = 0;
  private static final byte PAIR = 1;

  private record Subtree(long bytes, byte[] hash) {}

  private final MessageDigest sha256 = sha256();
  private final long start;
  private final ByteArrayOutputStream head = new ByteArrayOutputStream();
  private final List<Subtree> subtrees = new ArrayList<>();
  private final ByteArrayOutputStream tail = new ByteArrayOutputStream();
  private long end;

  /** An empty stretch at this offset of the source. */
  public SourceDigest(long start) {
    this.start = start;
    this.end = start;
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Adds the source's next bytes. */
  public SourceDigest update(byte[] bytes, int from, int to) {
    long firstLeaf = Math.ceilDiv(start, LEAF_BYTES) * LEAF_BYTES;
    for (int at = from, step; at < to; at += step) {
      step = (int) Math.min(to - at, LEAF_BYTES - end % LEAF_BYTES);
      (end < firstLeaf ? head : tail).write(bytes, at, step);
      end += step;
      if (tail.size() == LEAF_BYTES) {
        add(new Subtree(LEAF_BYTES, leaf()));
        tail.reset();
      }
    }
    return this;
  }

  /** Adds the stretch that {@link #toBytes} gave, unless it starts elsewhere than this one ends. */
  public boolean join(byte[] next) {
    return Wire.decode(
        next,
        in -> {
          if (in.readLong() != end) {
            return false;
          }
          byte[] first = Wire.readBytes(in);
          update(first, 0, first.length);
          for (int left = in.readInt(); left > 0; left--) {
            var subtree = new Subtree(in.readLong(), Wire.readBytes(in));
            end += subtree.bytes;
            add(subtree);
          }
          byte[] last = Wire.readBytes(in);
          update(last, 0, last.length);
          return true;
        });
  }

  /** About 1.5 KiB, however long the stretch is. */
  public byte[] toBytes() {
    return Wire.encode(out -> {
      out.writeLong(start);
      Wire.writeBytes(out, head.toByteArray());
      out.writeInt(subtrees.size());
      for (Subtree subtree : subtrees) {
        out.writeLong(subtree.bytes);
        Wire.writeBytes(out, subtree.hash);
      }
      Wire.writeBytes(out, tail.toByteArray());
    });
  }

  /** In hexadecimal, of a stretch that is the whole source. */
  public String value() {
    List<byte[]> hashes = new ArrayList<>(subtrees.stream().map(Subtree::hash).toList());
    if (tail.size() > 0) {
      hashes.add(leaf());
    }
    byte[] root =
        hashes.reversed().stream()
            .reduce((right, left) -> pair(left, right))
            .orElseGet(sha256::digest);
    return HexFormat.of().formatHex(root);
  }

  /** Takes a subtree that ends where the stretch now does, and merges it with its left siblings. */
  private void add(Subtree last) {
    Subtree right = last;
    while (end % (2 * right.bytes) == 0
        && !subtrees.isEmpty()
        && subtrees.getLast().bytes == right.bytes) {
      right = new Subtree(2 * right.bytes, pair(subtrees.removeLast().hash, right.hash));
    }
    subtrees.add(right);
  }

  private byte[] leaf() {
    sha256.update(LEAF);
    return sha256.digest(tail.toByteArray());
  }

  private byte[] pair(byte[] left, byte[] right) {
    sha256.update(PAIR);
    sha256.update(left);
    return sha256.digest(right);
  }
}
