package io.spinecut.client;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * An upload's {@code sourceDigest}, of bytes that come in order: the Merkle tree hash of RFC 6962,
 * with SHA-256, over leaves of 1 KiB.
 */
final class TreeHash {
  private static final int LEAF_BYTES = 1 << 10;
  private static final byte LEAF = 0;
  private static final byte PAIR = 1;

  private final MessageDigest sha256 = sha256();
  private final List<byte[]> subtrees = new ArrayList<>();
  private final byte[] leaf = new byte[LEAF_BYTES];
  private int filled;
  private long leaves;

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  void update(byte[] bytes, int from, int to) {
    for (int at = from, step; at < to; at += step) {
      step = Math.min(to - at, LEAF_BYTES - filled);
      System.arraycopy(bytes, at, leaf, filled, step);
      filled += step;
      if (filled == LEAF_BYTES) {
        byte[] hash = hashLeaf();
        filled = 0;
        for (long count = ++leaves; count % 2 == 0; count /= 2) {
          hash = pair(subtrees.removeLast(), hash);
        }
        subtrees.add(hash);
      }
    }
  }

  /** In hexadecimal. */
  String value() {
    List<byte[]> hashes = new ArrayList<>(subtrees);
    if (filled > 0) {
      hashes.add(hashLeaf());
    }
    byte[] root =
        hashes.reversed().stream()
            .reduce((right, left) -> pair(left, right))
            .orElseGet(sha256::digest);
    return HexFormat.of().formatHex(root);
  }

  private byte[] hashLeaf() {
    sha256.update(LEAF);
    sha256.update(leaf, 0, filled);
    return sha256.digest();
  }

  private byte[] pair(byte[] left, byte[] right) {
    sha256.update(PAIR);
    sha256.update(left);
    return sha256.digest(right);
  }
}
