package io.spinecut.formats.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.Format;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.SliceReport;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.source.Block;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Locator;
import io.spinecut.formats.source.Skimmer;
import io.spinecut.formats.source.SourceError;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.Utf8;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.RootAttributes;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins sources of XML, JSON or JSON Lines under the first one's root, in UTF-8. It only skims what
 * it passes on, and has a tokenizer check the tags, comments and instructions that it leaves out.
 *
 * <p>A source that doesn't end as it should is passed on as it is, followed by a byte that no
 * format allows. So it never borrows brackets from the next, and the tokenizers still find its
 * first error.
 */
final class Joiner {
  /** A root's start lies within this much after the DOCTYPE, and its end as near the source's. */
  private static final int EDGE_BYTES = 64 << 10;

  private static final int SLICE_BYTES = 512 << 10;
  private static final byte[] FORBIDDEN = {1};
  private static final byte[] MARK = "\ufeff".getBytes(UTF_8);

  private record Wrapper(Root root, byte[] dtd) {}

  private final Format format;
  private final boolean dropsRootAttributes;
  private final byte @Nullable [] externalDtd;
  private final LongConsumer heap;

  private final Origins origins = new Origins();
  private @Nullable Wrapper wrapper;
  private byte[] ending = {};
  private byte[] checkedFrame = {};
  private boolean hasItems;
  private long offset;
  private long line = 1;

  Joiner(Reading reading, byte @Nullable [] externalDtd, LongConsumer heap) {
    format = reading.stored();
    dropsRootAttributes = reading.dropRootAttributes();
    this.externalDtd = externalDtd;
    this.heap = heap;
  }

  Converter add(String name, InputStream source) throws IOException {
    Splitter splitter = Splitter.open(source, format, externalDtd, SLICE_BYTES, heap);
    splitter.askBeforeGrowing(heap);
    return new Part(name, splitter);
  }

  Origins origins() {
    return origins;
  }

  boolean hasItems() {
    return hasItems;
  }

  /** The first source's end, if comments or instructions follow its root. */
  byte[] endingWithNotes() {
    return new String(ending, ISO_8859_1).lastIndexOf('<') > 0 ? ending : new byte[0];
  }

  /** Goes on, at this offset, after sources of which another has read the start. */
  void follow(Joiner head, long start, byte[] endingWithNotes) {
    wrapper = head.wrapper;
    hasItems = head.hasItems;
    offset = start;
    ending =
        endingWithNotes.length > 0 || wrapper == null
            ? endingWithNotes
            : wrapper.root.closer().getBytes(ISO_8859_1);
  }

  void finish(ValueBuffer text) {
    write(ending, 0, ending.length, text);
  }

  private void write(byte[] bytes, int from, int to, ValueBuffer text) {
    text.append(bytes, from, to);
    offset += to - from;
    line += Block.count(text.bytes(), text.length() - (to - from), text.length(), '\n');
  }

  private void write(String ascii, ValueBuffer text) {
    write(ascii.getBytes(ISO_8859_1), 0, ascii.length(), text);
  }

  /** One source. It holds back its last bytes, where the root may end. */
  private final class Part implements Converter {
    private final String name;
    private final Splitter splitter;
    private final Prolog prolog;
    private final ValueBuffer held = new ValueBuffer();
    private final boolean isFirst = wrapper == null;
    private @Nullable Root root;
    private byte[] head = {};
    private boolean begun;
    private boolean hasOrigin;
    private long passedBytes;
    private long passedLines;

    Part(String name, Splitter splitter) {
      this.name = name;
      this.splitter = splitter;
      prolog = splitter.prolog();
    }

    @Override
    public boolean step(ValueBuffer text) throws IOException {
      SourceSlice slice = Objects.requireNonNull(splitter.next());
      held.append(slice.bytes(), slice.start(), slice.end());
      Arrays.fill(held.bytes(), held.length(), held.length() + Bytes.PADDING, (byte) 0);
      if (!begun && (slice.isLast() || held.length() > prolog.header().end() + 2 * EDGE_BYTES)) {
        begun = true;
        begin(text);
      }
      if (slice.isLast()) {
        end(slice, text);
      } else if (begun) {
        copy(Math.max(0, held.length() - EDGE_BYTES), text);
      }
      return !slice.isLast();
    }

    private void begin(ValueBuffer text) {
      if (format == Format.JSONL) {
        return;
      }
      Root found =
          Root.find(
              prolog, held.bytes(), Math.min(held.length(), prolog.header().end() + EDGE_BYTES));
      if (found == null) {
        String wanted = format == Format.XML ? "a well-formed start tag" : "an array or an object";
        throw SpinecutException.invalid(
            "DIFFERENT_ROOTS",
            "to be joined, a source needs " + wanted + " as its root, within its first 64 KiB");
      }
      root = found;
      byte[] mark = missingMark();
      var own = new Wrapper(found, Wire.encode(prolog.header().dtd()::write));
      if (wrapper != null) {
        requireAlike(wrapper, own);
        head = Arrays.copyOf(mark, mark.length + found.end());
        System.arraycopy(held.bytes(), 0, head, mark.length, found.end());
      } else {
        wrapper = own;
        write(mark, 0, mark.length, text);
        noteOrigin();
        write(held.bytes(), 0, found.end() - (found.isEmptyTag() ? 2 : 0), text);
        write(found.isEmptyTag() ? ">" : "", text);
        hasOrigin = false;
      }
      drop(found.end());
    }

    private void requireAlike(Wrapper first, Wrapper other) {
      String difference;
      if (!first.root.opener().equals(other.root.opener())) {
        difference =
            "its root is " + other.root.name() + ", but the first source's is " + first.root.name();
      } else if (!first.root.hasNamespacesOf(other.root)) {
        difference = "its root declares other namespaces than the first source's";
      } else if (!Arrays.equals(first.dtd, other.dtd)) {
        difference = "its DTD declares other entities or attributes than the first source's";
      } else {
        RootAttributes.requireInherited(
            other.root.attributes(), name -> first.root.attributes().getOrDefault(name, ""));
        if (!dropsRootAttributes) {
          RootAttributes.requireKept(other.root.attributes(), first.root.attributes());
        }
        return;
      }
      throw SpinecutException.invalid("DIFFERENT_ROOTS", difference);
    }

    private void end(SourceSlice last, ValueBuffer text) throws IOException {
      int length = held.length();
      int end = root == null ? length : root.contentEnd(held.bytes(), length);
      SourceError fault = fault(last, end);
      if (fault != null) {
        copy(fault.code().equals("BAD_ENCODING") ? length - 1 : length, text);
        noteOrigin();
        var placed = new SourceError(fault.code(), offset, line, fault.cause());
        origins.breakOff(format == Format.JSONL ? placed.withSkipHint() : placed);
        write(FORBIDDEN, 0, 1, text);
        return;
      }
      if (root == null) {
        copy(end, text);
        write(hasOrigin ? "\n" : "", text);
        return;
      }
      if (isFirst) {
        String endTag = root.isEmptyTag() ? "</" + root.opener() + ">" : "";
        ending =
            (endTag + new String(held.bytes(), end, length - end, ISO_8859_1)).getBytes(ISO_8859_1);
      } else if (root.isElement()) {
        checkFrame(end, last);
      }
      if (hasOrigin || root.isElement() || Bytes.skipSpace(held.bytes(), 0) < end) {
        copy(end, text);
      }
    }

    /**
     * Tokenizes the source without its root's content, which ends at this place of what is held.
     */
    private void checkFrame(int contentEnd, SourceSlice last) throws IOException {
      var frame = new ByteArrayOutputStream();
      frame.writeBytes(head);
      frame.write(held.bytes(), contentEnd, held.length() - contentEnd);
      byte[] bytes = frame.toByteArray();
      if (Arrays.equals(bytes, checkedFrame)) {
        return;
      }
      Splitter whole =
          Splitter.open(new ByteArrayInputStream(bytes), format, externalDtd, SLICE_BYTES, heap);
      for (SourceSlice slice; (slice = whole.next()) != null; ) {
        SliceReport report =
            whole.prolog().tokenize(slice, OutputStream.nullOutputStream(), TileLimits.DEFAULT);
        if (report.error() instanceof SourceError error) {
          throw refusal(
              error.offset() < head.length ? error : afterContent(error, contentEnd, last));
        }
      }
      checkedFrame = bytes;
    }

    /** Moves an error in the frame's second part to its place in the source. */
    private SourceError afterContent(SourceError error, int contentEnd, SourceSlice last) {
      int place = (int) Math.min(held.length(), contentEnd + error.offset() - head.length);
      long lastLine =
          last.from().line() + Block.count(last.bytes(), last.start(), last.end(), '\n');
      long itsLine = lastLine - Block.count(held.bytes(), place, held.length(), '\n');
      return new SourceError(error.code(), passedBytes + place, itsLine, error.cause());
    }

    private SpinecutException refusal(SourceError error) {
      return prolog.charset().equals(UTF_8)
          ? error.toException()
          : BadLines.refusal(error.line(), error.code(), error.cause());
    }

    /** A transcoded source needs one, to overrule its declaration. */
    private byte[] missingMark() {
      return prolog.charset().equals(UTF_8) || Utf8.markLength(held.bytes(), 0) > 0
          ? new byte[0]
          : MARK;
    }

    /** What to say if the tokenizers find nothing wrong before the source's end. */
    private @Nullable SourceError fault(SourceSlice last, int contentEnd) {
      int length = held.length();
      if (!prolog.charset().equals(UTF_8)
          && length > 0
          && (held.bytes()[length - 1] & 0xfe) == 0xfe) {
        // A transcoded source ends at its first bad byte.
        return new Locator(held.bytes(), length - 1, length, Boundary.START, prolog.charset())
            .encodingError(length - 1);
      }
      if (last.ending() == SourceSlice.Ending.OVERFLOW) {
        return new SourceError("TOO_LONG", 0, 0, "more than 16 MiB have passed in one token");
      }
      Skimmer skimmer = prolog.skimmer(Long.MAX_VALUE);
      int start = last.start() + (last.isFirst() ? prolog.header().end() : 0);
      var _ =
          skimmer.findCut(
              last.bytes(),
              start,
              last.end(),
              last.end(),
              last.from().state(),
              last.from().depth());
      if (skimmer.depth() != 0) {
        return new SourceError("TRUNCATED", 0, 0, "the input ends too soon");
      }
      return contentEnd >= 0
          ? null
          : new SourceError(
              "TOO_LONG", 0, 0, "to be joined, a source ends within 64 KiB of its root");
    }

    private void copy(int length, ValueBuffer text) {
      if (length > 0 && !hasOrigin) {
        write(hasItems ? seam() : "", text);
        hasItems = true;
        noteOrigin();
      }
      write(held.bytes(), 0, length, text);
      drop(length);
    }

    /** What stands between two sources. It adds no node, and no token can go on across it. */
    private String seam() {
      return switch (format) {
        case XML -> "<![CDATA[]]>";
        case JSON -> ",";
        case JSONL -> "";
      };
    }

    private void noteOrigin() {
      if (!hasOrigin) {
        hasOrigin = true;
        origins.add(
            offset,
            new Origins.Origin(
                name,
                passedBytes - offset,
                passedLines + 1 - line,
                prolog.charset().equals(UTF_8)));
      }
    }

    private void drop(int length) {
      if (!hasOrigin) {
        passedLines += Block.count(held.bytes(), 0, length, '\n');
      }
      passedBytes += length;
      System.arraycopy(held.bytes(), length, held.bytes(), 0, held.length() - length + 1);
      held.truncate(held.length() - length);
    }
  }
}
