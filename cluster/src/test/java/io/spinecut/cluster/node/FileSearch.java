package io.spinecut.cluster.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.Slice;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.format.v3.DocumentWalk;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Looks for texts in nodes' files: in their bytes, in the nodes of chunks, in the records of the
 * catalog's tables, and in every Zstandard frame within those.
 */
record FileSearch(List<String> wanted) {
  private static final String ZSTD_MAGIC = "(\u00b5/\u00fd";

  /** The files that have any, but for the audit logs. */
  List<String> in(Path folder) {
    return filesIn(folder.toFile())
        .filter(it -> !it.toString().contains("/audit/") && !it.toString().contains("/lib/"))
        .filter(this::isIn)
        .map(it -> folder.relativize(it).toString())
        .toList();
  }

  /** The nodes go on deleting files meanwhile. */
  private static Stream<Path> filesIn(File folder) {
    return Stream.ofNullable(folder.listFiles())
        .flatMap(Stream::of)
        .flatMap(it -> it.isDirectory() ? filesIn(it) : Stream.of(it.toPath()));
  }

  private boolean isIn(Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      String name = String.valueOf(file.getFileName());
      return isIn(bytes)
          || (name.startsWith("chunk-") && isInChunk(bytes))
          || (name.endsWith(".sst") && isInTable(file));
    } catch (IOException | RocksDBException e) {
      if (Files.exists(file)) {
        throw new IllegalStateException(file.toString(), e);
      }
      return false;
    }
  }

  private boolean isIn(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    for (int at = text.indexOf(ZSTD_MAGIC); at >= 0; at = text.indexOf(ZSTD_MAGIC, at + 1)) {
      if (isIn(unpacked(bytes, at))) {
        return true;
      }
    }
    return wanted.stream().anyMatch(text::contains);
  }

  private static byte[] unpacked(byte[] bytes, int at) {
    try {
      return Zstd.decompressFrame(bytes, at);
    } catch (ZstdException noFrame) {
      return new byte[0];
    }
  }

  private boolean isInChunk(byte[] bytes) {
    var text = new StringBuilder();
    var nodes =
        new DocumentVisitor() {
          @Override
          public void open(Label label) {
            text.append(' ').append(label.name());
          }

          @Override
          public void attribute(String name, Slice value) {
            text.append(name).append(value);
          }

          @Override
          public void content(Slice part) {
            text.append(part);
          }

          @Override
          public void close(Label label) {}
        };
    Chunk chunk = ChunkFile.open(MemorySegment.ofArray(bytes));
    for (int slot = 0; slot < chunk.pieceCount(); slot++) {
      DocumentWalk.walk(chunk.piece(slot), nodes);
    }
    return isIn(text.toString().getBytes(ISO_8859_1));
  }

  private boolean isInTable(Path file) throws RocksDBException {
    try (var options = new Options();
        var reading = new ReadOptions();
        var table = new SstFileReader(options)) {
      table.open(file.toString());
      try (SstFileReaderIterator records = table.newIterator(reading)) {
        for (records.seekToFirst(); records.isValid(); records.next()) {
          if (isIn(records.key()) || isIn(records.value())) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
