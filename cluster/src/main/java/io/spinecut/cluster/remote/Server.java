package io.spinecut.cluster.remote;

import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.List;

/** One protocol. An {@link IOException} is worth another try, and any other failure is final. */
interface Server {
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

  /**
   * One file. It asks by GET, since a signed URL is good for one method only, and nothing shows
   * that a reply to HEAD is whole.
   */
  default RemoteFile find(String url, Patience patience) {
    return patience.persist(
        url,
        () -> {
          Reply reply = open(url, 0);
          reply.body().close();
          return reply.file();
        });
  }

  /** What to throw for an HTTP status, unless this throws it. */
  static IOException failure(String url, int status) {
    String answer = "the server answered " + status;
    // A status line that is cut short has fewer digits.
    if (status < 200 || status >= 500 || status == 408 || status == 429) {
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
