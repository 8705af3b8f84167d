package io.spinecut.bench.engine;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.synthetic.GeneratedDocument;
import java.io.IOException;
import java.io.InputStream;

/** Generated documents for benchmarks that run in one process. */
public final class Documents {
  private Documents() {}

  public static Format format(GeneratedDocument source) {
    return Format.parse(source.notation().toString());
  }

  public static LocalDocument onDisk(GeneratedDocument source) throws IOException {
    return onDisk(source, IngestOptions.DEFAULT_CHUNK_BYTES);
  }

  static LocalDocument onDisk(GeneratedDocument source, long chunkBytes) throws IOException {
    try (InputStream bytes = source.open()) {
      return LocalIngest.onDisk(bytes, IngestOptions.of(format(source)).withChunkBytes(chunkBytes));
    }
  }
}
