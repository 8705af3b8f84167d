package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Representatives;
import io.spinecut.query.kernel.Scratch;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The values of cells in which rows with one code have one object. Each object is made once, and
 * work on it can often be done once too.
 */
public final class CodedCells<V> implements IntFunction<V> {
  /** A function of a row's object and another. */
  @FunctionalInterface
  public interface Pairing<V, R> {
    R apply(int row, V other);
  }

  private final int[] codes;
  private final IntFunction<V> maker;
  private final List<@Nullable V> byCode;

  public CodedCells(int[] codes, int bound, IntFunction<V> maker) {
    this.codes = codes;
    this.maker = maker;
    this.byCode = Cells.slots(bound);
  }

  @Override
  public V apply(int row) {
    V value = byCode.get(codes[row]);
    if (value == null) {
      value = maker.apply(row);
      byCode.set(codes[row], value);
    }
    return value;
  }

  public int code(int row) {
    return codes[row];
  }

  /** By row. It must not be changed. */
  public int[] codes() {
    return codes;
  }

  public int bound() {
    return byCode.size();
  }

  /** For some valid rows, or null if the cells have no codes. */
  public static @Nullable Representatives representatives(
      Scratch scratch, Cells<?> cells, long[] rows) {
    return cells.values() instanceof CodedCells<?> coded
        ? new Representatives(scratch, rows, coded.codes, coded.byCode.size())
        : null;
  }

  /**
   * A pure function that remembers, for each code, the last object that it met. Down a long path a
   * total such as a set soon stops changing, and then nothing is worked out again.
   */
  @SuppressWarnings("ReferenceEquality")
  public // It only saves work.
  static <V, W, R> Pairing<W, R> pairing(Cells<V> cells, BiFunction<V, W, R> body) {
    if (!(cells.values() instanceof CodedCells<V> coded)) {
      return (row, other) -> body.apply(cells.values().apply(row), other);
    }
    List<@Nullable W> met = Cells.slots(coded.byCode.size());
    List<@Nullable R> results = Cells.slots(coded.byCode.size());
    return (row, other) -> {
      int code = coded.codes[row];
      R result = results.get(code);
      if (result == null || met.get(code) != other) {
        result = body.apply(coded.apply(row), other);
        met.set(code, other);
        results.set(code, result);
      }
      return result;
    };
  }
}
