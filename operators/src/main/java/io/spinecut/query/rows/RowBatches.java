package io.spinecut.query.rows;

import java.util.ArrayList;
import java.util.List;

/** Gathers rows that come a few at a time, and passes them on in blocks of about some size. */
public final class RowBatches implements RowBlock.Receiver {
  private static final int MOST_SHAPES = 4;

  private final long batchBytes;
  private final RowBlock.Receiver receiver;

  /** One for each shape of rows. */
  private final List<RowBlock> waiting = new ArrayList<>();

  public RowBatches(long batchBytes, RowBlock.Receiver receiver) {
    this.batchBytes = batchBytes;
    this.receiver = receiver;
  }

  @Override
  public void add(RowBlock block) {
    if (block.footprint() > batchBytes / 2) {
      receiver.add(block);
      return;
    }
    RowBlock batch = open(block.columns.stream().mapToInt(RowColumn::shape).toArray());
    for (int at = 0; at < batch.columns.size(); at++) {
      batch.columns.get(at).append(batch.rows, block.columns.get(at), block.rows);
    }
    batch.rows += block.rows;
  }

  /** The block to which the next rows with columns of these shapes are to be added. */
  RowBlock open(int[] shapes) {
    for (RowBlock batch : waiting) {
      if (batch.hasShapes(shapes)) {
        if (batch.footprint() >= batchBytes) {
          passOn(batch);
        }
        return batch;
      }
    }
    if (waiting.size() == MOST_SHAPES) {
      passOn(waiting.removeFirst());
    }
    waiting.add(new RowBlock(shapes));
    return waiting.getLast();
  }

  /** Passes on those that are waiting. */
  public void flush() {
    waiting.forEach(this::passOn);
  }

  private void passOn(RowBlock batch) {
    if (batch.rows > 0) {
      receiver.add(batch);
      batch.clear();
    }
  }
}
