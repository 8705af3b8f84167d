package io.spinecut.formats;

import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.SourceError;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.spine.DraftReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What tokenizing a slice found: a few hundred bytes.
 *
 * @param closedOuter elements or brackets of earlier slices that it closed
 * @param longStrings the offsets of JSON strings that are too long if they turn out to be keys
 */
public record SliceReport(
    Boundary from,
    Boundary to,
    boolean last,
    int closedOuter,
    DraftReport draft,
    @Nullable SourceError error,
    List<Long> longStrings) {
  private static final int HAS_ERROR = 1;
  private static final int HAS_LONG_STRINGS = 2;

  public byte[] toBytes() {
    return Wire.encode(out -> {
      from.write(out);
      to.write(out);
      out.writeBoolean(last);
      out.writeInt(closedOuter);
      Wire.writeBytes(out, draft.toBytes());
      out.writeByte((error != null ? HAS_ERROR : 0) | HAS_LONG_STRINGS);
      if (error != null) {
        error.write(out);
      }
      out.writeInt(longStrings.size());
      for (long offset : longStrings) {
        out.writeLong(offset);
      }
    });
  }

  public static SliceReport fromBytes(byte[] bytes) {
    return Wire.decode(
        bytes,
        in -> {
          Boundary from = Boundary.read(in);
          Boundary to = Boundary.read(in);
          boolean last = in.readBoolean();
          int closedOuter = in.readInt();
          DraftReport draft = DraftReport.fromBytes(Wire.readBytes(in));
          int parts = in.readByte();
          SourceError error = (parts & HAS_ERROR) != 0 ? SourceError.read(in) : null;
          List<Long> longStrings = new ArrayList<>();
          for (int left = (parts & HAS_LONG_STRINGS) != 0 ? in.readInt() : 0; left > 0; left--) {
            longStrings.add(in.readLong());
          }
          return new SliceReport(from, to, last, closedOuter, draft, error, longStrings);
        });
  }
}
