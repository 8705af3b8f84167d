package io.spinecut.tree;

import java.util.List;

/** Which open runs meet which close runs, and where. */
@SuppressWarnings("DoNotCallSuggester")
public final class SpinePlan {
  /** Plans the drafts of a document, or of a prefix of one, given in file order. */
  public static SpinePlan of(List<DraftReport> drafts) {
    throw new UnsupportedOperationException();
  }

  public int chunkCount() {
    return 0;
  }

  public ChunkPlan chunk(int chunk) {
    throw new UnsupportedOperationException();
  }

  /** Opens that nothing closes. */
  public long unclosed() {
    return 0;
  }

  /** Closes that nothing opens. */
  public long extraCloses() {
    return 0;
  }
}
