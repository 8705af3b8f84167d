package io.spinecut.formats.json;

import io.spinecut.formats.source.Block;
import io.spinecut.formats.source.Malformed;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.ValueCopier;

/** Copies the inside of a JSON string. */
final class StringCopier extends ValueCopier {
  StringCopier(SourceSlice slice, int longestValue) {
    super(slice, longestValue);
  }

  @Override
  protected int copy(byte[] in, int from, int limit, int terminator, byte[] room) {
    for (int at = from; ; ) {
      int stop =
          in[at] == '\\'
              ? at
              : Block.copyPlain(in, at, limit, room, shift, '"', '\\', '"', /* lines= */ false);
      if (stop >= limit || in[stop] == '"') {
        return stop;
      }
      at = in[stop] == '\\' ? escape(in, stop, room) : copySequences(in, stop, limit, room);
      if (at == stop) {
        return stop;
      }
    }
  }

  private int escape(byte[] in, int backslash, byte[] room) {
    try {
      int codePoint = JsonScalars.escaped(in, backslash);
      return replace(backslash, JsonScalars.escapeEnd(in, backslash, codePoint), codePoint, room);
    } catch (Malformed _) {
      return backslash;
    }
  }
}
