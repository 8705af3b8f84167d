package io.spinecut.tree;

import java.util.List;

/** All that is known of a version without reading a chunk. */
@SuppressWarnings("DoNotCallSuggester")
public final class Manifest implements Layout {
  /** The plan must be of a whole document, and no report may hold a mismatch. */
  public static Manifest of(
      SpinePlan plan, List<ChunkReport> chunks, String format, long sourceBytes) {
    throw new UnsupportedOperationException();
  }

  public static Manifest fromBytes(byte[] bytes) {
    throw new UnsupportedOperationException();
  }

  public byte[] toBytes() {
    throw new UnsupportedOperationException();
  }

  public String format() {
    return "";
  }

  public long sourceBytes() {
    return 0;
  }

  public long storedBytes() {
    return 0;
  }

  public long nodes() {
    return 0;
  }

  public long elements() {
    return 0;
  }

  public long depth() {
    return 0;
  }

  public long chunkBytes(int chunk) {
    return 0;
  }

  public long chunkCost(int chunk) {
    return 0;
  }

  public int chunkChecksum(int chunk) {
    return 0;
  }

  public Description description() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Skeleton skeleton() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int chunkCount() {
    return 0;
  }

  @Override
  public int chunkOf(int piece) {
    return 0;
  }

  @Override
  public int slotOf(int piece) {
    return 0;
  }

  @Override
  public Profile profile() {
    throw new UnsupportedOperationException();
  }
}
