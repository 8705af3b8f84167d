package io.spinecut.query.engine;

import io.spinecut.query.model.Page;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * As much of a {@link Page} as a plan depends on.
 *
 * @param stored whether every row goes to the shelf that is attached to the query's arguments
 * @param ranksFirst whether the page's groups are found before their {@link LateColumns}
 */
public record WantedRows(
    long offset, int limit, boolean whole, boolean stored, boolean ranksFirst) {
  public static final WantedRows FIRST = of(Page.FIRST);

  public static WantedRows of(Page page) {
    return page.shelf() == null
        ? new WantedRows(page.offset(), page.limit(), page.whole(), false, false)
        : new WantedRows(0, 0, page.whole(), true, false);
  }

  public WantedRows rankingFirst(boolean first) {
    return new WantedRows(offset, limit, whole, stored, first);
  }

  public void write(DataOutput out) throws IOException {
    Wire.writeLong(out, offset);
    Wire.writeLong(out, limit);
    out.writeBoolean(whole);
    out.writeBoolean(stored);
    out.writeBoolean(ranksFirst);
  }

  public static WantedRows read(DataInput in) throws IOException {
    return new WantedRows(
        Wire.readLong(in), Wire.readInt(in), in.readBoolean(), in.readBoolean(), in.readBoolean());
  }
}
