package io.spinecut.cluster.nest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.rounds.proto.RowRange;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Cells;
import java.util.Arrays;

/** Cuts a row's text into the piece that comes before its child rows, and the piece after them. */
final class RowText {
  private static final byte[] JSON_CLOSE = {']', '}'};

  final Buffer open = new Buffer(256);
  final Buffer close = new Buffer(16);

  private final boolean isXml;
  private final byte[] children;

  RowText(RowRange range) {
    isXml = range.getChildren().isEmpty();
    children = (range.getChildren() + ":[").getBytes(UTF_8);
  }

  /** Returns false if the row is of a kind that can have no children. */
  boolean cut(Cells serialized) {
    open.clear();
    close.clear();
    return isXml
        ? cutElement(serialized.bytes(), serialized.start(), serialized.end())
        : cutObject(serialized.bytes(), serialized.start(), serialized.end());
  }

  /** Every object gets a comma before it. {@link Spelling} blanks that of a first child. */
  private boolean cutObject(byte[] text, int start, int end) {
    open.put(',');
    open.put(text, start, end - 1);
    if (end - start > "{}".length()) {
      open.put(',');
    }
    open.put(children);
    close.put(JSON_CLOSE);
    return text[start] == '{';
  }

  private boolean cutElement(byte[] text, int start, int end) {
    if (text[start] != '<') {
      return false;
    }
    int nameEnd = start + 1;
    while (text[nameEnd] != ' ' && text[nameEnd] != '/' && text[nameEnd] != '>') {
      nameEnd++;
    }
    close.put('<');
    close.put('/');
    close.put(text, start + 1, nameEnd);
    close.put('>');
    if (text[end - 2] == '/') {
      open.put(text, start, end - 2);
      open.put('>');
      return text[start + 1] != '!' && text[start + 1] != '?';
    }
    int endTag = Math.max(start, end - close.size());
    open.put(text, start, endTag);
    return Arrays.equals(text, endTag, end, close.bytes(), 0, close.size());
  }
}
