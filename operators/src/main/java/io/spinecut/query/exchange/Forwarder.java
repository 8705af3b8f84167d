package io.spinecut.query.exchange;

import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/** The tasks of a {@link Forwarding}. They keep the rows that they fetch as runs, and read none. */
public record Forwarder(Fetcher fetcher, IntFunction<TableKind> kinds) {
  /** Writes one receipt, even for no rows, or throws {@link LostInput}. */
  public void run(int task, DataInput in, BooleanSupplier cancelled, DataOutput out)
      throws IOException {
    int sink = Wire.readInt(in);
    TableKind kind = sink == Spread.NEVER_MERGED ? null : kinds.apply(sink);
    Receipt receipt = new Receipt(sink, task, fetcher.site);
    new Inputs(fetcher, in)
        .readInBatches(
            rows -> receipt.keep(fetcher.site, fetcher.ticket, kind, BucketRun.write(rows)),
            cancelled);
    Receipt.writeAll(List.of(receipt), out);
  }
}
