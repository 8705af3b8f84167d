package io.spinecut.tree.splice;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.spine.DraftReport;
import io.spinecut.tree.write.TokenSink;
import org.jspecify.annotations.Nullable;

/** Gives a sink the nodes that it is shown, as tokens. */
final class Replay implements DocumentVisitor {
  private final TokenSink sink;
  private final ByteWriter content = new ByteWriter();

  /** The open text, comment or instruction, for as long as it may yet turn out to be short. */
  private @Nullable Label held;

  Replay(TokenSink sink) {
    this.sink = sink;
  }

  DraftReport finish() {
    openHeldAsLong();
    return sink.finish();
  }

  @Override
  public void open(Label label) {
    switch (label.kind()) {
      case DOCUMENT -> sink.openDocument();
      case ELEMENT -> {
        byte[] name = label.name().getBytes(UTF_8);
        sink.openElement(name, 0, name.length, label.type());
      }
      default -> {
        held = label;
        content.clear();
      }
    }
  }

  @Override
  public void namespace(String name, Slice value) {
    byte[] bytes = name.getBytes(UTF_8);
    var _ = sink.namespace(bytes, 0, bytes.length, value.bytes(), value.start(), value.end());
  }

  @Override
  public void attribute(String name, Slice value) {
    byte[] bytes = name.getBytes(UTF_8);
    var _ = sink.attribute(bytes, 0, bytes.length, value.bytes(), value.start(), value.end());
  }

  @Override
  public void content(Slice part) {
    if (held != null) {
      fragment(held.kind(), part);
    } else {
      // A short text that has been joined to a long one.
      fragment(NodeKind.TEXT, part);
    }
  }

  @Override
  public void fragment(NodeKind kind, Slice part) {
    if (held != null && content.size() + part.length() <= sink.longestValue()) {
      content.write(part.bytes(), part.start(), part.end());
    } else {
      openHeldAsLong();
      sink.fragment(kind, part.bytes(), part.start(), part.end());
    }
  }

  @Override
  public void close(Label label) {
    if (held != null) {
      held = null;
      addShort(label);
    } else if (sink.depth() > 0) {
      sink.closeNode();
    } else {
      byte[] name = label.name().getBytes(UTF_8);
      sink.closeOuter(label.kind(), label.type(), name, 0, name.length, 0, 0);
    }
  }

  private void addShort(Label label) {
    switch (label.kind()) {
      case TEXT -> sink.text(content.array(), 0, content.size());
      case COMMENT -> sink.comment(content.array(), 0, content.size());
      default -> {
        byte[] target = label.name().getBytes(UTF_8);
        sink.instruction(target, 0, target.length, content.array(), 0, content.size());
      }
    }
  }

  private void openHeldAsLong() {
    Label label = held;
    if (label != null) {
      held = null;
      byte[] target = label.name().getBytes(UTF_8);
      sink.openLong(label.kind(), target, 0, target.length);
      sink.fragment(label.kind(), content.array(), 0, content.size());
    }
  }
}
