package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.Brackets;
import io.spinecut.query.group.Digest;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.Magnitudes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Support;
import java.util.List;

/** A {@link Digest} of each group's numbers. All quantiles of the same numbers share one. */
final class Digests extends Partitioned {
  private final Quantile.Source source;

  Digests(Quantile.Source source) {
    super(
        "digest",
        List.of(FieldReader.forms(source.keys())),
        FieldReader.inputs(source.keys(), source.rows(), source.numbers()));
    this.source = source;
  }

  @Override
  public int bucketKeys(GroupTable table) {
    return source.keys().size();
  }

  @Override
  public long mergedFootprint(long footprint, long groups, long distinctGroups) {
    long repeated = (groups - distinctGroups) * Digest.EMPTY_BYTES;
    return Math.min(footprint - repeated, distinctGroups * Digest.FULL_BYTES);
  }

  @Override
  public Support support() {
    return Support.within(0, 1);
  }

  @Override
  public boolean takesAnyOrder() {
    return true;
  }

  @Override
  public GroupTable start() {
    return Digest.table(Math.max(1, source.keys().size()));
  }

  @Override
  public GroupTable collect(GroupTable digests, Frame frame) {
    Scratch scratch = frame.scratch();
    long[] rows = taken(frame, frame.among(frame.real(), source.rows()));
    if (scratch.isEmpty(rows)) {
      return digests;
    }
    Numbers numbers = Arithmetic.among(frame, rows, source.numbers());
    RowKeys members = new RowKeys(frame, source.keys(), numbers.valid());
    int count = members.count();
    if (count > 0) {
      Narrow narrow = numbers.narrow();
      Digest.addAll(
          digests,
          digests.add(count, source.keys().isEmpty() ? Brackets.noKeys(count) : members),
          Magnitudes.packed(narrow == null ? numbers : narrow, scratch),
          count,
          narrow == null ? Digest.ANY_PLACES : narrow.scale(),
          scratch);
    }
    return digests;
  }
}
