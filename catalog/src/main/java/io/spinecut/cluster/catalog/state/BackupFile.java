package io.spinecut.cluster.catalog.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spinecut.cluster.catalog.proto.BackupPage;
import io.spinecut.cluster.io.DurableFiles;
import io.spinecut.tree.error.SpinecutException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * A store in one file: the line {@code spinecut catalog backup 1}; pages, each a 32-bit length and
 * a {@link BackupPage}; a length of 0; and the CRC-32C of all that, in 64 bits.
 */
public final class BackupFile {
  private static final byte[] HEADER = "spinecut catalog backup 1\n".getBytes(US_ASCII);
  private static final int PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_BYTES = 16 << 20;

  private BackupFile() {}

  /** Gives a store's entries to a consumer, page by page. */
  public static void pages(Store store, Consumer<BackupPage> consumer) {
    BackupPage.Builder page = BackupPage.newBuilder();
    int[] bytes = {0};
    store.scan(
        ByteString.EMPTY,
        ByteString.EMPTY,
        (key, value) -> {
          page.addEntries(BackupPage.Entry.newBuilder().setKey(key).setValue(value));
          bytes[0] += key.size() + value.size();
          if (bytes[0] >= PAGE_BYTES) {
            consumer.accept(page.build());
            page.clear();
            bytes[0] = 0;
          }
          return true;
        });
    if (bytes[0] > 0) {
      consumer.accept(page.build());
    }
  }

  /** If the file is a symbolic link, the backup replaces what that leads to. */
  public static void write(Path file, Iterator<BackupPage> pages) throws IOException {
    DurableFiles.replace(
        Files.isSymbolicLink(file) ? target(file) : file,
        stream -> {
          CRC32C checksum = new CRC32C();
          DataOutputStream out = new DataOutputStream(new CheckedOutputStream(stream, checksum));
          out.write(HEADER);
          while (pages.hasNext()) {
            BackupPage page = pages.next();
            out.writeInt(page.getSerializedSize());
            page.writeTo(out);
          }
          out.writeInt(0);
          out.writeLong(checksum.getValue());
        });
  }

  /** The revision by which the catalog knows a backup, if this is the page that has it. */
  public static Optional<Long> revisionIn(BackupPage page) {
    Table<Int64Value> table = BackedUpVersions.lastBegun(new MemoryStore());
    return page.getEntriesList().stream()
        .flatMap(entry -> table.in(entry.getKey(), entry.getValue()).stream())
        .map(Int64Value::getValue)
        .findFirst();
  }

  private static Path target(Path link) throws IOException {
    return Files.exists(link)
        ? link.toRealPath()
        : link.resolveSibling(Files.readSymbolicLink(link));
  }

  /** Fills a store and returns the file's checksum. After {@code BAD_BACKUP}, discard the store. */
  public static long read(Path file, Store store) throws IOException {
    CRC32C checksum = new CRC32C();
    try (DataInputStream in =
        new DataInputStream(
            new CheckedInputStream(
                new BufferedInputStream(Files.newInputStream(file)), checksum))) {
      if (!Arrays.equals(in.readNBytes(HEADER.length), HEADER)) {
        throw bad(file, "is not a catalog backup that this release can read");
      }
      for (int length = in.readInt(); length != 0; length = in.readInt()) {
        if (length < 0 || length > MAX_PAGE_BYTES) {
          throw bad(file, "is damaged");
        }
        for (BackupPage.Entry entry :
            BackupPage.parseFrom(in.readNBytes(length)).getEntriesList()) {
          store.put(entry.getKey(), entry.getValue());
        }
      }
      long expected = checksum.getValue();
      if (in.readLong() != expected) {
        throw bad(file, "is damaged");
      }
      return expected;
    } catch (EOFException | InvalidProtocolBufferException e) {
      throw bad(file, "is damaged or cut short");
    }
  }

  private static SpinecutException bad(Path file, String problem) {
    return SpinecutException.invalid("BAD_BACKUP", file + " " + problem + ".");
  }
}
