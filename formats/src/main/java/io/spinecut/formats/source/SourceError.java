package io.spinecut.formats.source;

import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Why a source is refused, and where. None of it depends on how the source was cut.
 *
 * @param offset bytes before the place, after decompression
 */
public record SourceError(String code, long offset, long line, String cause) {
  public SpinecutException toException() {
    return SpinecutException.invalid(code, "Line " + line + ", byte " + offset + ": " + cause);
  }

  public SourceError onLine(long newLine) {
    return new SourceError(code, offset, newLine, cause);
  }

  public void write(DataOutput out) throws IOException {
    Wire.writeText(out, code);
    out.writeLong(offset);
    out.writeLong(line);
    Wire.writeText(out, cause);
  }

  public static SourceError read(DataInput in) throws IOException {
    return new SourceError(Wire.readText(in), in.readLong(), in.readLong(), Wire.readText(in));
  }
}
