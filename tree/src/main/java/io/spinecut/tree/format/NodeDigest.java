package io.spinecut.tree.format;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.format.v2.RowVisitor;
import io.spinecut.tree.write.NodesAsRows;
import io.spinecut.tree.write.PieceRows;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A checksum of a chunk's nodes, names and values in document order, however they are stored. An
 * old chunk's comes from the frozen reader alone, and a new one's from the reader that queries use.
 */
public final class NodeDigest {
  // The marks are bytes that UTF-8 never has.
  private static final int OPEN = 0xF8;
  private static final int NAMESPACE = 0xF9;
  private static final int ATTRIBUTE = 0xFA;
  private static final int END_OF_NAME = 0xFB;
  private static final int CLOSE = 0xFC;
  private static final int END_OF_PIECE = 0xFD;

  private static final int BUFFER_BYTES = 64 << 10;

  private final ByteWriter buffer = new ByteWriter();
  private final CRC32C high = new CRC32C();
  private final CRC32 low = new CRC32();
  private final Runnable pause;

  private NodeDigest(Runnable pause) {
    this.pause = pause;
  }

  /** {@code pause} is called often, and may wait. */
  public static byte[] of(MemorySegment bytes, Runnable pause) {
    NodeDigest digest = new NodeDigest(pause);
    for (PieceRows piece : PieceRows.of(bytes)) {
      piece.visit(digest.new OfRows());
      digest.mark(END_OF_PIECE);
    }
    return digest.finish();
  }

  /** The same for whatever nodes a walk gives, however they are divided into pieces. */
  public static byte[] of(Consumer<DocumentVisitor> walk, Runnable pause) {
    NodeDigest digest = new NodeDigest(pause);
    walk.accept(new NodesAsRows(digest.new OfRows()));
    return digest.finish();
  }

  private byte[] finish() {
    drain();
    buffer.writeLong(high.getValue() << 32 | low.getValue());
    return buffer.toArray();
  }

  private void mark(int mark) {
    buffer.writeShort(mark);
    if (buffer.size() >= BUFFER_BYTES) {
      drain();
    }
  }

  private void add(Slice bytes) {
    buffer.write(bytes.bytes(), bytes.start(), bytes.end());
    if (buffer.size() >= BUFFER_BYTES) {
      drain();
    }
  }

  private void add(int mark, int tag, Slice name) {
    mark(mark | tag << 8);
    add(name);
    mark(END_OF_NAME);
  }

  private void add(int mark, Slice name, Slice value) {
    add(mark, 0, name);
    add(value);
    mark(CLOSE);
  }

  private void drain() {
    high.update(buffer.array(), 0, buffer.size());
    low.update(buffer.array(), 0, buffer.size());
    buffer.clear();
    pause.run();
  }

  private final class OfRows implements RowVisitor {
    private final Slice unnamed = new Slice();
    private NodeKind last = NodeKind.DOCUMENT;

    @Override
    public void open(NodeKind kind, JsonType type, Slice name) {
      last = kind;
      if (kind.isNode()) {
        add(OPEN, Tags.of(kind, type), name);
      }
    }

    @Override
    public void namespace(Slice name, Slice value) {
      add(NAMESPACE, name, value);
    }

    @Override
    public void attribute(Slice name, Slice value) {
      add(ATTRIBUTE, name, value);
    }

    @Override
    public void value(Slice value) {
      if (last == NodeKind.ELEMENT) {
        add(OPEN, Tags.of(NodeKind.TEXT), unnamed);
        add(value);
        mark(CLOSE);
      } else {
        add(value);
      }
    }

    /** A fragment is no node, and has no children. */
    @Override
    public void close() {
      if (last.isNode()) {
        mark(CLOSE);
      }
      last = NodeKind.DOCUMENT;
    }
  }
}
