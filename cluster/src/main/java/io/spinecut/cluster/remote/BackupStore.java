package io.spinecut.cluster.remote;

import com.google.common.io.ByteSource;
import io.spinecut.cluster.backup.proto.ObjectList;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A worker's only way to the objects of a backup. It reads the settings at each call. Their list of
 * prefixes is apart from that for sources, which are never written.
 */
public final class BackupStore {
  private final Path settingsFile;
  private final Duration timeout;
  private final Patience patience;
  private @Nullable RemoteSettings settings;
  private @Nullable ObjectStore store;

  /** The store may be silent, or fail on end, for {@code timeout}. */
  public BackupStore(Path settingsFile, Duration timeout) {
    this.settingsFile = settingsFile;
    this.timeout = timeout;
    this.patience = new Patience(timeout, () -> {});
  }

  /**
   * One page of the objects whose URL starts so and has no further slash.
   *
   * @param page empty for the first
   */
  public ObjectList list(String start, String page) {
    return patience.persist(start, () -> store(start).listPage(start, page));
  }

  /** At most so many bytes from an offset. Empty if there is no such object. */
  public Optional<byte[]> read(String url, long offset, int most) {
    try {
      return Optional.of(patience.persist(url, () -> readOnce(url, offset, most)));
    } catch (SpinecutException e) {
      if (e.code().equals(RemoteFiles.CHANGED)) {
        // The range starts past the end.
        return Optional.of(new byte[0]);
      }
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private byte[] readOnce(String url, long offset, int most) throws IOException {
    Reply reply = store(url).open(url, offset);
    try (InputStream body = reply.body()) {
      long length = reply.file().getBytes();
      if (reply.start() > offset) {
        throw new Server.Busy("the server sent another range");
      }
      if (length >= 0 && offset >= length) {
        return new byte[0];
      }
      body.skipNBytes(offset - reply.start());
      if (length < 0) {
        return body.readNBytes(most);
      }
      byte[] content = new byte[(int) Math.min(length - offset, most)];
      if (body.readNBytes(content, 0, content.length) < content.length) {
        throw new Server.Busy("the reply breaks off");
      }
      return content;
    }
  }

  /** The object appears whole or not at all. */
  public void write(String url, ByteSource content) {
    patience.persist(url, () -> store(url).put(url, content));
  }

  /** Does nothing if there is no such object. Some stores answer that with 404. */
  public void delete(String url) {
    try {
      patience.persist(url, () -> store(url).delete(url));
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
    }
  }

  private synchronized ObjectStore store(String url) {
    var now = new RemoteSettings(settingsFile);
    List<String> allowed = now.get(RemoteSettings.BACKUPS).stream().toList();
    Prefixes.parse(RemoteSettings.BACKUPS, allowed).require(url);
    if (store == null || settings == null || !settings.isSameAs(now)) {
      settings = now;
      store = new ObjectStore(now, timeout);
    }
    return store;
  }
}
