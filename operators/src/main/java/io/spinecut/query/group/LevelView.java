package io.spinecut.query.group;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Answer;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some of a {@link Stretch}'s groups as the rows of a table. The number of a level's value is its
 * place in the range, so levels are listed only if their text is wanted.
 */
public abstract class LevelView extends GroupTable {
  private final int level;
  private final long start;
  private final int span;
  private @Nullable KeyList levels;

  /** {@code level} says which of the keys that is. */
  LevelView(int keyCount, int level, Stretch stretch, GroupTotals[] totals) {
    super(new KeyIndex[keyCount], new KeyIndex[0], totals);
    this.level = level;
    this.start = stretch.start();
    this.span = (int) (stretch.end() - start);
  }

  @Override
  public KeyList values(int key) {
    if (levels == null) {
      levels = new KeyList();
      levels.expect(span);
      for (int place = 0; place < span; place++) {
        levels.addNumber(start + place, 0);
      }
    }
    return levels;
  }

  @Override
  public @Nullable BigDecimal number(int key, int group) {
    return key == level ? BigDecimal.valueOf(start + value(key, group)) : super.number(key, group);
  }

  @Override
  public int[] unsorted() {
    return sorted();
  }

  @Override
  public long[] keyIs(int key, Answer.Type type, int[] groups, Scratch scratch) {
    if (key != level) {
      return super.keyIs(key, type, groups, scratch);
    }
    return type == Answer.Type.NUMBER ? scratch.all() : scratch.none();
  }

  @Override
  public Numbers keyNumbers(int key, int[] groups, Scratch scratch) {
    if (key != level) {
      return super.keyNumbers(key, groups, scratch);
    }
    long[] numbers = scratch.longs();
    for (int row = 0; row < scratch.rows(); row++) {
      numbers[row] = start + value(key, groups[row]);
    }
    return Narrow.of(scratch, scratch.all(), numbers, 0, Math.abs(start) + span);
  }

  /** Adds these groups to another table. */
  final void addTo(GroupTable table) {
    if (size() > 0) {
      addGroups(table, sorted());
    }
  }

  /** The same for those of some rows. */
  public final void addTo(GroupTable table, int[] rows) {
    if (rows.length > 0) {
      addGroups(table, Arrays.stream(rows).map(this::groupAt).toArray());
    }
  }

  private void addGroups(GroupTable table, int[] own) {
    KeyReader others = keysOf(own);
    int[] groups =
        table.add(
            own.length,
            (key, into) -> {
              if (key != level) {
                return others.read(key, into);
              }
              int[] places = new int[own.length];
              for (int at = 0; at < own.length; at++) {
                into.addNumber(start + value(key, own[at]), 0);
                places[at] = at;
              }
              return places;
            });
    for (int aggregate = 0; aggregate < totalCount(); aggregate++) {
      for (int at = 0; at < own.length; at++) {
        table.totals(aggregate).add(groups[at], totals(aggregate), own[at]);
      }
    }
  }
}
