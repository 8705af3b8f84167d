package io.spinecut.bench.engine;

import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.reference.workload.dump.DumpWorkload;
import io.spinecut.synthetic.dump.Dump;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** A dump that one thread of this process has ingested, in {@code cpuMillis}, and its queries. */
record IngestedDump(
    Dump dump, LocalDocument document, OneCore core, double cpuMillis, DumpWorkload workload)
    implements AutoCloseable {

  /**
   * The source and the answers are read from the cache if they are there, and otherwise put there.
   */
  static IngestedDump of(Dump dump, @Nullable Path cache) {
    DumpWorkload workload = new DumpWorkload(dump, cache);
    IngestOptions options = IngestOptions.of(Documents.format(dump)).withThreads(1);
    try (InputStream source =
        cache == null ? dump.open() : Files.newInputStream(cached(dump, cache))) {
      double start = Cpu.millis();
      LocalDocument document =
          LocalIngest.onDisk(source, options, TemporaryCluster.defaultParent());
      return new IngestedDump(
          dump, document, new OneCore(document), Cpu.millis() - start, workload);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path cached(Dump dump, Path cache) throws IOException {
    Path file = cache.resolve(dump.label() + "." + dump.notation());
    if (!Files.exists(file)) {
      Path draft = Files.createTempFile(cache, "draft", "");
      try (InputStream text = dump.open();
          OutputStream out = Files.newOutputStream(draft)) {
        text.transferTo(out);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
    return file;
  }

  long sourceBytes() {
    return document.manifest().sourceBytes();
  }

  @Override
  public void close() {
    document.close();
  }
}
