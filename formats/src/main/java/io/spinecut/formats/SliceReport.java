package io.spinecut.formats;

import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.SourceError;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.DraftReport;
import org.jspecify.annotations.Nullable;

/**
 * What tokenizing a slice found: a few hundred bytes.
 *
 * @param closedOuter elements or brackets of earlier slices that it closed
 */
public record SliceReport(
    Boundary from,
    Boundary to,
    boolean last,
    int closedOuter,
    DraftReport draft,
    @Nullable SourceError error) {

  public byte[] toBytes() {
    return Wire.encode(out -> {
      from.write(out);
      to.write(out);
      out.writeBoolean(last);
      out.writeInt(closedOuter);
      Wire.writeBytes(out, draft.toBytes());
      out.writeBoolean(error != null);
      if (error != null) {
        error.write(out);
      }
    });
  }

  public static SliceReport fromBytes(byte[] bytes) {
    return Wire.decode(
        bytes,
        in ->
            new SliceReport(
                Boundary.read(in),
                Boundary.read(in),
                in.readBoolean(),
                in.readInt(),
                DraftReport.fromBytes(Wire.readBytes(in)),
                in.readBoolean() ? SourceError.read(in) : null));
  }
}
