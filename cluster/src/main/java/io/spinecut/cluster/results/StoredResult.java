package io.spinecut.cluster.results;

import io.spinecut.formats.table.TableFormat;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.StoredCells;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Iterator;
import java.util.function.Function;

/** All the rows of a query, recorded in the catalog. Reading them throws only retryable errors. */
public final class StoredResult {
  private static final long RENEW_NANOS = Duration.ofMinutes(5).toNanos();

  private final StoredResults results;
  private final ResultName name;
  private final String upload;
  private final String files;
  private final StoredTable table;

  StoredResult(
      StoredResults results, ResultName name, String upload, String files, StoredTable table) {
    this.results = results;
    this.name = name;
    this.upload = upload;
    this.files = files;
    this.table = table;
  }

  /** The upload that owns its files. */
  String files() {
    return files;
  }

  public StoredTable table() {
    return table;
  }

  /** {@code encode} runs within the page's share of the heap. */
  public <T> T page(long offset, int limit, Function<Answer.Table, T> encode) {
    try (var _ = results.readers().page(table.bytesToReadABlock())) {
      return encode.apply(
          results.guard(
              name, files, () -> StoredCells.page(table, results.shelfOf(files), offset, limit)));
    }
  }

  /** Writes some rows. If this throws, the caller must not pass off what it wrote as whole. */
  public void write(TableFormat format, long offset, long limit, OutputStream out)
      throws IOException {
    write(format, offset, limit, out, 0);
  }

  /** The same as a whole Parquet file. */
  public void writeParquet(long offset, long limit, OutputStream out) throws IOException {
    ArrowFormat arrow = new ArrowFormat(table.columns());
    ArrowToParquet.convert(
        out,
        file -> {
          file.write(arrow.heading());
          write(arrow, offset, limit, file, ArrowToParquet.HEAP_BYTES);
        });
  }

  private void write(TableFormat format, long offset, long limit, OutputStream out, long heldByOut)
      throws IOException {
    try (var download =
        results.readers().download(name.user(), table.bytesToReadABlock(), heldByOut)) {
      write(
          table.read(results.shelfOf(files), offset, limit, download.blocksAhead, format::rows),
          out);
    }
  }

  private void write(Iterator<Buffer> texts, OutputStream out) throws IOException {
    long renewedNanos = System.nanoTime();
    while (texts.hasNext()) {
      Buffer text = results.guard(name, files, texts::next);
      out.write(text.bytes(), 0, text.size());
      if (System.nanoTime() - renewedNanos > RENEW_NANOS) {
        renewedNanos = System.nanoTime();
        renew();
      }
    }
  }

  private void renew() {
    try {
      var _ = results.renew(files) && results.renew(upload);
    } catch (SpinecutException catalogOutOfReach) {
      // The lease lasts a while yet. If the files go first, reading them fails.
    }
  }
}
