package io.spinecut.query.group;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Answer;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups and their totals, with no object for a group. Each key numbers its own values. With one
 * key that number is the group's; each further key is paired with the number of those before it.
 */
public class GroupTable {
  /** The most groups or distinct values that one table has. An exchange has many tables. */
  public static final int MAX_GROUPS = 20_000_000;

  /** The most bytes in the keys' distinct values, of which those of under eight take none. */
  public static final int MAX_KEY_BYTES = 800_000_000;

  /** What a look-up gives for keys that no group has. */
  public static final int ABSENT = -1;

  private final KeyIndex[] keys;
  private final KeyIndex[] pairs;
  private final GroupTotals[] totals;
  private @Nullable GroupObjects<?> objects;
  private @Nullable Finder elsewhere;
  private boolean standIn;

  /** Whether a group has the same number among the pairs of each key. */
  private boolean hasRows;

  private final IdentityHashMap<KeyIndex, Numbering> adding = new IdentityHashMap<>(2);
  private int @Nullable [] sorted;

  /** Gives a key's values on some rows. */
  @FunctionalInterface
  public interface KeyReader {
    /** Adds to an empty list values that some row has, and returns each row's place in it. */
    int[] read(int key, KeyList into);
  }

  /** The group of each of some rows, or {@link #ABSENT}, in a table that has their totals. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Found(GroupTable table, int[] groups) {}

  /** Looks keys up in a table that is elsewhere. */
  @FunctionalInterface
  public interface Finder {
    Found lookUp(int count, KeyReader reader);
  }

  GroupTable(KeyIndex[] keys, KeyIndex[] pairs, GroupTotals... totals) {
    this.keys = keys;
    this.pairs = pairs;
    this.totals = totals;
  }

  /** Each sign is 0 for a sum, 1 for a maximum or -1 for a minimum. */
  public GroupTable(int keyCount, int[] signs) {
    keys = new KeyIndex[keyCount];
    Arrays.setAll(keys, _ -> new KeyIndex());
    pairs = new KeyIndex[keyCount - 1];
    Arrays.setAll(pairs, _ -> new KeyIndex());
    totals = Arrays.stream(signs).mapToObj(GroupTotals::new).toArray(GroupTotals[]::new);
  }

  /**
   * A table to which no group is added twice, so that it need not look for them. Nor does it look
   * for the values of some keys, which seldom repeat. It can't {@link #find} groups.
   */
  public static GroupTable ofRows(int keyCount, IntPredicate seldomRepeats, int[] signs) {
    GroupTable table = new GroupTable(keyCount, signs);
    Arrays.stream(table.pairs).forEach(KeyIndex::neverCheck);
    IntStream.range(0, keyCount).filter(seldomRepeats).forEach(key -> table.keys[key].neverCheck());
    table.hasRows = true;
    return table;
  }

  public int size() {
    if (standIn) {
      throw new IllegalStateException("this table is on other workers, and can only be asked");
    }
    return pairs.length == 0 ? keys[0].size() : pairs[pairs.length - 1].size();
  }

  public KeyList values(int key) {
    return keys[key].values();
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

  /** For a table of one key: the group of each value that the reader lists, made if it is new. */
  public int[] addValues(Consumer<KeyList> reader) {
    Numbering numbering = numbering(keys[0], true);
    KeyList list = numbering.start(0);
    reader.accept(list);
    int[] groups = numbering.finish();
    admitNewGroups();
    Heap.expect((long) Integer.BYTES * list.size());
    return Arrays.copyOf(groups, list.size());
  }

  /** The group of each of so many rows, or {@link #ABSENT}. This changes nothing. */
  public int[] find(int count, KeyReader reader) {
    return number(count, reader, false);
  }

  /** The same in the whole table, of which this may be a partition or a stand-in. */
  public Found lookUp(int count, KeyReader reader) {
    return elsewhere != null
        ? elsewhere.lookUp(count, reader)
        : new Found(this, find(count, reader));
  }

  /** The number that each value of a list has for one key, or {@link #ABSENT}. */
  int[] findValues(int key, KeyList values) {
    return keys[key].number(values, false);
  }

  /** A table that is good only to {@link #lookUp} keys. */
  public static GroupTable standingFor(Finder elsewhere) {
    GroupTable table = new GroupTable(1, new int[0]);
    table.elsewhere = elsewhere;
    table.standIn = true;
    return table;
  }

  /** Has this partition {@link #lookUp} keys in the whole table. */
  public void lookUpIn(GroupTable whole) {
    elsewhere = whole::lookUp;
  }

  private int[] number(int count, KeyReader reader, boolean adds) {
    int[] groups = {};
    for (int key = 0; key < keys.length; key++) {
      Numbering numbering = numbering(keys[key], adds);
      int[] values = reader.read(key, numbering.start(count));
      int[] ids = numbering.finish();
      for (int at = 0; at < count; at++) {
        values[at] = ids[values[at]];
      }
      groups = key == 0 ? values : pair(key, groups, values, count, adds);
    }
    return groups;
  }

  /** Numbers the pairs of so many groups of the keys before one, and its values, in their place. */
  private int[] pair(int key, int[] groups, int[] values, int count, boolean adds) {
    long lefts = key == 1 ? keys[0].size() : pairs[key - 2].size();
    if (adds && !hasRows && lefts * keys[key].size() < count / 2) {
      return pairFew(key, groups, values, count, (int) lefts);
    }
    Numbering numbering = numbering(pairs[key - 1], adds);
    numbering.start(count).addPairs(groups, values, count);
    System.arraycopy(numbering.finish(), 0, values, 0, count);
    return values;
  }

  /** The same where few pairs can occur, each of which is looked up once. */
  private int[] pairFew(int key, int[] groups, int[] values, int count, int lefts) {
    int rights = keys[key].size();
    int[] places = new int[lefts * rights];
    int[] firsts = new int[places.length];
    int[] seconds = new int[places.length];
    int listed = 0;
    for (int at = 0; at < count; at++) {
      int cell = groups[at] * rights + values[at];
      if (places[cell] == 0) {
        firsts[listed] = groups[at];
        seconds[listed] = values[at];
        places[cell] = ++listed;
      }
      values[at] = places[cell] - 1;
    }
    Numbering numbering = numbering(pairs[key - 1], true);
    numbering.start(listed).addPairs(firsts, seconds, listed);
    int[] ids = numbering.finish();
    for (int at = 0; at < count; at++) {
      values[at] = ids[values[at]];
    }
    return values;
  }

  private Numbering numbering(KeyIndex index, boolean adds) {
    return adds
        ? adding.computeIfAbsent(index, it -> new Numbering(it, true))
        : new Numbering(index, false);
  }

  /**
   * Empties a table that shares its keys with no other, and keeps the room that its groups took.
   * From now on it may have a group twice, so it is good only to be merged into another.
   */
  public void clear() {
    Arrays.stream(keys).forEach(KeyIndex::clear);
    Arrays.stream(pairs).forEach(KeyIndex::clear);
    Arrays.stream(totals).forEach(GroupTotals::clear);
    if (objects != null) {
      objects.clear();
    }
    sorted = null;
  }

  /** {@linkplain #clear Clears} it, and leaves its room to a new table. This one is then spent. */
  public GroupTable successor() {
    clear();
    GroupTable next = new GroupTable(keys, pairs, totals);
    next.objects = objects;
    next.hasRows = hasRows;
    next.adding.putAll(adding);
    return next;
  }

  /** Spares an empty table from hashing its long values again for {@link GroupHashes} of a seed. */
  public void hashBy(long seed) {
    KeyHasher hasher = new KeyHasher(seed);
    for (KeyIndex key : keys) {
      if (key.size() > 0) {
        throw new IllegalStateException("the table has keys already");
      }
      key.values().hashBy(hasher);
    }
  }

  /** Lets a table that has just been cleared have each group only once again. */
  public void findRepeats() {
    Arrays.stream(keys).forEach(KeyIndex::findRepeats);
    Arrays.stream(pairs).forEach(KeyIndex::findRepeats);
  }

  /** A part of the document never has more than all of it, so this doesn't depend on the cut. */
  void requireAtMost(int groups, long keyBytes) {
    long used = 0;
    for (KeyIndex key : keys) {
      used += key.values().longBytes();
    }
    if (size() > groups || used > keyBytes) {
      throw SpinecutException.invalid(
          "TOO_MANY_GROUPS",
          ("one task may have " + groups + " groups, with " + keyBytes)
              + " bytes in all their keys; filter first, or use a coarser key");
    }
  }

  private void admitNewGroups() {
    if (hasRows && pairs.length > 0 && pairs[0].size() != size()) {
      throw new IllegalStateException("two rows share a pair");
    }
    requireAtMost(MAX_GROUPS, MAX_KEY_BYTES);
    for (GroupTotals each : totals) {
      each.makeRoom(size());
    }
  }

  /** The number of a group's value for one key. */
  public int value(int key, int group) {
    int id = group;
    for (int later = hasRows ? Math.min(1, pairs.length) : pairs.length; later > key; later--) {
      id = pairs[later - 1].values().left(id);
    }
    return key == 0 ? id : pairs[key - 1].values().right(id);
  }

  /** A group's value for one key, if that is a number. */
  public @Nullable BigDecimal number(int key, int group) {
    return values(key).number(value(key, group));
  }

  /** The first of the {@link #sorted} groups if they are known to be consecutive, or else -1. */
  int firstIfConsecutive() {
    return -1;
  }

  /** One of the {@link #sorted} groups. */
  public int groupAt(int row) {
    int first = firstIfConsecutive();
    return first >= 0 ? first + row : sorted()[row];
  }

  /** One total of each of the {@link #sorted} groups. */
  public Numbers column(int aggregate, Scratch scratch) {
    int first = firstIfConsecutive();
    return first >= 0
        ? totals(aggregate).column(scratch, first)
        : totals(aggregate).column(scratch, sorted());
  }

  /** The groups in the order of their keys. No more may be added afterwards. */
  public int[] sorted() {
    if (sorted == null) {
      int[] order = KeyOrder.sorted(values(0));
      for (int key = 1; key < keys.length; key++) {
        order = KeyOrder.sorted(pairs[key - 1].values(), order, KeyOrder.sorted(values(key)));
      }
      sorted = order;
    }
    return sorted;
  }

  /** Some of the groups, in that order. */
  public int[] sorted(int[] groups) {
    return Matches.sortedBy(this, IntStream.range(0, keys.length).toArray(), groups);
  }

  /** Tells whether a group's first key comes after that of one of them. */
  public IntPredicate startsAfter(int bound) {
    IntPredicate after = KeyOrder.after(values(0), value(0, bound));
    return group -> after.test(value(0, group));
  }

  /** The groups in whatever order costs least. */
  public int[] unsorted() {
    Heap.expect((long) Integer.BYTES * size());
    int[] groups = new int[size()];
    for (int group = 0; group < groups.length; group++) {
      groups[group] = group;
    }
    return groups;
  }

  /** Of some groups, one a row, those whose key has a type. */
  public long[] keyIs(int key, Answer.Type type, int[] groups, Scratch scratch) {
    KeyList values = values(key);
    int typed = 0;
    for (int id = 0; id < values.size(); id++) {
      typed += values.type(id) == type ? 1 : 0;
    }
    if (typed == 0 || typed == values.size()) {
      return typed == 0 ? scratch.none() : scratch.all();
    }
    long[] rows = scratch.copy(scratch.all());
    scratch.retain(rows, row -> values.type(value(key, groups[row])) == type);
    return rows;
  }

  /** The key of each of some groups, one a row, valid where it is a number. */
  public Numbers keyNumbers(int key, int[] groups, Scratch scratch) {
    KeyList values = values(key);
    long[] valid = scratch.emptyMask();
    long[] integers = scratch.longs();
    long bound = 0;
    for (int row = 0; row < scratch.rows(); row++) {
      int id = value(key, groups[row]);
      if (values.form(id) == KeyList.SHORT_NUMBER && values.scale(id) == 0) {
        Bits.set(valid, row);
        integers[row] = values.unscaled(id);
        bound = Math.max(bound, Math.abs(integers[row]));
      } else if (values.number(id) != null) {
        return NumberMath.compute(
            scratch, scratch.all(), each -> values.number(value(key, groups[each])));
      }
    }
    return Narrow.of(scratch, valid, integers, 0, bound);
  }

  /** A finished table of all keys but the last, whose total is how many groups here have them. */
  public GroupTable countsByFirstKeys() {
    GroupTable first = firstKeys(0);
    for (int group = 0; group < size(); group++) {
      first.totals(0).add(ofFirstKeys(group), 1);
    }
    return first;
  }

  /** A table of all keys but the last, to which no group may be added, with one total of a sign. */
  GroupTable firstKeys(int sign) {
    int last = pairs.length - 1;
    GroupTotals total = new GroupTotals(sign);
    var first = new GroupTable(Arrays.copyOf(keys, last + 1), Arrays.copyOf(pairs, last), total);
    total.makeRoom(first.size());
    return first;
  }

  /** A group's number in {@link #firstKeys}. */
  int ofFirstKeys(int group) {
    return pairs[pairs.length - 1].values().left(group);
  }

  /** The groups in the order of {@link #ofFirstKeys}, and then of their last key. */
  int[] sortedWithinFirstKeys() {
    if (pairs.length == 0) {
      return sorted();
    }
    int[] asNumbered = IntStream.range(0, firstKeys(0).size()).toArray();
    return KeyOrder.sorted(
        pairs[pairs.length - 1].values(), asNumbered, KeyOrder.sorted(values(pairs.length)));
  }

  /** This empty table's totals, for the groups of another. No more may be added to either. */
  GroupTable withKeysOf(GroupTable other) {
    GroupTable table = new GroupTable(other.keys, other.pairs, totals);
    table.objects = objects;
    table.admitNewGroups();
    return table;
  }

  /** Reads the keys of every group. Each value is listed once. */
  KeyReader allKeys() {
    return (key, into) -> {
      for (int id = 0; id < values(key).size(); id++) {
        into.add(values(key), id);
      }
      return valueIds(key);
    };
  }

  /** Reads the keys of some groups. */
  KeyReader keysOf(int[] groups) {
    return (key, into) -> {
      for (int group : groups) {
        into.add(values(key), value(key, group));
      }
      return IntStream.range(0, groups.length).toArray();
    };
  }

  public void write(DataOutput out) throws IOException {
    values(0).write(out);
    for (int key = 1; key < keys.length; key++) {
      values(key).write(out);
      pairs[key - 1].values().write(out);
    }
    for (GroupTotals each : totals) {
      each.write(size(), out);
    }
    for (int group = 0; objects != null && group < size(); group++) {
      objects.write(group, out);
    }
  }

  /** Adds the groups of a table that was written. */
  public void addAll(DataInput in) throws IOException {
    var _ = addWritten(in);
  }

  /** The same, giving each group's number here by its number there. */
  int[] addWritten(DataInput in) throws IOException {
    int[] groups = keys[0].merge(KeyList.read(in));
    for (int key = 1; key < keys.length; key++) {
      int[] values = keys[key].merge(KeyList.read(in));
      KeyList written = KeyList.read(in);
      Heap.expect(2L * Integer.BYTES * written.size());
      int[] lefts = new int[written.size()];
      int[] rights = new int[written.size()];
      for (int id = 0; id < lefts.length; id++) {
        lefts[id] = groups[written.left(id)];
        rights[id] = values[written.right(id)];
      }
      KeyList arriving = new KeyList();
      arriving.addPairs(lefts, rights, lefts.length);
      groups = pairs[key - 1].merge(arriving);
    }
    admitNewGroups();
    for (GroupTotals each : totals) {
      each.addAll(in, groups);
    }
    for (int at = 0; objects != null && at < groups.length; at++) {
      objects.read(groups[at], in);
    }
    return groups;
  }

  /** A table whose one total is an object. */
  public static GroupTable of(int keyCount, GroupObjects<?> objects) {
    GroupTable table = new GroupTable(keyCount, new int[0]);
    table.objects = objects;
    return table;
  }

  boolean hasObjects() {
    return objects != null;
  }

  void setObjects(GroupObjects<?> objects) {
    this.objects = objects;
  }

  /** Of the type that the table was made with. */
  @SuppressWarnings("unchecked")
  public <V> GroupObjects<V> objects() {
    return (GroupObjects<V>) requireNonNull(objects);
  }

  /** Makes room for about so many groups, so that the table need not grow on the way. */
  public void expect(int groups) {
    (pairs.length == 0 ? keys[0] : pairs[pairs.length - 1]).expect(groups);
    for (GroupTotals each : totals) {
      each.makeRoom(groups);
    }
  }

  public int keyCount() {
    return keys.length;
  }

  int totalCount() {
    return totals.length;
  }

  /** About how many bytes of heap the table takes. */
  public long footprint() {
    long each = 16L * (keys.length + pairs.length) + (long) Long.BYTES * totals.length;
    long bytes = each * size();
    if (objects != null) {
      bytes += objects.footprint(size());
    }
    for (KeyIndex key : keys) {
      bytes += key.values().longBytes();
    }
    for (GroupTotals total : totals) {
      bytes += total.wideBytes();
    }
    return bytes;
  }

  /** About how many bytes of heap it keeps when it is cleared. */
  public long room() {
    return Stream.concat(Arrays.stream(keys), Arrays.stream(pairs)).mapToLong(KeyIndex::room).sum()
        + Arrays.stream(totals).mapToLong(GroupTotals::room).sum();
  }

  /** The bytes of each group's long values, all added up. */
  public long keyBytes() {
    if (keys.length == 1) {
      return values(0).longBytes();
    }
    long bytes = 0;
    for (int key = 0; key < keys.length; key++) {
      long[] words = values(key).words();
      long[] spans = values(key).spans();
      for (int id : values(key).longBytes() > 0 ? valueIds(key) : new int[0]) {
        bytes += KeyList.lengthOf(spans[id] & words[id] >> 63);
      }
    }
    return bytes;
  }

  /** Each group's {@link #value}. */
  int[] valueIds(int key) {
    Heap.expect((long) Integer.BYTES * size());
    int[] ids = new int[size()];
    for (int group = 0; group < ids.length; group++) {
      ids[group] = value(key, group);
    }
    return ids;
  }

  /** The same for each key, if no subclass stands in for its indexes. A lone key needs none. */
  int[][] valueIds() {
    if (keys.length == 1) {
      return new int[0][];
    }
    int[][] ids = new int[keys.length][];
    ids[0] = unsorted();
    int[] lefts = ids[0];
    for (int key = keys.length - 1; key > 0; key--) {
      KeyList paired = pairs[key - 1].values();
      Heap.expect((long) Integer.BYTES * lefts.length);
      int[] rights = new int[lefts.length];
      for (int group = 0; group < lefts.length; group++) {
        rights[group] = paired.right(lefts[group]);
        lefts[group] = paired.left(lefts[group]);
      }
      ids[key] = rights;
    }
    return ids;
  }

  /** Whether some group has a total that is no long. */
  boolean hasExtras() {
    return objects != null || Arrays.stream(totals).anyMatch(GroupTotals::hasWide);
  }

  void writeExtras(int group, DataOutput out) throws IOException {
    for (GroupTotals each : totals) {
      each.writeWide(group, out);
    }
    if (objects != null) {
      objects.write(group, out);
    }
  }

  void addExtras(int group, DataInput in) {
    try {
      for (GroupTotals each : totals) {
        each.addWide(group, in);
      }
      if (objects != null) {
        objects.read(group, in);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a run is malformed", e);
    }
  }
}
