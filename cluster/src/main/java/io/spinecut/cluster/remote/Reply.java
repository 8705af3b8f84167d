package io.spinecut.cluster.remote;

import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.eclipse.jetty.http.HttpDateTime;

/**
 * A file as it is now, and its bytes. The body's end can be told from a broken connection.
 *
 * @param start where the body starts, which is 0 if the server gives no ranges
 * @param isPart whether the body may end before the file does
 */
record Reply(RemoteFile file, long start, boolean isPart, InputStream body) {
  private static final Pattern RANGE =
      Pattern.compile("bytes (\\d{1,18})-\\d+/(?:(\\d{1,18})|\\*)");

  /** Takes over the body. {@code headers} gives an empty text for one that is absent. */
  static Reply of(String url, int status, UnaryOperator<String> headers, InputStream body)
      throws IOException {
    try {
      return checked(url, status, headers, new PushbackInputStream(body));
    } catch (IOException | RuntimeException e) {
      IOUtils.closeQuietly(body);
      throw e;
    }
  }

  private static Reply checked(
      String url, int status, UnaryOperator<String> headers, PushbackInputStream body)
      throws IOException {
    boolean inChunks = headers.apply("Transfer-Encoding").equalsIgnoreCase("chunked");
    String stated = headers.apply("Content-Length");
    long length = !inChunks && stated.matches("\\d{1,18}") ? Long.parseLong(stated) : -1;
    // The JDK takes a broken connection for the headers' end. What follows shows them whole.
    int first = body.read();
    if (first >= 0) {
      body.unread(first);
    } else if (length != 0 && !inChunks) {
      throw new Server.Busy("the reply breaks off");
    }
    if (length < 0 && !inChunks) {
      throw unfit(url, "has no Content-Length or chunks to show its end by");
    }
    if (headers.apply("Content-Encoding").matches("(?i)br|deflate|(x-)?compress")) {
      throw unfit(url, "has a Content-Encoding that isn't supported");
    }
    RemoteFile.Builder file = pinned(url, headers);
    String stretch = headers.apply("Content-Range");
    if (status != 206 && stretch.isEmpty()) {
      return new Reply(file.setBytes(length).build(), 0, false, body);
    }
    Matcher range = RANGE.matcher(stretch);
    if (!range.matches()) {
      throw new Server.Busy("the server sent a malformed Content-Range");
    }
    file.setBytes(range.group(2) == null ? -1 : Long.parseLong(range.group(2)));
    return new Reply(file.build(), Long.parseLong(range.group(1)), true, body);
  }

  private static RemoteFile.Builder pinned(String url, UnaryOperator<String> headers) {
    var file = RemoteFile.newBuilder().setUrl(url);
    String tag = headers.apply("ETag");
    if (!tag.isEmpty()) {
      return file.setTag(tag).setWeak(tag.startsWith("W/"));
    }
    String time = headers.apply("Last-Modified");
    if (time.isEmpty()) {
      throw unfit(url, "has no ETag or Last-Modified to show a change by");
    }
    // Within its second, the file can be written again under the same time.
    long written = HttpDateTime.parseToEpoch(time);
    return file.setTag(time)
        .setWeak(written < 0 || HttpDateTime.parseToEpoch(headers.apply("Date")) <= written);
  }

  static SpinecutException unfit(String url, String flaw) {
    return SpinecutException.invalid(
        "BAD_SOURCE", RemoteFiles.name(url) + " " + flaw + "; download it, and ingest the file");
  }
}
