package io.spinecut.cluster.remote;

import static java.util.stream.Collectors.toMap;

import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.tree.error.SpinecutException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  /** The length of each object whose URL starts so and has no further slash. */
  public Map<String, Long> list(String start) {
    return store(start).list(start + "*", Integer.MAX_VALUE, patience).stream()
        .collect(toMap(RemoteFile::getUrl, RemoteFile::getBytes, (first, _) -> first));
  }

  /** Empty if there is no such object. Of a longer one, only {@code most} bytes are read. */
  public Optional<byte[]> read(String url, int most) {
    try {
      return Optional.of(
          patience.persist(
              url,
              () -> {
                Reply reply = store(url).open(url, 0);
                try (InputStream body = reply.body()) {
                  byte[] content = new byte[Math.clamp(reply.file().getBytes(), 0, most)];
                  if (body.readNBytes(content, 0, content.length) < content.length) {
                    throw new Server.Busy("the reply breaks off");
                  }
                  return content;
                }
              }));
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** The object appears whole or not at all. */
  public void write(String url, byte[] content) {
    patience.persist(url, () -> store(url).put(url, content));
  }

  public void delete(String url) {
    patience.persist(url, () -> store(url).delete(url));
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
