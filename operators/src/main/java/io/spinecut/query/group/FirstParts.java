package io.spinecut.query.group;

import io.spinecut.query.model.Answer;
import io.spinecut.query.physical.Threshold;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a tile's index can be asked about the first part of some keys, which has one type or is
 * absent: each distinct value, or if those are many, the least and the greatest.
 */
public final class FirstParts {

  private static final int MOST_ENDS = 8;

  private GroupTable values = new GroupTable(1, new int[0]);

  /** Then the values are only some, among them the least and the greatest. */
  private boolean areMany;

  private volatile @Nullable Listed listed;

  /** In ascending order. Booleans are in neither list. */
  public record Listed(List<BigDecimal> numbers, List<TextRange> strings, boolean areOnlyEnds) {}

  void addAll(KeyList more) {
    // A tile with many values is seldom worth numbering to its end.
    for (int from = 0; !areMany && from < more.size(); from += Threshold.VALUES_SOUGHT.get() + 1) {
      add(
          more,
          IntStream.range(from, Math.min(more.size(), from + Threshold.VALUES_SOUGHT.get() + 1)));
    }
    if (areMany && more.size() > 0) {
      add(more, IntStream.of(end(more, -1), end(more, 1)));
    }
  }

  private void add(KeyList list, IntStream places) {
    var _ = values.addValues(into -> places.forEach(at -> into.add(list, at)));
    keepFew();
  }

  private void keepFew() {
    if (values.size() > (areMany ? MOST_ENDS : Threshold.VALUES_SOUGHT.get())) {
      GroupTable all = values;
      values = new GroupTable(1, new int[0]);
      areMany = true;
      add(all.values(0), IntStream.of(end(all.values(0), -1), end(all.values(0), 1)));
    }
  }

  /** The place of the greatest value, or for a negative sign the least. */
  private static int end(KeyList list, int sign) {
    int best = 0;
    Slice text = new Slice();
    byte[] bestText = bytes(list, best, text);
    for (int at = 1; at < list.size(); at++) {
      int order;
      if (list.form(at) == KeyList.SHORT_NUMBER
          && list.form(best) == KeyList.SHORT_NUMBER
          && list.scale(at) == list.scale(best)) {
        order = Long.compare(list.unscaled(at), list.unscaled(best));
      } else if (list.type(at) == Answer.Type.EMPTY || list.type(best) == Answer.Type.EMPTY) {
        order = list.type(at) == Answer.Type.EMPTY ? 0 : sign;
      } else if (list.type(at) == Answer.Type.NUMBER) {
        order =
            Objects.requireNonNull(list.number(at))
                .compareTo(Objects.requireNonNull(list.number(best)));
      } else {
        list.text(at, text);
        order =
            Arrays.compareUnsigned(
                text.bytes(), text.start(), text.end(), bestText, 0, bestText.length);
      }
      if (sign * Integer.signum(order) > 0) {
        best = at;
        bestText = list.type(at) == Answer.Type.NUMBER ? bestText : bytes(list, at, text);
      }
    }
    return best;
  }

  private static byte[] bytes(KeyList list, int at, Slice text) {
    list.text(at, text);
    return Arrays.copyOfRange(text.bytes(), text.start(), text.end());
  }

  void write(DataOutput out) throws IOException {
    out.writeBoolean(areMany);
    values.write(out);
  }

  void addAll(DataInput in) throws IOException {
    areMany |= in.readBoolean();
    values.addAll(in);
    keepFew();
  }

  /** No more may be added afterwards. */
  public Listed listed() {
    Listed known = listed;
    return known != null ? known : list();
  }

  private synchronized Listed list() {
    Listed all = new Listed(new ArrayList<>(), new ArrayList<>(), areMany);
    KeyList list = values.values(0);
    for (int at : values.sorted()) {
      if (list.number(at) instanceof BigDecimal number) {
        all.numbers.add(number);
      } else if (list.type(at) == Answer.Type.STRING) {
        Slice text = new Slice();
        list.text(at, text);
        all.strings.add(TextRange.equalTo(text));
      }
    }
    listed = all;
    return all;
  }
}
