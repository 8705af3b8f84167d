package io.spinecut.cli.output;

import io.spinecut.cluster.results.ArrowToParquet;
import java.io.IOException;
import java.io.OutputStream;

/** Writes Parquet. Its callers can be loaded from the launcher's small jar, and it can't. */
public final class ParquetOutput {
  /** Writes some rows as an Arrow stream. */
  public interface ArrowRows {
    void writeTo(OutputStream out) throws IOException;
  }

  private ParquetOutput() {}

  public static void write(OutputStream out, ArrowRows rows) throws IOException {
    ArrowToParquet file = new ArrowToParquet(out);
    rows.writeTo(file);
    file.finish();
  }
}
