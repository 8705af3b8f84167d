package io.spinecut.cluster.backup;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CountingInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.cluster.backup.proto.SavedDocument;
import io.spinecut.tree.error.SpinecutException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * How a {@link BackupIndex} is stored: the line {@code spinecut backup 1}, and then the message in
 * gzip, which has its length and checksum. It is written and read a field at a time, since the
 * library wants a whole message in the heap, and none of over 2 GiB.
 */
final class IndexFile {
  private static final int VERSION = 1;
  private static final Pattern HEADER = Pattern.compile("spinecut backup ([0-9]{1,4})\n");
  private static final int LONGEST_HEADER = 32;
  private static final int BUFFER_BYTES = 64 << 10;

  /** A segment of a million chunks takes half of this. The checksum shows damage only later. */
  private static final int LONGEST_FIELD = 64 << 20;

  private IndexFile() {}

  static void write(Index index, OutputStream file) {
    try {
      file.write(("spinecut backup " + VERSION + "\n").getBytes(US_ASCII));
      try (var packed = new GZIPOutputStream(file, BUFFER_BYTES)) {
        CodedOutputStream out = CodedOutputStream.newInstance(packed, BUFFER_BYTES);
        BackupIndex.newBuilder().setId(index.id).addAllEarlier(index.earlier).build().writeTo(out);
        write(out, BackupIndex.DOCUMENTS_FIELD_NUMBER, index.documents);
        write(out, BackupIndex.REMOVED_FIELD_NUMBER, index.removed);
        out.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(CodedOutputStream out, int field, List<Index.Document> documents)
      throws IOException {
    for (Index.Document document : documents) {
      var head =
          SavedDocument.newBuilder()
              .setName(document.name)
              .setKeepVersions(document.keepVersions)
              .build();
      long size = head.getSerializedSize();
      for (var list : lists(document).entrySet()) {
        for (int at = 0; at < list.getValue().size(); at++) {
          int length = list.getValue().length(at);
          size += CodedOutputStream.computeUInt32Size(list.getKey(), length) + (long) length;
        }
      }
      out.writeTag(field, WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt64NoTag(size);
      head.writeTo(out);
      for (var list : lists(document).entrySet()) {
        for (int at = 0; at < list.getValue().size(); at++) {
          out.writeByteArray(list.getKey(), list.getValue().bytes(at));
        }
      }
    }
  }

  /** By field number. */
  private static Map<Integer, SpooledList<?>> lists(Index.Document document) {
    return new TreeMap<>(
        Map.of(
            SavedDocument.SEGMENTS_FIELD_NUMBER, document.segments,
            SavedDocument.KEYS_FIELD_NUMBER, document.keys,
            SavedDocument.PROJECTIONS_FIELD_NUMBER, document.projections));
  }

  static Index read(String id, String shown, InputStream file) {
    var index = new Index(id);
    try {
      var body = new BufferedInputStream(file);
      skipHeader(shown, body);
      try (var in = new BufferedInputStream(new GZIPInputStream(body, BUFFER_BYTES))) {
        if (!readInto(index, new CountingInputStream(in)).equals(id)) {
          throw new IOException("it has another ID");
        }
      }
      return index;
    } catch (IOException | RuntimeException e) {
      index.close();
      throw e instanceof RuntimeException other ? other : Damage.damaged(shown);
    }
  }

  private static void skipHeader(String shown, BufferedInputStream in) throws IOException {
    in.mark(LONGEST_HEADER);
    Matcher header = HEADER.matcher(new String(in.readNBytes(LONGEST_HEADER), US_ASCII));
    if (!header.lookingAt()) {
      throw Damage.damaged(shown);
    }
    if (Integer.parseInt(header.group(1)) != VERSION) {
      throw newer(shown);
    }
    in.reset();
    in.skipNBytes(header.end());
  }

  /** Returns the ID that the file has. */
  private static String readInto(Index index, CountingInputStream in) throws IOException {
    String id = "";
    for (int first; (first = in.read()) >= 0; ) {
      int tag = (int) number(first, in);
      switch (WireFormat.getTagFieldNumber(tag)) {
        case BackupIndex.ID_FIELD_NUMBER -> id = new String(bytes(in), UTF_8);
        case BackupIndex.EARLIER_FIELD_NUMBER -> index.earlier.add(new String(bytes(in), UTF_8));
        case BackupIndex.DOCUMENTS_FIELD_NUMBER -> index.documents.add(document(index, in));
        case BackupIndex.REMOVED_FIELD_NUMBER -> index.removed.add(document(index, in));
        default -> skip(tag, in);
      }
    }
    return id;
  }

  private static Index.Document document(Index index, CountingInputStream in) throws IOException {
    Index.Document document = index.newDocument("");
    long length = number(in);
    for (long end = in.getCount() + length; in.getCount() < end; ) {
      int tag = (int) number(in);
      switch (WireFormat.getTagFieldNumber(tag)) {
        case SavedDocument.NAME_FIELD_NUMBER -> document.name = new String(bytes(in), UTF_8);
        case SavedDocument.KEEP_VERSIONS_FIELD_NUMBER -> document.keepVersions = (int) number(in);
        case SavedDocument.SEGMENTS_FIELD_NUMBER -> document.segments.addBytes(bytes(in));
        case SavedDocument.KEYS_FIELD_NUMBER -> document.keys.addBytes(bytes(in));
        case SavedDocument.PROJECTIONS_FIELD_NUMBER -> document.projections.addBytes(bytes(in));
        default -> skip(tag, in);
      }
    }
    return document;
  }

  private static void skip(int tag, InputStream in) throws IOException {
    long value = number(in);
    if (WireFormat.getTagWireType(tag) != WIRETYPE_VARINT) {
      in.skipNBytes(value);
    }
  }

  private static byte[] bytes(InputStream in) throws IOException {
    long length = number(in);
    byte[] bytes = in.readNBytes(Math.clamp(length, 0, LONGEST_FIELD));
    if (bytes.length != length) {
      throw new EOFException();
    }
    return bytes;
  }

  private static long number(InputStream in) throws IOException {
    return number(in.read(), in);
  }

  /** A varint that starts with this byte. */
  private static long number(int first, InputStream in) throws IOException {
    long value = 0;
    for (int next = first, shift = 0; next >= 0 && shift < Long.SIZE; next = in.read()) {
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
      shift += 7;
    }
    throw new EOFException();
  }

  static SpinecutException newer(String shown) {
    return SpinecutException.invalid(
        Damage.CODE, shown + " has a format that this release can't read. Use a later release.");
  }
}
