package io.spinecut.cluster.storage;

import io.spinecut.cluster.rpc.Buffers;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Reads files from other workers, passing over copies that are out of reach or corrupt. */
public final class Copies {
  private final StorageService.Network network;

  public Copies(StorageService.Network network) {
    this.network = network;
  }

  /** Reads a small file into memory. */
  public byte[] read(FileName file, List<Source> sources) {
    return firstOf(
        file,
        sources,
        source -> {
          var content = new ByteArrayOutputStream(Math.toIntExact(file.length()));
          try {
            transfer(file, source, content, _ -> {});
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return content.toByteArray();
        });
  }

  /** Tries the sources in order until one attempt ends without a retryable failure. */
  public static <T> T firstOf(FileName file, List<Source> sources, Function<Source, T> attempt) {
    StringBuilder causes = new StringBuilder();
    for (Source source : sources) {
      try {
        return attempt.apply(source);
      } catch (SpinecutException e) {
        if (!e.retryable() || isOwnDisk(e)) {
          throw e;
        }
        causes.append("; ").append(source.getAddress()).append(": ").append(e.getMessage());
      }
    }
    throw SpinecutException.unavailable(
        "NO_SOURCE", "no copy of " + file + " can be read" + causes);
  }

  private static boolean isOwnDisk(SpinecutException failure) {
    return failure.code().equals("DISK_FULL") || failure.code().equals("WRONG_DISK");
  }

  /** Streams one copy, and throws at its end if it was corrupt. The source is then told so. */
  void transfer(FileName file, Source source, OutputStream out, LongConsumer progress)
      throws IOException {
    StorageService worker = network.storage(source.getAddress());
    CRC32C checksum = new CRC32C();
    try {
      for (long offset = 0; offset < file.length(); offset += StorageService.BLOCK_BYTES) {
        byte[] block = worker.read(source.getHolding(), file, offset);
        checksum.update(block);
        out.write(block);
        progress.accept(block.length);
        Buffers.SHARED.give(block);
      }
      if ((int) checksum.getValue() != file.checksum()) {
        throw WorkerStore.corrupt(file);
      }
    } catch (SpinecutException e) {
      if (e.kind() == SpinecutException.Kind.CORRUPT) {
        worker.check(source.getHolding(), file);
      }
      throw e;
    }
  }
}
