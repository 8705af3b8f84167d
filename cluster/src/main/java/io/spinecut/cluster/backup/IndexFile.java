package io.spinecut.cluster.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * How a {@link BackupIndex} is stored: the line {@code spinecut backup 1}, and then the message in
 * gzip, which has its length and checksum.
 */
final class IndexFile {
  private static final int VERSION = 1;
  private static final Pattern HEADER = Pattern.compile("spinecut backup ([0-9]{1,4})\n");
  private static final int LONGEST_HEADER = 32;

  private IndexFile() {}

  static byte[] toBytes(BackupIndex index) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(("spinecut backup " + VERSION + "\n").getBytes(US_ASCII));
    try (var out = new GZIPOutputStream(bytes)) {
      index.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static BackupIndex parse(String shown, byte[] bytes) {
    Matcher header =
        HEADER.matcher(new String(bytes, 0, Math.min(bytes.length, LONGEST_HEADER), US_ASCII));
    if (!header.lookingAt()) {
      throw Damage.damaged(shown);
    }
    if (Integer.parseInt(header.group(1)) != VERSION) {
      throw newer(shown);
    }
    var body = new ByteArrayInputStream(bytes, header.end(), bytes.length - header.end());
    try (var in = new GZIPInputStream(body)) {
      return BackupIndex.parseFrom(in.readAllBytes());
    } catch (IOException e) {
      throw Damage.damaged(shown);
    }
  }

  static SpinecutException newer(String shown) {
    return SpinecutException.invalid(
        "BAD_BACKUP", shown + " has a format that this release can't read. Use a later release.");
  }
}
