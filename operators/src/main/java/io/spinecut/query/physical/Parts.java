package io.spinecut.query.physical;

import io.spinecut.query.column.Cells;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Gives a row of its own to each member of a list that rows of the document have, such as the words
 * of a string. Every operator of the parts' scope is built on one of these, and works row by row.
 */
public final class Parts<V> extends Operator<Parts.Split<V>> {
  private static final int BYTES_PER_PART = 64;

  /** What each part takes once more, as the list of them grows and as their owners are noted. */
  private static final int BYTES_TO_COPY = 12;

  private final Function<Frame, Split<V>> splitter;

  /** Gives a part's value. */
  @FunctionalInterface
  public interface Values<V> {
    V of(int owner, int part);
  }

  /** The parts of one tile, in the order of the rows that own them. */
  public static final class Split<V> {
    private final Frame owners;
    private final Values<V> values;
    private final int[] starts;
    private final int size;
    private int[] ownerOf = {};

    /**
     * {@code starts} says how many parts come before each row, and before the one after the last.
     */
    public Split(Frame owners, int[] starts, Values<V> values) {
      this.owners = owners;
      this.starts = starts;
      this.values = values;
      size = starts[owners.scratch().rows()];
    }

    public Frame owners() {
      return owners;
    }

    public int size() {
      return size;
    }

    public V value(int part) {
      return values.of(owner(part), part);
    }

    public Values<V> values() {
      return values;
    }

    public int owner(int part) {
      return ownerByPart()[part];
    }

    /** It must not be changed. */
    public int[] ownerByPart() {
      if (ownerOf.length == 0) {
        findOwners();
      }
      return ownerOf;
    }

    private void findOwners() {
      ownerOf = new int[size];
      for (int row = 0; starts[row] < size; row++) {
        if (starts[row] < starts[row + 1]) {
          Arrays.fill(ownerOf, starts[row], starts[row + 1], row);
        }
      }
    }

    /** The first part of a row. Its others follow, up to the first of the next row. */
    public int start(int row) {
      return starts[row];
    }
  }

  public Parts(Operator<Cells<List<V>>> lists) {
    this("parts", List.of(lists), frame -> split(frame, frame.get(lists)));
  }

  /** Only the rows where the first input is present have parts. The name tells splitters apart. */
  public Parts(
      String name, List<? extends Operator<?>> inputs, Function<Frame, Split<V>> splitter) {
    super(Scope.PARTS, name, List.of(), inputs);
    this.splitter = splitter;
  }

  private static <V> Split<V> split(Frame owners, Cells<List<V>> lists) {
    List<V> values = new ArrayList<>();
    int[] starts = new int[owners.scratch().rows() + 1];
    for (int row = 0; row < starts.length - 1; row++) {
      if (Bits.get(owners.real(), row) && lists.get(row) instanceof List<V> list) {
        Heap.expect(
            (long) BYTES_PER_PART * list.size(),
            (long) BYTES_TO_COPY * (values.size() + list.size()));
        values.addAll(list);
      }
      starts[row + 1] = values.size();
    }
    return new Split<>(owners, starts, (_, part) -> values.get(part));
  }

  /** The parts on whose rows an operator of that scope works. */
  public static Parts<?> under(Operator<?> operator) {
    return operator instanceof Parts<?> parts
        ? parts
        : under(
            operator.inputs().stream()
                .filter(input -> input.scope() == Scope.PARTS && !(input instanceof Sink))
                .findFirst()
                .orElseThrow());
  }

  /** The frame is that of the owners. */
  @Override
  public Split<V> evaluate(Frame frame) {
    return splitter.apply(frame);
  }
}
