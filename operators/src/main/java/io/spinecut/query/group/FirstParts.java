package io.spinecut.query.group;

import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of the first part of some keys, if a tile's index can be asked about each.
 */
public final class FirstParts {
  /** Asking about more costs about as much as reading the tile. */
  private static final int MOST = 500;

  private @Nullable GroupTable values = new GroupTable(1, new int[0]);
  private volatile @Nullable List<Object> listed;

  void addAll(KeyList more) {
    // A tile with many values is seldom worth numbering to its end.
    for (int from = 0; values != null && from < more.size(); from += MOST + 1) {
      int first = from;
      var _ =
          values.addValues(into -> {
            for (int at = first; at < Math.min(more.size(), first + MOST + 1); at++) {
              into.add(more, at);
            }
          });
      values = values.size() > MOST ? null : values;
    }
  }

  void write(DataOutput out) throws IOException {
    out.writeBoolean(values != null);
    if (values != null) {
      values.write(out);
    }
  }

  void addAll(DataInput in) throws IOException {
    GroupTable all = values != null ? values : new GroupTable(1, new int[0]);
    boolean areFew = in.readBoolean();
    if (areFew) {
      all.addAll(in);
    }
    values = areFew && all.size() <= MOST ? values : null;
  }

  /**
   * Whether they are too many to ask, or one passes the test for its type. No more may be added.
   */
  public boolean mayPass(Predicate<BigDecimal> numbers, Predicate<TextRange> strings) {
    if (values == null) {
      return true;
    }
    List<Object> all = listed;
    if (all == null) {
      KeyList list = values.values(0);
      all = IntStream.range(0, list.size()).mapToObj(at -> value(list, at)).toList();
      listed = all;
    }
    for (Object value : all) {
      if ((value instanceof BigDecimal number && numbers.test(number))
          || (value instanceof TextRange text && strings.test(text))) {
        return true;
      }
    }
    return false;
  }

  private static Object value(KeyList list, int at) {
    if (list.number(at) instanceof BigDecimal number) {
      return number;
    }
    Slice text = new Slice();
    list.text(at, text);
    return TextRange.equalTo(text);
  }
}
