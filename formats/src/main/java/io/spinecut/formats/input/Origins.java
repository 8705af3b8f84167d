package io.spinecut.formats.input;

import io.spinecut.formats.source.SourceError;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Where the stretches of a joined text came from. One thread may add while another explains. */
public final class Origins {
  /** What to add to a place in the text to get the place in a source. */
  record Origin(String name, long offsetShift, long lineShift, boolean isUtf8) {}

  private final NavigableMap<Long, Origin> byOffset = new ConcurrentSkipListMap<>();
  private volatile @Nullable SourceError broken;

  Origins() {}

  void add(long offset, Origin origin) {
    byOffset.put(offset, origin);
  }

  /** Says what is wrong where the text breaks off. */
  void breakOff(SourceError cause) {
    broken = cause;
  }

  boolean isBroken() {
    return broken != null;
  }

  /** Puts a source's name before the reason for refusing it. */
  public static SpinecutException named(String name, SpinecutException error) {
    return name.isEmpty() || error.kind() != SpinecutException.Kind.INVALID
        ? error
        : SpinecutException.invalid(error.code(), name + ": " + error.getMessage());
  }

  /** Gives an error in the text its source's name and line. Any other comes back as it is. */
  public SpinecutException explain(SpinecutException failure) {
    SourceError found = SourceError.in(failure);
    var entry = found == null ? null : byOffset.floorEntry(found.offset());
    if (found == null || entry == null) {
      return failure;
    }
    SourceError own = broken;
    SourceError error = own != null && found.offset() >= own.offset() ? own : found;
    Origin origin = entry.getValue();
    long sourceLine = error.line() + origin.lineShift;
    return named(
        origin.name,
        origin.isUtf8
            ? new SourceError(
                    error.code(), error.offset() + origin.offsetShift, sourceLine, error.cause())
                .toException()
            : BadLines.refusal(sourceLine, error.code(), error.cause()));
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(byOffset.size());
    for (var entry : byOffset.entrySet()) {
      Origin origin = entry.getValue();
      out.writeLong(entry.getKey());
      Wire.writeText(out, origin.name);
      out.writeLong(origin.offsetShift);
      out.writeLong(origin.lineShift);
      out.writeBoolean(origin.isUtf8);
    }
    SourceError cause = broken;
    out.writeBoolean(cause != null);
    if (cause != null) {
      cause.write(out);
    }
  }

  static Origins read(DataInput in) throws IOException {
    var origins = new Origins();
    for (int left = in.readInt(); left > 0; left--) {
      origins.add(
          in.readLong(),
          new Origin(Wire.readText(in), in.readLong(), in.readLong(), in.readBoolean()));
    }
    origins.broken = in.readBoolean() ? SourceError.read(in) : null;
    return origins;
  }
}
