package io.spinecut.tree.splice;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.function.LongSupplier;

/**
 * How an edited stretch begins and ends, which tells whether a text at either end meets another.
 *
 * @param headEnd if it begins with text, the step at which that ends, or -1 if it goes on in the
 *     hole
 * @param isOnlyText whether it is one text and nothing else
 * @param textBytes the length of that
 * @param isHeadEdited whether an edit comes before everything but text
 * @param isTailEdited whether one comes after everything but text
 */
record Ends(
    Kind head,
    Kind tail,
    long headEnd,
    boolean isOnlyText,
    long textBytes,
    boolean isHeadEdited,
    boolean isTailEdited) {
  /** Of a stretch that nobody has read. */
  static final Ends UNKNOWN = new Ends(Kind.OTHER, Kind.OTHER, -1, false, 0, false, false);

  enum Kind {
    /** Nothing is left of the stretch. */
    NONE,
    /** At the head a text opens, and at the tail one closes. */
    TEXT,
    /** At the head an element closes, and at the tail one opens. */
    INSIDE_OF_ELEMENT,
    OTHER
  }

  void write(ByteWriter out) {
    out.writeVarint(head.ordinal());
    out.writeVarint(tail.ordinal());
    out.writeVarint(headEnd + 1);
    out.writeBoolean(isOnlyText);
    out.writeVarint(textBytes);
    out.writeBoolean(isHeadEdited);
    out.writeBoolean(isTailEdited);
  }

  static Ends read(ByteReader in) {
    return new Ends(
        Kind.values()[in.readCount()],
        Kind.values()[in.readCount()],
        in.readVarint() - 1,
        in.readBoolean(),
        in.readVarint(),
        in.readBoolean(),
        in.readBoolean());
  }

  /** Works them out from what an {@link Editor} passes on. */
  static final class Finder implements DocumentVisitor {
    private final LongSupplier step;
    private Kind head = Kind.NONE;
    private Kind tail = Kind.NONE;
    private long headEnd = -1;
    private boolean hasOnlyText = true;
    private long textBytes;
    private boolean isHeadEdited;
    private boolean isTailEdited;

    Finder(LongSupplier step) {
      this.step = step;
    }

    void noteEdit() {
      isHeadEdited |= hasOnlyText;
      isTailEdited = true;
    }

    Ends finish() {
      boolean isOnlyText = hasOnlyText && tail == Kind.TEXT;
      return new Ends(head, tail, headEnd, isOnlyText, textBytes, isHeadEdited, isTailEdited);
    }

    @Override
    public void open(Label label) {
      if (label.kind() == NodeKind.TEXT) {
        head = head == Kind.NONE ? Kind.TEXT : head;
        tail = Kind.OTHER;
        headEnd = hasOnlyText ? -1 : headEnd;
      } else {
        other(Kind.OTHER, label.kind() == NodeKind.ELEMENT ? Kind.INSIDE_OF_ELEMENT : Kind.OTHER);
      }
    }

    @Override
    public void attribute(String name, Slice value) {}

    @Override
    public void content(Slice part) {
      textBytes += part.length();
      if (head == Kind.NONE) {
        other(Kind.OTHER, Kind.OTHER);
      }
    }

    @Override
    public void close(Label label) {
      if (label.kind() != NodeKind.TEXT) {
        other(label.kind() == NodeKind.ELEMENT ? Kind.INSIDE_OF_ELEMENT : Kind.OTHER, Kind.OTHER);
      } else if (head == Kind.NONE) {
        other(Kind.OTHER, Kind.TEXT);
      } else {
        tail = Kind.TEXT;
        headEnd = hasOnlyText ? step.getAsLong() : headEnd;
      }
    }

    private void other(Kind asHead, Kind asTail) {
      head = head == Kind.NONE ? asHead : head;
      tail = asTail;
      hasOnlyText = false;
      isTailEdited = false;
    }
  }
}
