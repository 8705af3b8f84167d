package io.spinecut.query.operator.sink;

import io.spinecut.query.group.HotKeys;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.physical.Field;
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
import java.util.List;
import java.util.Map;

/**
 * Spreads the rows of a join's hot keys over several partitions. The side that has more of them
 * cuts them into slices by position, and the other puts each of its own into every slice. A sample
 * tells which keys are hot, and no pair depends on that.
 *
 * <p>A slice's number is 0 for a key that isn't cut. Otherwise it rises with the position, and is
 * odd if the left side is cut.
 */
public final class KeySlices extends Sink<KeySlices.Cuts> {
  /** About a partition's worth. */
  private static final int SLICE_ROWS = 16_000;

  private final Sample left;
  private final Sample right;

  /** How one key's rows are cut. */
  record Cut(boolean ofLeft, int slices, long first, long span) {
    int slice(int index) {
      return 2 * index + (ofLeft ? 1 : 2);
    }

    int sliceAt(long position) {
      return slice(Math.clamp((position - first) / span, 0, slices - 1));
    }
  }

  /**
   * By hash.
   *
   * @param pairs how many the samples alone have, at least
   */
  record Cuts(Map<Long, Cut> keys, long pairs) {}

  /** Each side's rows are the document's. */
  public KeySlices(
      Operator<long[]> lefts,
      List<Field> leftKeys,
      Operator<long[]> rights,
      List<Field> rightKeys) {
    this(
        new Sample(SmallSide.sample(lefts), leftKeys),
        new Sample(SmallSide.sample(rights), rightKeys));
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
    Map<Long, Cut> cuts = new HashMap<>();
    double pairs = 0;
    for (boolean ofLeft : List.of(true, false)) {
      var others = frame.get(ofLeft ? right : left).keys();
      for (var key : frame.get(ofLeft ? left : right).keys().entrySet()) {
        HotKeys.Rows rows = key.getValue();
        long matches = others.get(key.getKey()) instanceof HotKeys.Rows known ? known.count() : 0;
        double own = (double) rows.count() * (double) matches;
        pairs += ofLeft ? own : 0;
        int slices = Math.clamp(SmallSide.SPACING * rows.count() / SLICE_ROWS, 1, Buckets.COUNT);
        // Copies are no use to a join that is going to be refused.
        boolean mayBeListed = own * SmallSide.SPACING * SmallSide.SPACING < 16.0 * Pairs.MAX_PAIRS;
        if (slices > 1 && rows.count() >= matches && mayBeListed) {
          cuts.put(
              key.getKey(),
              new Cut(ofLeft, slices, rows.first(), (rows.last() - rows.first()) / slices + 1));
        }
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
      Wire.writeLong(out, cut.first);
      Wire.writeLong(out, cut.span);
    }
    out.writeLong(cuts.pairs);
  }

  @Override
  public Cuts read(DataInput in) throws IOException {
    Map<Long, Cut> cuts = new HashMap<>();
    for (int more = Wire.readInt(in); more > 0; more--) {
      cuts.put(
          in.readLong(),
          new Cut(in.readBoolean(), Wire.readInt(in), Wire.readLong(in), Wire.readLong(in)));
    }
    return new Cuts(cuts, in.readLong());
  }

  private static final class Sample extends Sink<HotKeys> {
    private final Operator<long[]> mask;
    private final List<Field> keys;

    Sample(Operator<long[]> mask, List<Field> keys) {
      super("hot keys", FieldReader.forms(keys), FieldReader.inputs(keys, mask));
      this.mask = mask;
      this.keys = keys;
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
      RowKeys own = new RowKeys(frame, keys, frame.among(frame.real(), mask));
      // A side that is known to be empty is collected without a tile.
      if (own.count() > 0) {
        hot.add(HotKeys.hashes(keys.size(), own.count(), own), frame.origin().start());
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
