package io.spinecut.tree;

/** What the planner needs to know of a draft: a few hundred bytes at any depth. */
@SuppressWarnings("DoNotCallSuggester")
public final class DraftReport {
  public int closes() {
    return 0;
  }

  public int opens() {
    return 0;
  }

  public byte[] toBytes() {
    throw new UnsupportedOperationException();
  }

  public static DraftReport fromBytes(byte[] bytes) {
    throw new UnsupportedOperationException();
  }
}
