package io.spinecut.cluster.backup;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.remote.BackupNames;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.proto.VersionSummary;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * What is where in a repository. Files with other names are never touched.
 *
 * <pre>
 * backups/ID            the index of a whole backup, which is written last
 * pending/ID            that of one which is running, was broken off, or is being dropped
 * files/UPLOAD-FILE     a chunk or a manifest, shared by all backups that have it
 * </pre>
 */
record Layout(Repository repository) {
  static final String BACKUPS = "backups";
  static final String PENDING = "pending";
  static final String FILES = "files";

  /** How many files are taken from an index at a time. */
  static final int FILES_AT_ONCE = 4_096;

  /** So few are asked for one by one, since a listing may be far longer. */
  private static final int FEW_FILES = 64;

  private static final int PROBES_AT_ONCE = 16;

  private static final Pattern ID = Pattern.compile(BackupNames.INDEX);

  /** What an interrupted write to a folder has left. */
  private static final Pattern TEMPORARY =
      Pattern.compile("(" + BackupNames.INDEX + "|" + BackupNames.FILE + ")\\.[0-9a-f]+");

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssSSS'Z'").withZone(ZoneOffset.UTC);

  /** One file of a backup. */
  record Entry(String upload, FileName file) {
    String name() {
      return upload + "-" + file;
    }

    String path() {
      return FILES + "/" + name();
    }

    /** Whether {@link Layout#files} has it, with its length. */
    boolean isIn(Fingerprints files) {
      return files.contains(name() + " " + file.length());
    }
  }

  /** An ID is a time and random digits. It sorts after the others, even if this clock is behind. */
  static String nextId(NavigableSet<String> others, Instant now) {
    String end = "-%012x".formatted(ThreadLocalRandom.current().nextLong(1L << 48));
    String id = TIME.format(now) + end;
    if (others.isEmpty() || others.last().compareTo(id) < 0) {
      return id;
    }
    String last = others.last();
    Instant after = TIME.parse(last.substring(0, last.indexOf('-')), Instant::from).plusMillis(1);
    return TIME.format(after) + end;
  }

  static VersionSummary summary(SavedSegment segment) {
    return Envelope.unwrap(segment.getInfo().toByteArray(), VersionSummary.parser());
  }

  static Entry manifest(SavedSegment segment) {
    return new Entry(segment.getUpload(), FileName.parse(summary(segment).getManifestFile()));
  }

  static Iterable<Entry> entries(Iterable<SavedSegment> segments) {
    return FluentIterable.from(segments)
        .transformAndConcat(segment ->
            Iterables.concat(
                List.of(manifest(segment)),
                Iterables.transform(
                    segment.getChunksList(),
                    chunk -> new Entry(segment.getUpload(), FileName.parse(chunk)))));
  }

  /** The IDs of the indexes that a listing of the folder shows, oldest first. */
  NavigableSet<String> indexes(String folder) {
    NavigableSet<String> found = new TreeSet<>();
    repository.list(folder, "", (name, _) -> found.add(name));
    found.removeIf(id -> !ID.matcher(id).matches());
    return found;
  }

  /** The same, with those of {@code likely} that are there though the listing lacks them. */
  NavigableSet<String> indexes(String folder, Set<String> likely) {
    NavigableSet<String> found = indexes(folder);
    List<String> unlisted = List.copyOf(Sets.difference(likely, found));
    Concurrency.system()
        .map(unlisted, PROBES_AT_ONCE, id -> Optional.of(id).filter(_ -> exists(folder, id)))
        .forEach(id -> id.ifPresent(found::add));
    return found;
  }

  boolean exists(String folder, String name) {
    return repository.read(folder + "/" + name, 0, 1).isPresent();
  }

  /** The stored files that a listing shows, for {@link Entry#isIn}. */
  Fingerprints files() {
    var found = new Fingerprints();
    list(FILES, (name, length) -> found.add(name + " " + length));
    return found;
  }

  /** The visitor gets paths, from several threads. */
  void forEachTemporary(String folder, Consumer<String> visitor) {
    list(
        folder,
        (name, _) -> {
          if (TEMPORARY.matcher(name).matches()) {
            visitor.accept(folder + "/" + name);
          }
        });
  }

  /** The pages of one listing come one after another, so several parts are listed at once. */
  private void list(String folder, ObjLongConsumer<String> visitor) {
    List<String> starts =
        folder.equals(FILES)
            ? IntStream.range(0, 16).mapToObj(Integer::toHexString).toList()
            : List.of("");
    Concurrency.system()
        .map(
            starts,
            4,
            start -> {
              repository.list(folder, start, visitor);
              return start;
            });
  }

  /** The whole backup with this ID, or the newest if the ID is empty. */
  Index choose(String id) {
    NavigableSet<String> whole = indexes(BACKUPS);
    String chosen = id.isEmpty() && !whole.isEmpty() ? whole.last() : id;
    return Optional.of(chosen)
        .filter(ID.asMatchPredicate())
        .flatMap(it -> read(BACKUPS, it))
        .orElseThrow(() ->
            Refusals.notFound(
                "NO_SUCH_BACKUP",
                whole.isEmpty()
                    ? "No backup has been finished there: %s has no index."
                        .formatted(repository.show(BACKUPS + "/"))
                    : "No whole backup there has this ID. The newest is %s."
                        .formatted(whole.last())));
  }

  /** From either folder, even while it moves from one to the other. */
  Optional<Index> find(String id) {
    return read(BACKUPS, id).or(() -> read(PENDING, id)).or(() -> read(BACKUPS, id));
  }

  Optional<Index> read(String folder, String id) {
    String path = folder + "/" + id;
    return repository.open(path).map(file -> IndexFile.read(id, repository.show(path), file));
  }

  void write(String folder, Index index) {
    try (var file = new Spool()) {
      IndexFile.write(index, file.appender());
      repository.write(folder + "/" + index.id, file);
    }
  }

  void delete(String folder, String id) {
    repository.delete(folder + "/" + id);
  }

  /** Refuses unless each file is there, with its length. A listing can only show that it is. */
  void requirePresent(Iterable<SavedSegment> segments) {
    Iterable<Entry> all = entries(segments);
    Fingerprints listed =
        Iterables.isEmpty(Iterables.skip(all, FEW_FILES)) ? new Fingerprints() : files();
    Iterable<Entry> unlisted = Iterables.filter(all, it -> !it.isIn(listed));
    for (List<Entry> part : Iterables.partition(unlisted, FILES_AT_ONCE)) {
      Concurrency.system().map(part, PROBES_AT_ONCE, this::requirePresent);
    }
  }

  private Entry requirePresent(Entry entry) {
    String shown = repository.show(entry.path());
    byte[] end =
        repository
            .read(entry.path(), entry.file.length() - 1, 2)
            .orElseThrow(() -> Damage.missing(shown));
    if (end.length != 1) {
      throw Damage.damaged(shown);
    }
    return entry;
  }
}
