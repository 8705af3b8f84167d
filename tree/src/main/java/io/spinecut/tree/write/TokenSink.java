package io.spinecut.tree.write;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.BlobWriter;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.spine.DraftReport;
import io.spinecut.tree.spine.Requirement;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the tokens of one slice of a document into a {@link Draft}. A tokenizer calls it in
 * document order, from the thread that made it. Bytes are UTF-8 with references already replaced,
 * and are copied before a call returns. A failure to write is an {@link
 * java.io.UncheckedIOException}.
 *
 * <p>The first slice calls {@link #openDocument}, and the last closes the document like any other
 * node. Adjacent text must be given as one node. The sink refuses what is past its limits, but only
 * a tokenizer that checks them first can say where.
 */
public final class TokenSink implements AutoCloseable {
  /** The longest name or key. */
  public static final int MAX_NAME_BYTES = 1 << 16;

  /** The most bytes in the names and values of one element's attributes. */
  public static final int MAX_ATTRIBUTE_BYTES = 1 << 24;

  /** The most attributes on one element. */
  public static final int MAX_ATTRIBUTES = 1 << 16;

  /** About the most heap that the buffers of a sink, or of a seal, take on ordinary documents. */
  public static final int HEAP_BYTES = 40 << 20;

  private final Arena arena = Arena.ofConfined();
  private final Census census = new Census();
  private final Workspace workspace = Workspace.take();
  private final TileLimits limits;
  private final BlobWriter out;
  private final Tiler tiler;
  private @Nullable Requirement requirement;

  /** For each attribute label, the serial number of the last element that had it. */
  private long[] attributeOwners = new long[64];

  private long elementSerial;
  private int attributeCount;
  private long attributeBytes;

  public TokenSink(OutputStream draft, TileLimits limits) {
    this.limits = limits;
    out = new BlobWriter(draft, StoredFormat.DRAFT);
    tiler = new Tiler(limits, workspace, out, census, arena);
  }

  public void openDocument() {
    tiler.open(LabelTable.DOCUMENT, 0);
  }

  public void openElement(byte[] name, int start, int end, JsonType type) {
    tiler.open(intern(Tags.of(NodeKind.ELEMENT, type), name, start, end), end - start);
    beginAttributes();
  }

  /**
   * The cursor, at the end of what has been given, where no long node may be open.
   *
   * @param closable how many of this slice's open nodes it may close
   * @param closableOuter the same for the nodes of earlier slices
   * @param lastOffset no close lies after this offset, or after the last line
   */
  public RowCursor cursor(int closable, long closableOuter, long lastOffset, long lastLine) {
    return tiler.lend(closable, closableOuter, lastOffset, lastLine);
  }

  /** Takes over from the cursor, and returns how many nodes of earlier slices that has closed. */
  public int resume(RowCursor.Places places) {
    return tiler.takeBack(places);
  }

  /** The longest value that may be given to the cursor. */
  public int longestValue() {
    return limits.fragmentBytes();
  }

  /** Goes on with an element that a cursor opened, and returns how many attributes it has. */
  public int resumeAttributes() {
    beginAttributes();
    Rows rows = tiler.rows;
    for (int cell = rows.cellCount - 1;
        cell >= 0 && rows.cellRows[cell] == rows.count - 1;
        cell--) {
      claim(rows.cellLabels[cell]);
      attributeCount++;
    }
    return attributeCount;
  }

  /**
   * Adds an attribute to the element just opened; false, adding nothing, if it has one so named.
   */
  public boolean attribute(
      byte[] name, int nameStart, int nameEnd, byte[] value, int start, int end) {
    return addCell(Tags.ATTRIBUTE, name, nameStart, nameEnd, value, start, end);
  }

  /** As {@link #attribute}, for a namespace declaration, which only a {@link DocumentWalk} sees. */
  public boolean namespace(
      byte[] name, int nameStart, int nameEnd, byte[] value, int start, int end) {
    return addCell(Tags.NAMESPACE, name, nameStart, nameEnd, value, start, end);
  }

  private boolean addCell(
      int tag, byte[] name, int nameStart, int nameEnd, byte[] value, int start, int end) {
    checkName(nameEnd - nameStart);
    int label = tiler.labels().intern(tag, name, nameStart, nameEnd);
    if (!claim(label)) {
      return false;
    }
    attributeBytes += (long) (nameEnd - nameStart) + (end - start);
    if (++attributeCount > MAX_ATTRIBUTES || attributeBytes > MAX_ATTRIBUTE_BYTES) {
      throw tooManyAttributes();
    }
    tiler.attribute(label, nameEnd - nameStart, value, start, end);
    return true;
  }

  /** An element without attributes whose only content, if any, is this text, in one step. */
  public void leafElement(
      byte[] name, int nameStart, int nameEnd, JsonType type, byte[] text, int start, int end) {
    if (end - start <= limits.fragmentBytes()) {
      int label = intern(Tags.of(NodeKind.ELEMENT, type), name, nameStart, nameEnd);
      tiler.leaf(label, nameEnd - nameStart, text, start, end);
    } else {
      openElement(name, nameStart, nameEnd, type);
      text(text, start, end);
      tiler.close();
    }
  }

  /** A whole text node, of any length. An empty one is no node. */
  public void text(byte[] bytes, int start, int end) {
    if (start < end) {
      content(LabelTable.TEXT, 0, bytes, start, end);
    }
  }

  /** A whole comment, of any length. */
  public void comment(byte[] bytes, int start, int end) {
    content(LabelTable.COMMENT, 0, bytes, start, end);
  }

  /** A whole processing instruction, of any length. */
  public void instruction(
      byte[] target, int targetStart, int targetEnd, byte[] bytes, int start, int end) {
    int label = intern(Tags.of(NodeKind.PROCESSING_INSTRUCTION), target, targetStart, targetEnd);
    content(label, targetEnd - targetStart, bytes, start, end);
  }

  /**
   * Opens a text, comment or instruction whose content follows in fragments. Only an instruction
   * has a target. A text that gets no content is no node.
   */
  public void openLong(NodeKind kind, byte[] target, int start, int end) {
    int length = kind == NodeKind.PROCESSING_INSTRUCTION ? end - start : 0;
    tiler.open(intern(Tags.of(kind), target, start, start + length), length);
  }

  /** Whole characters of the open long node, which is of the given kind. */
  public void fragment(NodeKind kind, byte[] bytes, int start, int end) {
    int label =
        kind == NodeKind.TEXT || kind == NodeKind.TEXT_FRAGMENT
            ? LabelTable.TEXT_FRAGMENT
            : LabelTable.NOTE_FRAGMENT;
    for (int from = start; from < end; ) {
      int to = from + Math.min(end - from, limits.fragmentBytes());
      for (int back = 0; back < 3 && to < end && Characters.isContinuation(bytes[to]); back++) {
        to--;
      }
      tiler.leaf(label, 0, bytes, from, to);
      from = to;
    }
  }

  /** How many nodes this slice has opened and not closed. */
  public int depth() {
    return tiler.depth();
  }

  /** Whether the innermost open node, which this slice opened, is an XML element of this name. */
  public boolean innermostIsNamed(byte[] name, int start, int end) {
    return tiler.labels().matches(tiler.rows.innermost(), Tags.XML_ELEMENT, name, start, end);
  }

  /** The type of the innermost open node, which this slice opened. */
  public JsonType innermostType() {
    return Tags.type(tiler.labels().tag(tiler.rows.innermost()));
  }

  /** The label of the innermost open node, which this slice opened. It allocates. */
  public Label innermost() {
    return tiler.labels().label(tiler.rows.innermost());
  }

  /** Closes the innermost node, which this slice opened. */
  public void closeNode() {
    if (tiler.depth() == 0) {
      throw new IllegalStateException("this slice has no node open");
    }
    tiler.close();
  }

  /** Closes a node that an earlier slice opened. See {@link Mismatch} for what must agree. */
  public void closeOuter(
      NodeKind kind, JsonType type, byte[] name, int start, int end, long offset, long line) {
    if (tiler.depth() != 0) {
      throw new IllegalStateException("this slice has a node open");
    }
    tiler.closeOuter(intern(Tags.of(kind, type), name, start, end), end - start, offset, line);
  }

  /** Has sealing check the innermost node that earlier slices opened and this one never closes. */
  public void requireOuter(JsonType type, long offset, long line) {
    requirement = new Requirement(type, offset, line);
  }

  /** Completes the draft, once, also after a syntax error. The stream is flushed and left open. */
  public DraftReport finish() {
    List<Block> closes = new ArrayList<>();
    List<Block> opens = new ArrayList<>();
    TileForest middle = tiler.finish(closes, opens);
    workspace.giveBack();
    opens.replaceAll(block -> block.withRowsIn(out));
    out.finish(index -> Draft.writeIndex(limits, closes, opens, middle, census, index));
    return new DraftReport(
        Block.costOf(closes), !middle.isEmpty(), Block.costOf(opens), requirement);
  }

  /** Frees the memory held outside the heap. */
  @Override
  public void close() {
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }

  private void beginAttributes() {
    elementSerial++;
    attributeCount = 0;
    attributeBytes = 0;
  }

  /** Notes that the last element has an attribute, and returns whether that is news. */
  private boolean claim(int label) {
    if (label >= attributeOwners.length) {
      attributeOwners = Arrays.copyOf(attributeOwners, 2 * label);
    }
    boolean isNew = attributeOwners[label] != elementSerial;
    attributeOwners[label] = elementSerial;
    return isNew;
  }

  private void content(int label, int nameBytes, byte[] bytes, int start, int end) {
    if (end - start <= limits.fragmentBytes()) {
      tiler.leaf(label, nameBytes, bytes, start, end);
    } else {
      // Opening may replace the table of labels.
      var kind = Tags.kind(tiler.labels().tag(label));
      tiler.open(label, nameBytes);
      fragment(kind, bytes, start, end);
      tiler.close();
    }
  }

  private int intern(int tag, byte[] name, int start, int end) {
    checkName(end - start);
    return tiler.labels().intern(tag, name, start, end);
  }

  private static void checkName(int length) {
    if (length > MAX_NAME_BYTES) {
      throw SpinecutException.invalid(
          "NAME_TOO_LONG", "A name is longer than the limit of " + MAX_NAME_BYTES + " bytes.");
    }
  }

  private static SpinecutException tooManyAttributes() {
    return SpinecutException.invalid(
        "ATTRIBUTES_TOO_LARGE",
        "An element has more than "
            + MAX_ATTRIBUTES
            + " attributes, or more than "
            + MAX_ATTRIBUTE_BYTES
            + " bytes of them.");
  }
}
