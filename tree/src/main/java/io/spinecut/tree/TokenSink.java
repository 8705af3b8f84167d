package io.spinecut.tree;

import java.io.OutputStream;

/**
 * Turns the tokens of one slice of a document into a {@link Draft}. A tokenizer calls it in
 * document order from one thread. Bytes are UTF-8 with references already replaced, and are copied
 * before a call returns. A failure to write is an {@link java.io.UncheckedIOException}.
 *
 * <p>The first slice calls {@link #openDocument}, and the last closes the document like any other
 * node. Adjacent text must be given as one node.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class TokenSink implements AutoCloseable {
  /** The longest name or key. */
  public static final int MAX_NAME_BYTES = 1 << 16;

  /** The most bytes in the names and values of one element's attributes. */
  public static final int MAX_ATTRIBUTE_BYTES = 1 << 24;

  public TokenSink(OutputStream draft, TileLimits limits) {}

  public void openDocument() {}

  public void openElement(byte[] name, int start, int end, JsonType type) {}

  /**
   * Adds an attribute to the element just opened; false, adding nothing, if it has one so named.
   */
  public boolean attribute(
      byte[] name, int nameStart, int nameEnd, byte[] value, int start, int end) {
    return true;
  }

  /** A whole text node, of any length. An empty one is no node. */
  public void text(byte[] bytes, int start, int end) {}

  /** A whole comment, of any length. */
  public void comment(byte[] bytes, int start, int end) {}

  /** A whole processing instruction, of any length. */
  public void instruction(
      byte[] target, int targetStart, int targetEnd, byte[] bytes, int start, int end) {}

  /** Opens a text, comment or instruction whose content follows in fragments. */
  public void openLong(NodeKind kind, byte[] target, int start, int end) {}

  /** Whole characters of the open long node, which is of the given kind. */
  public void fragment(NodeKind kind, byte[] bytes, int start, int end) {}

  /** How many nodes this slice has opened and not closed. */
  public int depth() {
    return 0;
  }

  /** Whether the innermost open node, which this slice opened, is an XML element of this name. */
  public boolean innermostIsNamed(byte[] name, int start, int end) {
    return false;
  }

  /** The type of the innermost open node, which this slice opened. */
  public JsonType innermostType() {
    return JsonType.NONE;
  }

  /** The label of the innermost open node, which this slice opened. It allocates. */
  public Label innermost() {
    throw new UnsupportedOperationException();
  }

  /** Closes the innermost node, which this slice opened. */
  public void closeNode() {}

  /** Closes a node that an earlier slice opened. See {@link Mismatch} for what must agree. */
  public void closeOuter(
      NodeKind kind, JsonType type, byte[] name, int start, int end, long offset, long line) {}

  /** Has sealing check the innermost node that earlier slices opened and this one never closes. */
  public void requireOuter(JsonType type, long offset, long line) {}

  /** Completes the draft, also after a syntax error. The stream is flushed and left open. */
  public DraftReport finish() {
    throw new UnsupportedOperationException();
  }

  /** Frees the memory held outside the heap. */
  @Override
  public void close() {}
}
