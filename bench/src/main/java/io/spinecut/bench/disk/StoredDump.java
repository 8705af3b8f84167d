package io.spinecut.bench.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spinecut.bench.engine.Documents;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** A dump's chunks, each in a file of its own as on a worker. */
record StoredDump(Path folder, Manifest manifest) {
  private static final String MANIFEST = "manifest";

  /** Ingests the dump, unless an earlier run has left it there. */
  static StoredDump of(Dump dump, int chunkBytes, Path parent) throws IOException {
    Path folder = parent.resolve(dump.label() + "-" + chunkBytes);
    if (!Files.exists(folder.resolve(MANIFEST))) {
      IngestOptions options = IngestOptions.of(Documents.format(dump)).withChunkBytes(chunkBytes);
      try (LocalDocument document = LocalIngest.onDisk(dump.open(), options, folder)) {
        for (int chunk = 0; chunk < document.chunks().size(); chunk++) {
          ChunkFile stored = (ChunkFile) document.chunks().get(chunk);
          write(stored.bytes().asByteBuffer(), file(folder, chunk));
        }
        write(ByteBuffer.wrap(document.manifest().toBytes()), folder.resolve(MANIFEST));
      }
    }
    return new StoredDump(folder, Manifest.fromBytes(Files.readAllBytes(folder.resolve(MANIFEST))));
  }

  /** The same chunks in other files, unless an earlier run has left them there. */
  StoredDump copy(int number) throws IOException {
    Path other = Files.createDirectories(Path.of(folder + "-copy-" + number));
    if (!Files.exists(other.resolve(MANIFEST))) {
      for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
        write(ByteBuffer.wrap(Files.readAllBytes(file(chunk))), file(other, chunk));
      }
      write(ByteBuffer.wrap(manifest.toBytes()), other.resolve(MANIFEST));
    }
    return new StoredDump(other, manifest);
  }

  private static void write(ByteBuffer bytes, Path file) throws IOException {
    try (FileChannel out = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE)) {
      while (bytes.hasRemaining()) {
        out.write(bytes);
      }
      out.force(true);
    }
  }

  Path file(int chunk) {
    return file(folder, chunk);
  }

  private static Path file(Path folder, int chunk) {
    return folder.resolve("chunk-" + chunk);
  }

  void evict() {
    IntStream.range(0, manifest.chunkCount()).forEach(chunk -> PageCache.evict(file(chunk)));
  }
}
