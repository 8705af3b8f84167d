package io.spinecut.query.group;

import io.spinecut.query.plan.Wire;
import io.spinecut.tree.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Groups and their totals, with no object for a group. Each key numbers its own values. With one
 * key that number is the group's; each further key is paired with the number of those before it.
 */
public final class GroupTable {
  /** The most groups or distinct values. */
  public static final int MAX_GROUPS = 1_000_000;

  /** The most bytes in all the keys together. */
  public static final int MAX_KEY_BYTES = 48_000_000;

  private final KeyValues[] keys;
  private final KeyPairs[] pairs;
  private final GroupTotals[] totals;
  private int size;
  private long keyBytes;
  private int @Nullable [] sorted;

  /** Gives a key's value on each of some rows, by its number. */
  @FunctionalInterface
  public interface KeyReader {
    int[] read(int key, KeyValues.Numbering numbering);
  }

  /** Each sign is 0 for a sum, 1 for a maximum or -1 for a minimum. */
  public GroupTable(int keyCount, int[] signs) {
    keys = new KeyValues[keyCount];
    Arrays.setAll(keys, _ -> new KeyValues());
    pairs = new KeyPairs[keyCount - 1];
    Arrays.setAll(pairs, _ -> new KeyPairs());
    totals = Arrays.stream(signs).mapToObj(GroupTotals::new).toArray(GroupTotals[]::new);
  }

  /** A part of the document never has more than all of it, so this doesn't depend on the cut. */
  static void checkSize(int groups, long keyBytes) {
    if (groups > MAX_GROUPS || keyBytes > MAX_KEY_BYTES) {
      throw SpinecutException.invalid(
          "TOO_MANY_GROUPS",
          ("a query may have " + MAX_GROUPS + " groups or distinct values, with ")
              + (MAX_KEY_BYTES + " bytes in all their keys; filter first, or use a coarser key"));
    }
  }

  public int size() {
    return size;
  }

  public KeyValues values(int key) {
    return keys[key];
  }

  public GroupTotals totals(int aggregate) {
    return totals[aggregate];
  }

  /** The group of each of so many rows, which is made if it is new. */
  public int[] add(int count, KeyReader reader) {
    int[] groups = number(count, reader, true);
    admitNewGroups();
    return groups;
  }

  /** The group of each of so many rows, or {@link KeyValues#ABSENT}. This changes nothing. */
  public int[] find(int count, KeyReader reader) {
    return number(count, reader, false);
  }

  private int[] number(int count, KeyReader reader, boolean adds) {
    int[] groups = reader.read(0, keys[0].numbering(adds));
    for (int key = 1; key < keys.length; key++) {
      pairs[key - 1].number(groups, reader.read(key, keys[key].numbering(adds)), count, adds);
    }
    return groups;
  }

  private void admitNewGroups() {
    int found = pairs.length == 0 ? keys[0].size() : pairs[pairs.length - 1].size();
    for (; size < found; size++) {
      for (int key = 0; key < keys.length; key++) {
        keyBytes += keys[key].length(value(key, size));
      }
    }
    checkSize(size, keyBytes);
    for (GroupTotals each : totals) {
      each.makeRoom(size);
    }
  }

  /** The number of a group's value for one key. */
  public int value(int key, int group) {
    int id = group;
    for (int later = keys.length - 1; later > key; later--) {
      id = pairs[later - 1].left(id);
    }
    return key == 0 ? id : pairs[key - 1].right(id);
  }

  /** The groups in the order of their keys. No more may be added afterwards. */
  public int[] sorted() {
    if (sorted == null) {
      int[] order = keys[0].sorted();
      for (int key = 1; key < keys.length; key++) {
        order = pairs[key - 1].sorted(order, keys[key].sorted());
      }
      sorted = order;
    }
    return sorted;
  }

  public void write(DataOutput out) throws IOException {
    keys[0].write(out);
    for (int key = 1; key < keys.length; key++) {
      keys[key].write(out);
      KeyPairs written = pairs[key - 1];
      Wire.writeLong(out, written.size());
      for (int id = 0; id < written.size(); id++) {
        Wire.writeLong(out, written.left(id));
        Wire.writeLong(out, written.right(id));
      }
    }
    for (GroupTotals each : totals) {
      each.write(size, out);
    }
  }

  /** Adds the groups of a table that was written. */
  public void addAll(DataInput in) throws IOException {
    int[] groups = keys[0].addAll(in);
    for (int key = 1; key < keys.length; key++) {
      int[] values = keys[key].addAll(in);
      int[] lefts = new int[Wire.readInt(in)];
      int[] rights = new int[lefts.length];
      for (int id = 0; id < lefts.length; id++) {
        lefts[id] = groups[Wire.readInt(in)];
        rights[id] = values[Wire.readInt(in)];
      }
      pairs[key - 1].number(lefts, rights, lefts.length, true);
      groups = lefts;
    }
    admitNewGroups();
    for (GroupTotals each : totals) {
      each.addAll(in, groups);
    }
  }
}
