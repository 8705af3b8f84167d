package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.HotKeys;
import io.spinecut.query.group.KeyList;
import io.spinecut.query.group.ReadKeys;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.Slice;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the rows of one side of a join are matched by. */
public sealed interface JoinKey {
  /** How many of a table's keys it takes. */
  int width();

  List<Operator<?>> inputs();

  default List<Operator<?>> inputsWith(Operator<long[]> rows) {
    return Stream.concat(Stream.of(rows), inputs().stream()).toList();
  }

  /** What tells apart the operators that read different keys from the same inputs. */
  default List<?> forms() {
    return this instanceof Single one ? FieldReader.forms(one.fields()) : List.of();
  }

  /** The groups of some rows, whose further keys some fields give. */
  Entries read(Frame frame, long[] rows, List<Field> carried);

  /** The keys and the row of each of so many groups. A row's groups are together. */
  @SuppressWarnings("ArrayRecordComponent")
  record Entries(int count, int[] rows, GroupTable.KeyReader keys) {}

  /** One value of each field. */
  record Single(List<Field> fields) implements JoinKey {
    @Override
    public int width() {
      return fields.size();
    }

    @Override
    public List<Operator<?>> inputs() {
      return FieldReader.inputs(fields);
    }

    @Override
    public Entries read(Frame frame, long[] rows, List<Field> carried) {
      RowKeys own =
          new RowKeys(frame, Stream.concat(fields.stream(), carried.stream()).toList(), rows);
      return new Entries(own.count(), own.rows(), own);
    }
  }

  /**
   * Another key, after the number of a {@linkplain KeySlices slice}.
   *
   * @param identity how many of the carried fields tell the rows apart. With none, a tile's rows go
   *     into one slice
   */
  record Sliced(JoinKey whole, KeySlices slices, boolean isLeft, int identity) implements JoinKey {
    @Override
    public int width() {
      return 1 + whole.width();
    }

    @Override
    public List<Operator<?>> inputs() {
      return Stream.concat(Stream.of(slices), whole.inputs().stream()).toList();
    }

    @Override
    public Entries read(Frame frame, long[] rows, List<Field> carried) {
      KeySlices.Cuts cuts = frame.get(slices);
      Pairs.requireFew(cuts.pairs());
      Entries own = whole.read(frame, rows, carried);
      if (cuts.keys().isEmpty()) {
        return new Entries(
            own.count,
            own.rows,
            (key, into) -> {
              if (key > 0) {
                return own.keys.read(key - 1, into);
              }
              into.addNumber(0, 0);
              return new int[own.count];
            });
      }
      return cut(
          frame,
          cuts,
          new Entries(own.count, own.rows, new ReadKeys(whole.width(), own.count, own.keys)));
    }

    private Entries cut(Frame frame, KeySlices.Cuts cuts, Entries own) {
      long[] hashes = HotKeys.hashes(whole.width(), own.count, own.keys);
      // A task that runs again has to deal its rows in the same way.
      long[] lots =
          HotKeys.hashes(
              identity, own.count, (key, into) -> own.keys.read(whole.width() + key, into));
      if (identity == 0) {
        Arrays.fill(lots, new SplittableRandom(frame.origin().start()).nextLong());
      }
      IntStream.Builder owners = IntStream.builder();
      IntStream.Builder found = IntStream.builder();
      for (int at = 0; at < own.count; at++) {
        KeySlices.Cut cut = cuts.keys().get(hashes[at]);
        if (cut == null || cut.ofLeft() == isLeft) {
          owners.add(at);
          found.add(cut == null ? 0 : cut.slice(lots[at]));
        } else {
          for (int index = 0; index < cut.slices(); index++) {
            Heap.expect(Datum.OVERHEAD_BYTES);
            owners.add(at);
            found.add(cut.slice(index));
          }
        }
      }
      int[] numbers = found.build().toArray();
      return repeated(own, owners.build().toArray(), (into, at) -> into.addNumber(numbers[at], 0));
    }
  }

  /** Any of some strings, which are distinct and ascending. */
  record Several(Operator<Cells<List<String>>> lists) implements JoinKey {
    @Override
    public int width() {
      return 1;
    }

    @Override
    public List<Operator<?>> inputs() {
      return List.of(lists);
    }

    @Override
    public Entries read(Frame frame, long[] rows, List<Field> carried) {
      Entries own = new Single(List.of()).read(frame, rows, carried);
      List<String> values = new ArrayList<>();
      IntStream.Builder owners = IntStream.builder();
      for (int at = 0; at < own.count; at++) {
        for (String value : frame.get(lists).values().apply(own.rows[at])) {
          Heap.expect(Datum.OVERHEAD_BYTES + value.length());
          values.add(value);
          owners.add(at);
        }
      }
      return repeated(
          own, owners.build().toArray(), (into, at) -> into.addString(Slice.of(values.get(at))));
    }
  }

  /** The entries at some places, each after a first key of its own. */
  private static Entries repeated(Entries own, int[] places, ObjIntConsumer<KeyList> first) {
    return new Entries(
        places.length,
        picked(own.rows, places),
        (key, into) -> {
          if (key > 0) {
            return picked(own.keys.read(key - 1, into), places);
          }
          int[] each = new int[places.length];
          for (int at = 0; at < each.length; at++) {
            first.accept(into, at);
            each[at] = at;
          }
          return each;
        });
  }

  private static int[] picked(int[] values, int[] places) {
    int[] picked = new int[places.length];
    for (int at = 0; at < picked.length; at++) {
      picked[at] = values[places[at]];
    }
    return picked;
  }
}
