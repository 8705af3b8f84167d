package io.spinecut.tree.write;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;

/**
 * The buffers of one sink or one seal, which take some megabytes and are used again by the next.
 * They are held weakly, so a process that has stopped ingesting gets the memory back. What is
 * written never depends on what they held.
 */
final class Workspace {
  /** Rows with more text than this have met an outsized element, and aren't worth keeping. */
  private static final int MOST_TEXT_BYTES = 8 << 20;

  private static final Deque<WeakReference<Workspace>> FREE = new ConcurrentLinkedDeque<>();

  final RowCursor rows = new RowCursor();
  final Rows spare = new Rows();
  final BlockWriter blockWriter = new BlockWriter();
  final BlockReader openReader = new BlockReader();
  final BlockReader closeReader = new BlockReader();
  final TileEncoder encoder = new TileEncoder();

  private Workspace() {}

  static Workspace take() {
    for (var next = FREE.poll(); next != null; next = FREE.poll()) {
      Workspace workspace = next.get();
      if (workspace != null) {
        return workspace;
      }
    }
    return new Workspace();
  }

  /** Only for a user that has finished: one that failed may have left anything half done. */
  void giveBack() {
    openReader.clear();
    closeReader.clear();
    if (Stream.of(rows, spare, openReader.rows)
        .allMatch(held -> held.text.array().length <= MOST_TEXT_BYTES)) {
      FREE.push(new WeakReference<>(this));
    }
  }
}
