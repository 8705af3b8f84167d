package io.spinecut.query.operator.sink;

import io.spinecut.query.group.HotKeys;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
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
import java.util.stream.Stream;

/**
 * Spreads the rows of a join's hot keys over several partitions. The side that has more of them
 * deals them into slices, and the other puts a copy of each of its own into every slice. A sample
 * tells which keys are hot, and no pair depends on that.
 *
 * <p>A slice's number is 0 for a key that isn't cut. Otherwise it is odd if the left side is cut.
 */
public final class KeySlices extends Sink<KeySlices.Cuts> {
  /** About a partition's worth. */
  private static final int SLICE_ROWS = 16_000;

  private final Sample left;
  private final Sample right;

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

  /** All pairs of these rows are going to be listed. */
  public KeySlices(
      Operator<long[]> lefts, JoinKey leftKey, Operator<long[]> rights, JoinKey rightKey) {
    this(Sample.of(lefts, leftKey), Sample.of(rights, rightKey));
  }

  private KeySlices(Sample left, Sample right) {
    super("slices of hot keys", List.of(), List.of(left, right));
    this.left = left;
    this.right = right;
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
    Map<Long, Long> lefts = frame.get(left).counts();
    Map<Long, Long> rights = frame.get(right).counts();
    Set<Long> keys = new HashSet<>(lefts.keySet());
    keys.addAll(rights.keySet());
    Map<Long, Cut> cuts = new HashMap<>();
    double pairs = 0;
    for (long key : keys) {
      long own = lefts.getOrDefault(key, 0L);
      long others = rights.getOrDefault(key, 0L);
      pairs += (double) own * (double) others;
      long most = Math.max(left.spacing * own, right.spacing * others);
      if (most >= 2 * SLICE_ROWS) {
        cuts.put(
            key,
            new Cut(most == left.spacing * own, Math.clamp(most / SLICE_ROWS, 1, Buckets.COUNT)));
      }
    }
    return new Cuts(cuts, (long) pairs);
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

  private static final class Sample extends Sink<HotKeys> {
    private final Operator<long[]> mask;
    private final JoinKey key;

    /** It sees one row in so many. */
    final int spacing;

    private Sample(Operator<long[]> mask, JoinKey key, int spacing) {
      super(
          "hot keys",
          key instanceof JoinKey.Single one ? FieldReader.forms(one.fields()) : List.of(),
          Stream.concat(Stream.of(mask), key.inputs().stream()).toList());
      this.mask = mask;
      this.key = key;
      this.spacing = spacing;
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
      return new HotKeys();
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
}
