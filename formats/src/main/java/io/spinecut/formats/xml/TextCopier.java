package io.spinecut.formats.xml;

import io.spinecut.formats.source.Block;
import io.spinecut.formats.source.Malformed;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.ValueCopier;

/** Copies a text, which ends with {@code <}, or an attribute's value, which ends with a quote. */
final class TextCopier extends ValueCopier {
  private final References references;

  TextCopier(SourceSlice slice, int longestValue, References references) {
    super(slice, longestValue);
    this.references = references;
  }

  @Override
  protected int copy(byte[] in, int from, int limit, int terminator, byte[] room) {
    boolean isText = terminator == '<';
    char third = isText ? ']' : (char) terminator;
    for (int at = from; ; ) {
      int stop = Block.copyPlain(in, at, limit, room, shift, '<', '&', third, isText);
      if (stop >= limit || in[stop] == terminator) {
        return stop;
      }
      at = special(in, stop, limit, isText, room);
      if (at == stop) {
        return stop;
      }
    }
  }

  private int special(byte[] in, int at, int limit, boolean isText, byte[] room) {
    return switch (in[at]) {
      case '&' -> reference(in, at, room);
      case ']' -> in[at + 1] == ']' && in[at + 2] == '>' ? at : at + 1;
      case '\t', '\n' -> replace(at, at + 1, ' ', room);
      case '\r' -> replace(at, at + (in[at + 1] == '\n' ? 2 : 1), isText ? '\n' : ' ', room);
      default -> copySequences(in, at, limit, room);
    };
  }

  private int reference(byte[] in, int ampersand, byte[] room) {
    try {
      int codePoint = references.character(in, ampersand);
      return codePoint == References.ENTITY
          ? ampersand
          : replace(ampersand, references.end(), codePoint, room);
    } catch (Malformed _) {
      return ampersand;
    }
  }
}
