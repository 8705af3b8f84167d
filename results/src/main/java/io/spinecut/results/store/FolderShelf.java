package io.spinecut.results.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A shelf in a folder of this machine, for a table that ends with its process. */
public record FolderShelf(Path folder) implements Shelf {
  public static Shelf open(byte[] address) {
    return new FolderShelf(Path.of(new String(address, UTF_8)));
  }

  @Override
  public byte[] address() {
    return folder.toString().getBytes(UTF_8);
  }

  @Override
  public String put(byte[] content, boolean lasting) {
    try {
      return Files.write(Files.createTempFile(folder, "rows-", ""), content)
          .getFileName()
          .toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] read(Extent extent) {
    byte[] bytes = Heap.bytes(extent.length());
    try (var file = new RandomAccessFile(folder.resolve(extent.file()).toFile(), "r")) {
      file.seek(extent.offset());
      file.readFully(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!extent.matches(bytes)) {
      throw new SpinecutException(
          SpinecutException.Kind.CORRUPT, "CORRUPT_COPY", extent.file() + " failed its checksum");
    }
    return bytes;
  }

  @Override
  public List<Run> merge(List<Merge> merges) {
    List<Run> runs = new ArrayList<>();
    int width = Runtime.getRuntime().availableProcessors();
    new Ahead<>(merges.iterator(), width, merge -> merge.run(this)).forEachRemaining(runs::add);
    return runs;
  }
}
