package io.spinecut.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** Several files as the parts of one request's body. Each is opened when its turn comes. */
final class FormSource implements Source {
  private static final Pattern UNSAFE = Pattern.compile("[\"\\\\\\p{Cntrl}]");

  private final String boundary = UUID.randomUUID().toString();
  private final List<Source> pieces = new ArrayList<>();

  FormSource(List<Path> files) throws IOException {
    if (files.isEmpty()) {
      throw new IllegalArgumentException("an upload needs at least one file");
    }
    List<Path> data = TableFiles.withoutMarkers(files);
    TableFiles.requireNoLog(data);
    for (Path file : data) {
      addPart(file, Source.of(file));
    }
    add("--" + boundary + "--\r\n");
  }

  private FormSource(FileSource only) {
    addPart(only.file(), only);
    add("--" + boundary + "--\r\n");
  }

  /** A table has to go with its path if a folder's name has one of its columns. */
  static Source ifPartitioned(Source table) {
    return table instanceof FileSource only && isPartitioned(only.file())
        ? new FormSource(only)
        : table;
  }

  private static boolean isPartitioned(Path file) {
    return String.valueOf(file.toAbsolutePath().normalize().getParent()).contains("=");
  }

  private void addPart(Path file, Source content) {
    Path path = isPartitioned(file) ? file.toAbsolutePath().normalize() : file;
    // The coordinator reads columns from the folders, and undoes these escapes as Hive's.
    String name =
        UNSAFE
            .matcher(path.toString().replace(File.separatorChar, '/'))
            .replaceAll(found -> URLEncoder.encode(found.group(), UTF_8));
    add("--" + boundary + "\r\n");
    add("Content-Disposition: form-data; name=\"source\"; filename=\"" + name + "\"\r\n\r\n");
    pieces.add(content);
    add("\r\n");
  }

  private void add(String text) {
    pieces.add(_ -> new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  String contentType() {
    return "multipart/form-data; boundary=" + boundary;
  }

  @Override
  public boolean repeatable() {
    return pieces.stream().allMatch(Source::repeatable);
  }

  @Override
  public InputStream open(long offset) throws IOException {
    Iterator<Source> rest = pieces.iterator();
    InputStream joined =
        new InputStream() {
          private InputStream piece = InputStream.nullInputStream();

          @Override
          public int read(byte[] into, int at, int length) throws IOException {
            int count;
            while ((count = piece.read(into, at, length)) < 0 && rest.hasNext()) {
              piece.close();
              piece = rest.next().open(0);
            }
            return count;
          }

          @Override
          public int read() throws IOException {
            byte[] one = new byte[1];
            return readNBytes(one, 0, 1) == 0 ? -1 : one[0] & 255;
          }

          @Override
          public void close() throws IOException {
            piece.close();
          }
        };
    joined.skipNBytes(offset);
    return joined;
  }
}
