package io.spinecut.cluster.results;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.results.proto.ResultRecord;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.query.physical.Wire;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import java.util.Optional;

/** A table's index as the catalog keeps it. */
final class Records {
  private static final int FORMAT = 1;

  /** A larger index goes on the shelf. This one holds about 4 GB of rows. */
  private static final int MOST_INDEX_BYTES = 768 << 10;

  private Records() {}

  static ByteString write(StoredTable table, String files, Shelf shelf) {
    byte[] index = Wire.encode(table::write);
    var record = ResultRecord.newBuilder().setFormat(FORMAT).setFiles(files);
    if (index.length <= MOST_INDEX_BYTES) {
      record.setIndex(ByteString.copyFrom(index));
    } else {
      record.setIndexBlocks(ByteString.copyFrom(Wire.encode(Run.holding(index, shelf)::write)));
    }
    return ByteString.copyFrom(Envelope.wrap(record.build()));
  }

  /** Empty if another release wrote it in another way. */
  static Optional<ResultRecord> parse(ByteString bytes) {
    return Optional.of(Envelope.unwrap(bytes.toByteArray(), ResultRecord.parser()))
        .filter(record -> record.getFormat() == FORMAT);
  }

  static StoredTable table(ResultRecord record, Shelf shelf) {
    byte[] index =
        record.getIndexBlocks().isEmpty()
            ? record.getIndex().toByteArray()
            : Wire.decode(record.getIndexBlocks().toByteArray(), Run::read).content(shelf);
    return Wire.decode(index, StoredTable::read);
  }
}
