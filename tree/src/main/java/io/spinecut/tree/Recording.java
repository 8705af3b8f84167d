package io.spinecut.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Function;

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
  private static final byte[] CLOSING = {CLOSE};
  private static final NodeKind[] KINDS = NodeKind.values();
  private static final JsonType[] TYPES = JsonType.values();

  private final ByteWriter bytes = new ByteWriter();

  /** What a recording has for the open of a node. */
  public static byte[] opening(Label label) {
    byte[] name = label.name().getBytes(UTF_8);
    int code = label.kind().ordinal() * TYPES.length + label.type().ordinal();
    return ByteBuffer.allocate(name.length + 3)
        .put(OPEN)
        .put((byte) code)
        .put(name)
        .put(END_OF_NAME)
        .array();
  }

  /** Takes an {@link #opening}. */
  public void open(byte[] opening) {
    bytes.write(opening, 0, opening.length);
  }

  /** Adds content of the open node, or another recording. */
  public void add(Slice part) {
    bytes.write(part.bytes(), part.start(), part.end());
  }

  /** Adds a namespace declaration of the element just opened. It is written as an attribute is. */
  public void declare(String name, String namespace) {
    open(opening(new Label(NodeKind.ATTRIBUTE, name, JsonType.NONE)));
    add(Slice.of(namespace));
    close();
  }

  public void close() {
    bytes.write(CLOSING, 0, 1);
  }

  public int size() {
    return bytes.size();
  }

  /** Gives its bytes, and starts again. */
  public byte[] take() {
    byte[] all = bytes.toArray();
    bytes.clear();
    return all;
  }

  /** At most so many bytes of a recording. Its text starts as the whole one's does. */
  public static byte[] start(byte[] recording, int length) {
    return recording.length <= length ? recording : Arrays.copyOf(recording, length);
  }

  /** With {@code xmlns=""} on its first element of XML, unless that declares a default. */
  public static byte[] withDefaultNamespace(byte[] recording) {
    int at = 0;
    while (at < recording.length && !opens(recording, at, NodeKind.ELEMENT)) {
      at = nextMark(recording, at + 1);
    }
    int start = nextMark(recording, at + 1) + 1;
    if (start > recording.length) {
      return recording;
    }
    byte[] declaration = opening(new Label(NodeKind.ATTRIBUTE, "xmlns", JsonType.NONE));
    for (at = start; opens(recording, at, NodeKind.ATTRIBUTE); ) {
      int end = Math.min(at + declaration.length, recording.length);
      if (Arrays.equals(recording, at, end, declaration, 0, declaration.length)) {
        return recording;
      }
      at = nextMark(recording, nextMark(recording, at + 1) + 1) + 1;
    }
    var changed = new Recording();
    changed.add(new Slice().set(recording, 0, start));
    changed.declare("xmlns", "");
    changed.add(new Slice().set(recording, start, recording.length));
    return changed.take();
  }

  private static boolean opens(byte[] recording, int at, NodeKind kind) {
    return at + 1 < recording.length
        && recording[at] == OPEN
        && KINDS[recording[at + 1] / TYPES.length] == kind
        && TYPES[recording[at + 1] % TYPES.length] == JsonType.NONE;
  }

  /** Turns recordings into text. The module that knows the formats provides it as a service. */
  public interface Player {
    /** The text of an element or document node, in the format that it came from. */
    byte[] play(byte[] recording);

    /** Begins the text of one element, whose nodes the visitor is to be shown. */
    DocumentVisitor begin(Label root);

    /** Gives that text. */
    byte[] end();

    /** A new one, for one thread. */
    static Player create() {
      return Players.PROVIDER.get();
    }
  }

  private static final class Players {
    static final ServiceLoader.Provider<Player> PROVIDER =
        ServiceLoader.load(Player.class, Player.class.getClassLoader()).stream()
            .findFirst()
            .orElseThrow();
  }

  /** The labels that one thread's replays have read, so that each is decoded once. */
  public static final class Labels {
    private final ByteTable spellings = new ByteTable();
    private final List<Label> known = new ArrayList<>();

    private Label at(byte[] recording, int open) {
      int name = open + 2;
      int end = nextMark(recording, name);
      int number = spellings.intern(0, recording, open + 1, end);
      if (number == known.size()) {
        int code = recording[open + 1];
        known.add(
            new Label(
                KINDS[code / TYPES.length],
                new String(recording, name, end - name, UTF_8),
                TYPES[code % TYPES.length]));
      }
      return known.get(number);
    }
  }

  /**
   * Visits an element, or a document node's children, with the visitor for the first. Where the
   * recording is cut off, the open nodes are closed.
   */
  public static void replay(
      byte[] recording, Labels labels, Function<Label, DocumentVisitor> visitors) {
    int root = labels.at(recording, 0).kind() == NodeKind.DOCUMENT ? nextMark(recording, 2) + 1 : 0;
    DocumentVisitor visitor = visitors.apply(labels.at(recording, root));
    Slice content = new Slice();
    Deque<Label> open = new ArrayDeque<>();
    for (int at = root; at < recording.length - 1; ) {
      boolean closes = recording[at] == CLOSE;
      if (!closes) {
        open.push(labels.at(recording, at));
        at = nextMark(recording, at + 2);
      }
      Label label = closes ? open.pop() : open.element();
      int start = Math.min(at + 1, recording.length);
      at = nextMark(recording, start);
      content.set(recording, start, at);
      if (label.kind() == NodeKind.ATTRIBUTE) {
        if (!closes) {
          visitor.attribute(label.name(), content);
        }
      } else if (closes) {
        visitor.close(label);
      } else {
        visitor.open(label);
        visitor.content(content);
      }
    }
    open.stream().filter(label -> label.kind() != NodeKind.ATTRIBUTE).forEach(visitor::close);
  }

  private static int nextMark(byte[] recording, int from) {
    int at = from;
    while (at < recording.length && (recording[at] < OPEN || recording[at] > CLOSE)) {
      at++;
    }
    return at;
  }
}
