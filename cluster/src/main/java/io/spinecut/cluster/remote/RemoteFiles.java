package io.spinecut.cluster.remote;

import io.spinecut.cluster.ingest.proto.ListTask;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's only way to a source. It reads the settings at each call, so a change needs no
 * restart.
 */
public final class RemoteFiles {
  /** The code for a server that kept failing, which is no fault of the worker's. */
  public static final String UNAVAILABLE = "SOURCE_UNAVAILABLE";

  static final String CHANGED = "SOURCE_CHANGED";

  private static final int MOST_FILES = 100_000;
  private static final int LISTS_AT_ONCE = 8;

  private final Path settingsFile;
  private final Duration timeout;
  private @Nullable RemoteSettings settings;
  private @Nullable Server store;
  private final Map<Prefixes, Server> web = new HashMap<>();

  /** A server may be silent, or fail on end, for {@code timeout}. */
  public RemoteFiles(Path settingsFile, Duration timeout) {
    this.settingsFile = settingsFile;
    this.timeout = timeout;
  }

  /** A URL as messages and the catalog have it: without its query, which may be a signature. */
  public static String name(String url) {
    return url.startsWith("s3:") ? url : url.replaceFirst("(?s)[?#].*", "");
  }

  /** The files of each source in turn. {@code fetched} is as for {@link #open}. */
  public List<RemoteFile> list(ListTask task, LongConsumer fetched) {
    List<String> sources = task.getSourcesList();
    String documents = task.getTokenDocuments();
    sources.forEach(source -> server(source, documents));
    var room = new AtomicInteger(MOST_FILES);
    return Concurrency.system()
        .map(sources, LISTS_AT_ONCE, source -> list(source, documents, room, fetched))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<RemoteFile> list(
      String source, String documents, AtomicInteger room, LongConsumer fetched) {
    Server server = server(source, documents);
    List<RemoteFile> found = server.list(source, Math.max(0, room.get()), patience(fetched));
    if (found.isEmpty()) {
      throw new SpinecutException(
          SpinecutException.Kind.NOT_FOUND, "NO_SUCH_SOURCE", "nothing matches " + source);
    }
    if (server instanceof ObjectStore objects) {
      Prefixes allowed = new RemoteSettings(settingsFile).prefixes(documents);
      objects.requireNoLogAround(source, found, allowed::allows, patience(fetched));
    }
    found.stream()
        .filter(file -> BackupNames.occurIn(file.getUrl()))
        .findFirst()
        .ifPresent(file -> server(file.getUrl(), documents));
    if (room.addAndGet(-found.size()) < 0) {
      throw SpinecutException.invalid(
          "TOO_MANY_SOURCES", "an ingest takes at most 100,000 files; add the rest with --append");
    }
    return found.stream()
        .map(file -> file.toBuilder().setTokenDocuments(documents).build())
        .toList();
  }

  /** Whether the file can be read from any byte without reading what comes before. */
  public boolean hasRanges(RemoteFile file) {
    String url = file.getUrl();
    return file.getBytes() > 1
        && !file.getWeak()
        && patience(_ -> {})
            .persist(
                url,
                () -> {
                  Reply reply =
                      server(url, file.getTokenDocuments()).open(url, file.getBytes() - 1);
                  reply.body().close();
                  return reply.start() > 0;
                });
  }

  /**
   * Reading throws a {@link SpinecutException} if the file has changed or stays out of reach.
   *
   * @param fetched hears the length of each read, and 0 before each try; it may throw
   */
  public InputStream open(RemoteFile file, long offset, LongConsumer fetched) {
    return new PinnedStream(
        () -> server(file.getUrl(), file.getTokenDocuments()),
        file,
        offset,
        patience(fetched),
        fetched);
  }

  private Patience patience(LongConsumer fetched) {
    return new Patience(timeout, () -> fetched.accept(0));
  }

  private synchronized Server server(String url, String tokenDocuments) {
    var now = new RemoteSettings(settingsFile);
    Prefixes prefixes = now.prefixes(tokenDocuments);
    prefixes.require(url);
    if (settings == null || !settings.isSameAs(now)) {
      settings = now;
      store = null;
      web.clear();
    }
    if (url.startsWith("s3:")) {
      store = store != null ? store : new ObjectStore(now, timeout);
      return store;
    }
    return web.computeIfAbsent(prefixes, _ -> new WebServer(now, prefixes, timeout));
  }

  static SpinecutException changed(String url) {
    return new SpinecutException(
        SpinecutException.Kind.CONFLICT,
        CHANGED,
        name(url) + " changed while it was read, so nothing is stored");
  }
}
