package io.spinecut.cluster.storage;

import io.spinecut.cluster.rpc.Buffers;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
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
    return firstIntact(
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

  /** As {@link #firstOf}, and tells each source whose copy turns out to be corrupt. */
  <T> T firstIntact(FileName file, List<Source> sources, Function<Source, T> attempt) {
    return firstOf(
        file,
        sources,
        source -> {
          try {
            return attempt.apply(source);
          } catch (SpinecutException e) {
            if (e.kind() == SpinecutException.Kind.CORRUPT) {
              network.storage(source.getAddress()).check(source.getHolding(), file);
            }
            throw e;
          }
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

  /** Whether a copy failed on the disk that was to take it. */
  static boolean isOwnDisk(SpinecutException failure) {
    return Set.of("DISK_FULL", "WRONG_DISK", WorkerStore.WRITE_FAILED).contains(failure.code());
  }

  /** Streams one copy, and throws at its end if it was corrupt. */
  void transfer(FileName file, Source source, OutputStream out, LongConsumer progress)
      throws IOException {
    StorageService worker = network.storage(source.getAddress());
    CRC32C checksum = new CRC32C();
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
  }
}
