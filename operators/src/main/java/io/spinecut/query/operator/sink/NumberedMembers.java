package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Members;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The members of each row's set as a list, with equal numbers for equal values. */
final class NumberedMembers {
  /** By row: its last member, or -1, and how many it has. */
  final int[] last;

  final int[] counts;

  /** By member: the one before it in its list, or -1, and its value's number. */
  final int[] earlier;

  final int[] values;

  private final List<Members.Found> found;

  /** The table numbers the values. */
  NumberedMembers(Scratch scratch, List<Members.Found> found, GroupTable table) {
    this.found = found;
    last = scratch.ints();
    counts = scratch.ints();
    Arrays.fill(last, 0, scratch.rows(), -1);
    Arrays.fill(counts, 0, scratch.rows(), 0);
    List<RowKeys> keys = new ArrayList<>();
    for (Members.Found some : found) {
      var source = (FieldMembers) some.source();
      keys.add(new RowKeys(source.frame(), source.fields(), some.rows()));
    }
    int total = keys.stream().mapToInt(RowKeys::count).sum();
    Heap.expect(3L * Integer.BYTES * total);
    values = new int[total];
    earlier = new int[total];
    for (int source = 0, next = 0; source < keys.size(); source++) {
      RowKeys some = keys.get(source);
      System.arraycopy(table.add(some.count(), some), 0, values, next, some.count());
      int[] listed = some.rows();
      int[] owners = found.get(source).owners();
      for (int at = 0; at < some.count(); at++) {
        int owner = owners[listed[at]];
        counts[owner]++;
        earlier[next] = last[owner];
        last[owner] = next++;
      }
    }
  }

  boolean areShort(int characters) {
    return areShort(found, characters);
  }

  static boolean areShort(List<Members.Found> found, int characters) {
    return found.stream()
        .allMatch(it -> ((FieldMembers) it.source()).areShort(it.rows(), characters));
  }
}
