package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.Stripes;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Threshold;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * How many bits a key a join's filter is to have, or 0 if the wait is shorter without one. The
 * driver gathers the keys and every worker gets the whole filter, while the rows that it saves are
 * shared among them. So it shrinks as the cluster grows.
 */
final class FilterSize extends Sink<Integer> {

  // Nanoseconds. journal/joins.md has the sources.
  private static final double EXCHANGE_A_ROW = 1_500;
  private static final double GATHER_A_KEY = 20;
  private static final double TAKE_A_TABLES_BYTE = 20;
  private static final double FIND_FALSE_POSITIVES = 60_000_000;
  private static final double SIFT_A_ROW = 300;

  /**
   * @param passing the share of other keys that pass
   */
  private record Option(int bits, double passing) {}

  private static final List<Option> OPTIONS =
      List.of(new Option(16, 0.005), new Option(8, 0.033), new Option(4, 0.17));

  private final Operator<Numbers> own;
  private final Operator<Numbers> others;
  private final boolean eitherWay;

  /**
   * From the rows that the sample has of the filter's side, and of the other.
   *
   * @param eitherWay whether the filter's side is going to shrink to the other's size if it is
   *     larger
   */
  FilterSize(Operator<Numbers> own, Operator<Numbers> others, boolean eitherWay) {
    super("bits a key", eitherWay ? List.of("either way") : List.of(), List.of(own, others));
    this.own = own;
    this.others = others;
    this.eitherWay = eitherWay;
  }

  static int bits(long few, long many, int workers) {
    if (few > Threshold.MOST_FILTER_KEYS.get()
        || many <= Math.max(Threshold.FILTERED_ROWS.get(), few)) {
      return 0;
    }
    if (few <= Threshold.FEW_FILTER_KEYS.get()) {
      return OPTIONS.getFirst().bits;
    }
    // Half of the keys are taken to have a match of their own, which passes anyway.
    double unfiltered = EXCHANGE_A_ROW * (many - few / 2.0) / workers;
    double least = unfiltered;
    int best = 0;
    for (Option option : OPTIONS) {
      double nanos =
          few * GATHER_A_KEY
              + Stripes.nanosToSend((double) few * option.bits / Byte.SIZE, workers)
              + option.passing * unfiltered;
      if (nanos < least) {
        least = nanos;
        best = option.bits;
      }
    }
    return best;
  }

  Operator<Numbers> others() {
    return others;
  }

  /** The largest set that every worker had better take in, than sift its share of the others. */
  long bytesWorthSending(Frame frame) {
    double share = SmallSide.SPACING * frame.get(others).get(0).doubleValue() / frame.workers();
    return (long) ((FIND_FALSE_POSITIVES + SIFT_A_ROW * share) / TAKE_A_TABLES_BYTE);
  }

  @Override
  public boolean isSmall() {
    return true;
  }

  @Override
  public Integer start() {
    return 0;
  }

  @Override
  public Integer collect(Integer none, Frame frame) {
    long few = SmallSide.SPACING * frame.get(own).get(0).longValueExact();
    long many = SmallSide.SPACING * frame.get(others).get(0).longValueExact();
    long fewer = eitherWay ? Math.min(few, many) : few;
    return bits(fewer, few + many - fewer, frame.workers());
  }

  @Override
  public void write(Integer bits, DataOutput out) throws IOException {
    Wire.writeLong(out, bits);
  }

  @Override
  public Integer read(DataInput in) throws IOException {
    return Wire.readInt(in);
  }
}
