package io.spinecut.cluster.remote;

import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One protocol. An {@link IOException} is worth another try, and any other failure is final. */
interface Server {
  /**
   * A file as it is now, and its bytes.
   *
   * @param start where the body starts, which is 0 if the server gives no ranges
   */
  record Reply(RemoteFile file, long start, InputStream body) {
    private static final Pattern RANGE =
        Pattern.compile("bytes (\\d{1,18})-\\d+/(?:(\\d{1,18})|\\*)");

    static Reply of(
        String url, String tag, long length, @Nullable String contentRange, InputStream body)
        throws IOException {
      Matcher range = RANGE.matcher(String.valueOf(contentRange));
      if (contentRange != null && !range.matches()) {
        body.close();
        throw new Busy("the server sent a malformed Content-Range");
      }
      var file = RemoteFile.newBuilder().setUrl(url).setTag(tag);
      return range.matches()
          ? new Reply(
              file.setBytes(Long.parseLong(Objects.requireNonNullElse(range.group(2), "-1")))
                  .build(),
              Long.parseLong(range.group(1)),
              body)
          : new Reply(file.setBytes(length).build(), 0, body);
    }
  }

  /** A reply that may be different next time. Unlike a library's, its message has no URL. */
  final class Busy extends IOException {
    private static final long serialVersionUID = 1;

    Busy(String message) {
      super(message);
    }
  }

  /** The files that a source names, in order. It stops once there are more than {@code most}. */
  List<RemoteFile> list(String source, int most, Patience patience);

  Reply open(String url, long offset) throws IOException;

  /** What to throw for an HTTP status, unless this throws it. */
  static IOException failure(String url, int status) {
    String answer = "the server answered " + status;
    if (status >= 500 || status == 408 || status == 429) {
      return new Busy(answer);
    }
    if (status == 416) {
      throw RemoteFiles.changed(url);
    }
    String name = RemoteFiles.name(url);
    throw status == 404 || status == 410
        ? new SpinecutException(
            SpinecutException.Kind.NOT_FOUND, "NO_SUCH_SOURCE", name + " doesn't exist")
        : new SpinecutException(
            SpinecutException.Kind.CONFLICT,
            "SOURCE_REFUSED",
            name
                + ": "
                + answer
                + (url.startsWith("s3:") ? "; check the workers' keys and region" : ""));
  }
}
