package io.spinecut.formats.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.write.RowCursor;
import io.spinecut.tree.write.TokenSink;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * Checks one slice and gives its nodes to a sink, stopping at the first error. What it can't check
 * alone, because an earlier slice opened the node, it leaves with the sink for sealing to check.
 *
 * <p>Loops seldom test for the end of the slice: a cut falls before a byte that stops them, and the
 * input is followed by zeros, which no format allows.
 */
public abstract class Tokenizer {
  protected final SourceSlice slice;
  protected final TokenSink sink;
  protected final Locator locator;
  protected final PendingValue pending;

  /** Elements or brackets that this slice has opened and not closed. */
  protected int opened;

  /** Elements or brackets of earlier slices that this slice has closed. */
  protected int closedOuter;

  /** Whether the source itself is in UTF-8. */
  protected final boolean isUtf8;

  private int lentLevel;

  protected Tokenizer(SourceSlice slice, Charset charset, TokenSink sink) {
    this.slice = slice;
    this.sink = sink;
    isUtf8 = charset.equals(UTF_8);
    locator = new Locator(slice.bytes(), slice.start(), slice.end(), slice.from(), charset);
    pending = new PendingValue(sink);
  }

  /** Tokenizes the slice, once, and returns its first error. */
  public final @Nullable SourceError run() {
    try {
      if (slice.isFirst()) {
        sink.openDocument();
      }
      tokenize();
      if (slice.ending() == SourceSlice.Ending.OVERFLOW) {
        throw new Malformed(slice.end(), "TOO_LONG", "no cut");
      }
      if (slice.isLast()) {
        closeImplied(NodeKind.DOCUMENT, JsonType.NONE);
      }
      return null;
    } catch (Malformed failure) {
      return failure.in(slice, locator);
    }
  }

  public final int closedOuter() {
    return closedOuter;
  }

  /** Throws {@link Malformed} at the first error. */
  protected abstract void tokenize();

  /** How many elements or brackets are open in the whole document. */
  protected final long depth() {
    return slice.from().depth() - closedOuter + opened;
  }

  /** The sink's cursor, which never closes the outermost element or bracket. */
  protected final RowCursor borrowCursor() {
    long outer = depth() - opened;
    long lastLine = slice.from().line() + slice.end() - slice.start();
    RowCursor rows =
        sink.cursor(outer > 0 ? opened : opened - 1, outer - 1, slice.to().offset(), lastLine);
    lentLevel = rows.level();
    return rows;
  }

  protected final void returnCursor(RowCursor rows) {
    opened += rows.level() - lentLevel;
    closedOuter += sink.resume(locator);
  }

  /** Closes a node whose end the source doesn't spell out, whichever slice opened it. */
  protected final void closeImplied(NodeKind kind, JsonType type) {
    if (sink.depth() > 0) {
      sink.closeNode();
    } else {
      sink.closeOuter(kind, type, slice.bytes(), 0, 0, slice.from().offset(), slice.from().line());
    }
  }
}
