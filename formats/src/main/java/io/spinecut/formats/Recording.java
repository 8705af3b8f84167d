package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.json.JsonWriter;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Opens, content and closes as bytes that can be joined anywhere, which XML and JSON text can't: a
 * comma, a key or a "/>" depends on its neighbours. Its marks are bytes that no UTF-8 has.
 */
public final class Recording {
  /** A bound on its bytes for each byte of text, which an array of single digits comes nearest. */
  public static final int GROWTH = 8;

  private static final byte OPEN = (byte) 0xF8;
  private static final byte END_OF_NAME = (byte) 0xF9;
  private static final byte CLOSE = (byte) 0xFA;
  private static final NodeKind[] KINDS = NodeKind.values();
  private static final JsonType[] TYPES = JsonType.values();

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  public void open(Label label) {
    bytes.write(OPEN);
    bytes.write(label.kind().ordinal() * TYPES.length + label.type().ordinal());
    bytes.writeBytes(label.name().getBytes(UTF_8));
    bytes.write(END_OF_NAME);
  }

  /** Adds content of the open node, or another recording. */
  public void add(Slice part) {
    bytes.write(part.bytes(), part.start(), part.length());
  }

  public void close() {
    bytes.write(CLOSE);
  }

  public int size() {
    return bytes.size();
  }

  public byte[] toBytes() {
    return bytes.toByteArray();
  }

  /** Turns recordings into text. It is for one thread. */
  public static final class Player {
    private final ByteArrayOutputStream text = new ByteArrayOutputStream();
    private final Output out = new Output(text);
    private final Slice content = new Slice();

    /** The text of a whole element or document node, in the format that it came from. */
    public byte[] play(byte[] recording) {
      text.reset();
      int root = label(recording, 0).kind() == NodeKind.DOCUMENT ? nextMark(recording, 2) + 1 : 0;
      boolean xml = label(recording, root).type() == JsonType.NONE;
      DocumentVisitor writer = xml ? new XmlWriter(out) : new JsonWriter(out, false);
      Deque<Label> open = new ArrayDeque<>();
      for (int at = root, end = recording.length - Integer.signum(root); at < end; ) {
        if (recording[at] == OPEN) {
          open.push(label(recording, at));
          at = nextMark(recording, at + 2);
        }
        boolean closes = recording[at++] == CLOSE;
        Label label = closes ? open.pop() : open.element();
        int start = at;
        at = nextMark(recording, at);
        content.set(recording, start, at);
        if (label.kind() != NodeKind.ATTRIBUTE) {
          visit(writer, label, closes);
        } else if (!closes) {
          writer.attribute(label.name(), content);
        }
      }
      out.drain();
      // A JSON writer ends a value with a newline.
      return Arrays.copyOf(text.toByteArray(), text.size() - (xml ? 0 : 1));
    }

    private void visit(DocumentVisitor writer, Label label, boolean closes) {
      if (closes) {
        writer.close(label);
      } else {
        writer.open(label);
        writer.content(content);
      }
    }

    private static Label label(byte[] recording, int open) {
      int code = recording[open + 1];
      int name = open + 2;
      return new Label(
          KINDS[code / TYPES.length],
          new String(recording, name, nextMark(recording, name) - name, UTF_8),
          TYPES[code % TYPES.length]);
    }

    private static int nextMark(byte[] recording, int from) {
      int at = from;
      while (at < recording.length && (recording[at] < OPEN || recording[at] > CLOSE)) {
        at++;
      }
      return at;
    }
  }
}
