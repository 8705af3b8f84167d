package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Representatives;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Scratch;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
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

  private final Lazy<int[]> codes;
  private final int bound;
  private final IntFunction<V> maker;
  private List<@Nullable V> byCode = List.of();

  public CodedCells(int[] codes, int bound, IntFunction<V> maker) {
    this(() -> codes, bound, maker);
  }

  /** The codes are found on first use, since cells are often asked only for their members. */
  public CodedCells(Supplier<int[]> codes, int bound, IntFunction<V> maker) {
    this.codes = new Lazy<>(codes);
    this.bound = bound;
    this.maker = maker;
  }

  @Override
  public V apply(int row) {
    if (byCode.isEmpty()) {
      byCode = Cells.slots(bound);
    }
    int code = code(row);
    V value = byCode.get(code);
    if (value == null) {
      value = maker.apply(row);
      byCode.set(code, value);
    }
    return value;
  }

  public int code(int row) {
    return codes()[row];
  }

  /** By row. It must not be changed. */
  public int[] codes() {
    return codes.get();
  }

  public int bound() {
    return bound;
  }

  /** For some valid rows, or null if the cells have no codes. */
  public static @Nullable Representatives representatives(
      Scratch scratch, Cells<?> cells, long[] rows) {
    return cells.values() instanceof CodedCells<?> coded
        ? new Representatives(scratch, rows, coded.codes(), coded.bound)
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
    List<@Nullable W> met = Cells.slots(coded.bound);
    List<@Nullable R> results = Cells.slots(coded.bound);
    return (row, other) -> {
      int code = coded.code(row);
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
