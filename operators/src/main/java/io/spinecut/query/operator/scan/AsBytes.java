package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Texts;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Slice;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Objects as strings of bytes and back, for a table that carries only strings and numbers. */
public final class AsBytes {
  /** For a value that is at most one wherever it matters. */
  private enum Least implements Combiner<byte[]> {
    BYTES;

    @Override
    public byte[] combine(byte[] left, byte[] right) {
      return Arrays.compareUnsigned(left, right) <= 0 ? left : right;
    }

    @Override
    public String title() {
      return "string";
    }

    @Override
    public long growth(byte[] total) {
      return total.length;
    }

    @Override
    public void write(byte[] value, DataOutput out) throws IOException {
      Wire.writeBytes(out, value);
    }

    @Override
    public byte[] read(DataInput in) throws IOException {
      return Wire.readBytes(in);
    }
  }

  /** For a list that only moves. */
  private enum Only implements Combiner<List<String>> {
    LIST;

    @Override
    public List<String> combine(List<String> left, List<String> right) {
      return left;
    }

    @Override
    public String title() {
      return "keys";
    }

    @Override
    public void write(List<String> list, DataOutput out) throws IOException {
      Wire.writeLong(out, list.size());
      for (String value : list) {
        Wire.writeString(out, value);
      }
    }

    @Override
    public List<String> read(DataInput in) throws IOException {
      List<String> list = new ArrayList<>();
      for (int left = Wire.readInt(in); left > 0; left--) {
        list.add(Wire.readString(in));
      }
      return list;
    }
  }

  public static final Combiner<byte[]> BYTES = Least.BYTES;
  public static final Combiner<List<String>> STRINGS = Only.LIST;

  private AsBytes() {}

  /** A copy of the string on each row of a mask. */
  public static Operator<Cells<byte[]>> bytes(Operator<long[]> mask, Operator<Texts> texts) {
    return Operator.local(
        "bytes",
        List.of(),
        List.of(mask, texts),
        Support.within(0),
        frame -> {
          Slice text = new Slice();
          return new Cells<>(
              Carrying.rows(frame, mask),
              row -> {
                frame.get(texts).read(row, text);
                return Arrays.copyOfRange(text.bytes(), text.start(), text.end());
              });
        });
  }

  /** The inverse, with "" on the other rows. */
  public static Operator<Texts> texts(Operator<Cells<byte[]>> input) {
    return Operator.local(
        "result",
        List.of("texts of bytes"),
        List.of(input),
        frame -> {
          Cells<byte[]> cells = frame.get(input);
          return Texts.computed(
              frame.scratch(), row -> cells.get(row) instanceof byte[] bytes ? bytes : new byte[0]);
        });
  }

  /** Each object as it is written, after one byte, and "" on the other rows. */
  public static <V> Operator<Texts> pack(Combiner<V> codec, Operator<Cells<V>> values) {
    return texts(
        Carrying.map(
            "write", values, value -> Wire.encode(out -> codec.writeOptional(value, out))));
  }

  /** The inverse. A task that still has to ask for a string finds "", and so no object. */
  public static <V> Operator<Cells<V>> unpack(Combiner<V> codec, Operator<Texts> packed) {
    return Carrying.map(
        "read",
        bytes(Strings.test("not empty", packed, text -> text.length() > 0), packed),
        bytes -> Wire.decode(bytes, in -> Objects.requireNonNull(codec.readOptional(in))));
  }
}
