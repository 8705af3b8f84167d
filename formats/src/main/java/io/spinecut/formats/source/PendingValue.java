package io.spinecut.formats.source;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.write.TokenSink;

/**
 * Gathers the parts of one text, comment or processing instruction. A value in one part is never
 * copied, and a long one is passed on in fragments, so memory stays flat.
 */
public final class PendingValue {
  private static final int HELD_BYTES = 1 << 20;

  private final TokenSink sink;
  private final ValueBuffer buffer = new ValueBuffer();
  private final Slice view = new Slice();
  private final Slice target = new Slice();
  private NodeKind kind = NodeKind.TEXT;
  private boolean started;
  private boolean open;

  PendingValue(TokenSink sink) {
    this.sink = sink;
  }

  /** Begins a comment or a processing instruction. Text begins by itself. */
  public void begin(NodeKind noteKind, byte[] bytes, int targetStart, int targetEnd) {
    kind = noteKind;
    target.set(bytes, targetStart, targetEnd);
    started = true;
  }

  /** Goes on with the value that the previous slice left open. */
  public void resume(NodeKind openKind) {
    kind = openKind;
    started = true;
    open = true;
  }

  public boolean isStarted() {
    return started;
  }

  /** Adds whole characters, which must stay unchanged until the value is finished. */
  public void add(byte[] bytes, int from, int to) {
    if (from == to) {
      return;
    }
    started = true;
    if (view.length() > 0) {
      spill();
    }
    view.set(bytes, from, to);
  }

  public void addCodePoint(int codePoint) {
    started = true;
    spill();
    buffer.appendCodePoint(codePoint);
  }

  private void spill() {
    if (buffer.length() + view.length() > HELD_BYTES) {
      drain();
    } else {
      buffer.append(view.bytes(), view.start(), view.end());
      view.clear();
    }
  }

  /** Passes on what is held as fragments of an open node. */
  private void drain() {
    if (!open) {
      sink.openLong(kind, target.bytes(), target.start(), target.end());
      open = true;
    }
    if (buffer.length() > 0) {
      sink.fragment(kind, buffer.bytes(), 0, buffer.length());
    }
    if (view.length() > 0) {
      sink.fragment(kind, view.bytes(), view.start(), view.end());
    }
    buffer.truncate(0);
    view.clear();
  }

  /** Leaves the value open for the next slice. */
  public void suspend() {
    drain();
  }

  /** The whole of a short value, valid until it is finished or discarded. */
  public Slice whole() {
    if (buffer.length() > 0) {
      buffer.append(view.bytes(), view.start(), view.end());
      view.set(buffer.bytes(), 0, buffer.length());
      buffer.truncate(0);
    }
    return view;
  }

  /** Ends the value, if there is one. */
  public void finish() {
    if (started) {
      emit();
      discard();
    }
  }

  private void emit() {
    if (open || (buffer.length() > 0 && view.length() > HELD_BYTES)) {
      drain();
      if (sink.depth() > 0) {
        sink.closeNode();
      } else {
        sink.closeOuter(kind, JsonType.NONE, buffer.bytes(), 0, 0, 0, 0);
      }
      return;
    }
    Slice value = whole();
    switch (kind) {
      case TEXT -> sink.text(value.bytes(), value.start(), value.end());
      case COMMENT -> sink.comment(value.bytes(), value.start(), value.end());
      default ->
          sink.instruction(
              target.bytes(),
              target.start(),
              target.end(),
              value.bytes(),
              value.start(),
              value.end());
    }
  }

  public void discard() {
    view.clear();
    target.clear();
    kind = NodeKind.TEXT;
    started = false;
    open = false;
  }
}
