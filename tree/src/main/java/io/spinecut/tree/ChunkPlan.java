package io.spinecut.tree;

import java.util.List;

/** One chunk's share of a {@link SpinePlan}. */
@SuppressWarnings("DoNotCallSuggester")
public final class ChunkPlan {
  public int chunk() {
    return 0;
  }

  /** The runs that other drafts send here, at most one from each. */
  public List<Run> incoming() {
    return List.of();
  }

  /** The runs that this draft sends away, at most one to each chunk. */
  public List<Run> outgoing() {
    return List.of();
  }

  public byte[] toBytes() {
    throw new UnsupportedOperationException();
  }

  public static ChunkPlan fromBytes(byte[] bytes) {
    throw new UnsupportedOperationException();
  }
}
