package io.spinecut.tree.splice;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.format.v3.DocumentWalk;

/** Walks the part of a piece that a {@link Stretch} covers, and knows where it is. */
final class StretchWalk implements DocumentVisitor {
  private final Stretch stretch;
  private DocumentVisitor visitor = this;
  private long step;
  private long opened;
  private long level;

  StretchWalk(Stretch stretch) {
    this.stretch = stretch;
  }

  void run(Chunk chunk, DocumentVisitor receiver) {
    visitor = receiver;
    DocumentWalk.walk(chunk.piece(stretch.slot()), this);
  }

  /** How many steps of the piece have been taken. */
  long step() {
    return step;
  }

  /** How many nodes of the piece come before the one that was opened last. */
  long node() {
    return opened - 1;
  }

  /** How many ancestors in the piece the node has that is being opened or closed. */
  long level() {
    return level;
  }

  @Override
  public boolean skips(long nodes) {
    return skips(nodes, nodes);
  }

  @Override
  public boolean skips(long opens, long closes) {
    if (step + opens + closes >= stretch.from()) {
      return false;
    }
    step += opens + closes;
    opened += opens;
    level += opens - closes;
    return true;
  }

  @Override
  public boolean isDone() {
    return step > stretch.to();
  }

  @Override
  public void hole() {
    step++;
    if (tookStep()) {
      visitor.hole();
    }
  }

  @Override
  public void open(Label label) {
    step++;
    opened++;
    if (tookStep()) {
      visitor.open(label);
    }
    level++;
  }

  @Override
  public void namespace(String name, Slice value) {
    if (tookStep()) {
      visitor.namespace(name, value);
    }
  }

  @Override
  public void attribute(String name, Slice value) {
    step += 2;
    opened++;
    if (tookStep()) {
      visitor.attribute(name, value);
    }
  }

  @Override
  public void content(Slice part) {
    if (isWithin()) {
      visitor.content(part);
    }
  }

  @Override
  public void fragment(NodeKind kind, Slice part) {
    if (isWithin()) {
      visitor.fragment(kind, part);
    }
  }

  @Override
  public void close(Label label) {
    step++;
    level--;
    if (tookStep()) {
      visitor.close(label);
    }
  }

  /** Whether the last step is one of the stretch. */
  private boolean tookStep() {
    return step > stretch.from() && step <= stretch.to();
  }

  private boolean isWithin() {
    return step >= stretch.from() && step <= stretch.to();
  }
}
