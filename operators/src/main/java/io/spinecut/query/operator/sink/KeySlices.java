package io.spinecut.query.operator.sink;

import io.spinecut.query.group.CarefulPairs;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.HotKeys;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import io.spinecut.query.physical.Threshold;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Spreads the rows of a join's hot keys over several partitions. The side that has more of them
 * deals them into slices, and the other puts a copy of each of its own into every slice. A sample
 * tells which keys are hot, or else a count of every key does, and no pair depends on that.
 *
 * <p>A slice's number is 0 for a key that isn't cut. Otherwise it is odd if the left side is cut.
 */
public final class KeySlices extends Sink<KeySlices.Cuts> {
  /** A partition is crowded if it takes much heap, and has so many times its share of the rows. */
  private static final long CROWDED_SHARES = 4;

  /** Slices fall into partitions by chance, and two or three too often all into one. */
  private static final int FEWEST_SLICES = 8;

  private final Finder left;
  private final Finder right;
  private final Finder leftWeights;
  private final Finder rightWeights;

  /** How one key's rows are cut. */
  record Cut(boolean ofLeft, int slices) {
    int slice(long index) {
      return 2 * Math.floorMod(index, slices) + (ofLeft ? 1 : 2);
    }
  }

  /**
   * By hash.
   *
   * @param pairs how many the samples alone have, at least
   */
  record Cuts(Map<Long, Cut> keys, long pairs) {}

  /** All pairs of these rows are going to be listed. To count every key takes an exchange. */
  public KeySlices(
      Operator<long[]> lefts,
      JoinKey leftKey,
      Operator<long[]> rights,
      JoinKey rightKey,
      boolean countsAll) {
    this(finder(lefts, leftKey, countsAll), finder(rights, rightKey, countsAll));
  }

  private static Finder finder(Operator<long[]> rows, JoinKey key, boolean countsAll) {
    return countsAll
        ? new CountedKeys(rows, key, 2L * Threshold.COUNTED_SLICE_ROWS.get())
        : Sample.of(rows, key);
  }

  private KeySlices(Finder left, Finder right) {
    this(left, right, left.byWeight(), right.byWeight());
  }

  private KeySlices(Finder left, Finder right, Finder leftWeights, Finder rightWeights) {
    super("slices of hot keys", List.of(), List.of(left, right, leftWeights, rightWeights));
    this.leftWeights = leftWeights;
    this.rightWeights = rightWeights;
    this.left = left;
    this.right = right;
  }

  /**
   * Where keys are counted, a side that carries a long string gets more slices. It doesn't depend
   * on these.
   */
  public void weigh(boolean isLeft, Field.StringCase text) {
    if ((isLeft ? left : right) instanceof CountedKeys counted) {
      counted.weigh(text);
    }
  }

  /** Stops a side's partition that was to have about so many rows, before it fills the heap. */
  void requireRoom(GroupTable partition, int expected) {
    if (left instanceof Sample
        && partition.size()
            > Math.max(2L * Threshold.COUNTED_SLICE_ROWS.get(), CROWDED_SHARES * expected)
        && partition.footprint() > Threshold.CROWDED_BYTES.get()) {
      throw CarefulPairs.needed("too many of a join's rows share a key");
    }
  }

  /** Whether a row of one side that is in this slice is in others too. */
  static boolean isCopy(boolean isLeft, int slice) {
    return slice != 0 && (slice % 2 == 1) != isLeft;
  }

  @Override
  public Cuts start() {
    return new Cuts(Map.of(), 0);
  }

  @Override
  public Cuts collect(Cuts none, Frame frame) {
    Map<Long, Long> lefts = frame.get(leftWeights).counts();
    Map<Long, Long> rights = frame.get(rightWeights).counts();
    Set<Long> keys = new HashSet<>(lefts.keySet());
    keys.addAll(rights.keySet());
    Map<Long, Cut> cuts = new HashMap<>();
    int rows =
        left instanceof Sample ? Threshold.SLICE_ROWS.get() : Threshold.COUNTED_SLICE_ROWS.get();
    double pairs = 0;
    for (long key : keys) {
      long own = lefts.getOrDefault(key, 0L);
      long others = rights.getOrDefault(key, 0L);
      pairs += rows(frame, left, key) * rows(frame, right, key);
      long most = Math.max(left.spacing * own, right.spacing * others);
      if (most >= 2L * rows) {
        cuts.put(
            key,
            new Cut(
                most == left.spacing * own, Math.clamp(most / rows, FEWEST_SLICES, Buckets.COUNT)));
      }
    }
    return new Cuts(cuts, (long) pairs);
  }

  private static double rows(Frame frame, Finder side, long key) {
    return frame.get(side).counts().getOrDefault(key, 0L).doubleValue();
  }

  @Override
  public void write(Cuts cuts, DataOutput out) throws IOException {
    Wire.writeLong(out, cuts.keys.size());
    for (var key : cuts.keys.entrySet()) {
      Cut cut = key.getValue();
      out.writeLong(key.getKey());
      out.writeBoolean(cut.ofLeft);
      Wire.writeLong(out, cut.slices);
    }
    out.writeLong(cuts.pairs);
  }

  @Override
  public Cuts read(DataInput in) throws IOException {
    Map<Long, Cut> cuts = new HashMap<>();
    for (int more = Wire.readInt(in); more > 0; more--) {
      cuts.put(in.readLong(), new Cut(in.readBoolean(), Wire.readInt(in)));
    }
    return new Cuts(cuts, in.readLong());
  }

  /** Finds the hot keys of one side. */
  abstract static class Finder extends Sink<HotKeys> {
    /** It sees one row in so many. */
    final int spacing;

    Finder(String name, List<?> parameters, List<? extends Operator<?>> inputs, int spacing) {
      super(name, parameters, inputs);
      this.spacing = spacing;
    }

    /** The same with a wide row as several, if it can tell. */
    Finder byWeight() {
      return this;
    }

    @Override
    public HotKeys absorb(HotKeys hot, DataInput in) throws IOException {
      hot.addAll(in);
      return hot;
    }

    @Override
    public void write(HotKeys hot, DataOutput out) throws IOException {
      hot.write(out);
    }

    @Override
    public HotKeys read(DataInput in) throws IOException {
      return absorb(start(), in);
    }
  }

  private static final class Sample extends Finder {
    private static final int MOST_KEYS = 1_024;

    private final Operator<long[]> mask;
    private final JoinKey key;

    private Sample(Operator<long[]> mask, JoinKey key, int spacing) {
      super("hot keys", key.forms(), key.inputsWith(mask), spacing);
      this.mask = mask;
      this.key = key;
    }

    /** Only the document's rows have tiles to leave out. */
    static Sample of(Operator<long[]> rows, JoinKey key) {
      return rows.scope() == Scope.DOCUMENT
          ? new Sample(SmallSide.sample(rows), key, SmallSide.SPACING)
          : new Sample(rows, key, 1);
    }

    @Override
    public boolean takesAnyOrder() {
      return true;
    }

    @Override
    public Support support() {
      return Support.within(0);
    }

    @Override
    public HotKeys start() {
      return new HotKeys(MOST_KEYS);
    }

    @Override
    public HotKeys collect(HotKeys hot, Frame frame) {
      long[] rows = frame.among(frame.real(), mask);
      if (!frame.scratch().isEmpty(rows)) {
        JoinKey.Entries own = key.read(frame, rows, List.of());
        hot.add(HotKeys.hashes(key.width(), own.count(), own.keys()));
      }
      return hot;
    }
  }
}
