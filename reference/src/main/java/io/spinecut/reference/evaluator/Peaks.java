package io.spinecut.reference.evaluator;

import java.math.BigDecimal;
import java.util.List;

/** The largest things that one evaluation met, which tell whether it went past a stated limit. */
public final class Peaks {
  private long items;
  private long gathered;
  private long joined;
  private long string;
  private long digits;

  void noteValue(List<Object> value) {
    items = Math.max(items, value.size());
    for (Object item : value) {
      if (item instanceof String text) {
        string = Math.max(string, text.length());
      } else if (item instanceof BigDecimal number) {
        BigDecimal shortest = number.stripTrailingZeros();
        digits = Math.max(digits, Math.max(shortest.precision(), Math.abs(shortest.scale())));
      }
    }
  }

  /** A sequence that is joined, compared or made distinct. */
  void noteGathered(List<Object> value, boolean isJoined) {
    long characters =
        Values.atomize(value).stream().mapToLong(it -> Values.string(it).length()).sum();
    gathered = Math.max(gathered, characters);
    joined = Math.max(joined, isJoined ? characters : 0);
  }

  /** In any one sequence. */
  public long items() {
    return items;
  }

  /** The characters of any one string, or sequence that is joined, compared or made distinct. */
  public long characters() {
    return Math.max(gathered, string);
  }

  /** The characters that any one {@code string-join} takes, without separators. */
  public long joined() {
    return joined;
  }

  /** Of any one number. */
  public long digits() {
    return digits;
  }
}
