package io.spinecut.cluster.backup;

import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.cluster.backup.proto.SavedDocument;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.proto.VersionSummary;
import io.spinecut.tree.error.SpinecutException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * What is where in a repository. Files with other names are never touched.
 *
 * <pre>
 * backups/ID            the index of a whole backup, which is written last
 * pending/ID            that of one which is running or was broken off
 * files/UPLOAD-FILE     a chunk or a manifest, shared by all backups that have it
 * </pre>
 */
record Layout(Repository repository) {
  static final String BACKUPS = "backups";
  static final String PENDING = "pending";
  static final String FILES = "files";

  private static final Pattern ID = Pattern.compile("[0-9]{8}T[0-9]{9}Z-[0-9a-f]{12}");

  /** It takes in what an interrupted write to a folder has left. */
  private static final Pattern FILE =
      Pattern.compile("[0-9a-f]{1,64}-(chunk|manifest)-[0-9]+-[0-9]+-[0-9a-f]{8}(\\.[0-9a-f]+)?");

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
  }

  /**
   * An ID is a time, four random digits and a tag. It sorts after the others, even if this clock is
   * behind.
   */
  static String nextId(NavigableMap<String, Long> others, Instant now, String tag) {
    String end = "-%04x%s".formatted(ThreadLocalRandom.current().nextInt(1 << 16), tag);
    String id = TIME.format(now) + end;
    if (others.isEmpty() || others.lastKey().compareTo(id) < 0) {
      return id;
    }
    String last = others.lastKey();
    Instant after = TIME.parse(last.substring(0, last.indexOf('-')), Instant::from).plusMillis(1);
    return TIME.format(after) + end;
  }

  static VersionSummary summary(SavedSegment segment) {
    return Envelope.unwrap(segment.getInfo().toByteArray(), VersionSummary.parser());
  }

  static Entry manifest(SavedSegment segment) {
    return new Entry(segment.getUpload(), FileName.parse(summary(segment).getManifestFile()));
  }

  static List<Entry> entries(List<SavedDocument> documents) {
    List<Entry> entries = new ArrayList<>();
    for (SavedDocument document : documents) {
      for (SavedSegment segment : document.getSegmentsList()) {
        entries.add(manifest(segment));
        for (String chunk : segment.getChunksList()) {
          entries.add(new Entry(segment.getUpload(), FileName.parse(chunk)));
        }
      }
    }
    return entries;
  }

  /** The length of each index in a folder, by ID, oldest first. */
  NavigableMap<String, Long> indexes(String folder) {
    var found = new TreeMap<>(repository.list(folder, ""));
    found.keySet().removeIf(id -> !ID.matcher(id).matches());
    return found;
  }

  /** The length of each stored file, by name. It asks in parts, so that no reply is too large. */
  Map<String, Long> files() {
    List<String> digits = IntStream.range(0, 16).mapToObj(Integer::toHexString).toList();
    Map<String, Long> found = new HashMap<>();
    Concurrency.system().map(digits, 4, it -> repository.list(FILES, it)).forEach(found::putAll);
    found.keySet().removeIf(name -> !FILE.matcher(name).matches());
    return found;
  }

  /** The whole backup with this ID, or the newest if the ID is empty. */
  BackupIndex choose(String id) {
    NavigableMap<String, Long> whole = indexes(BACKUPS);
    if (whole.isEmpty() || (!id.isEmpty() && !whole.containsKey(id))) {
      throw new SpinecutException(
          SpinecutException.Kind.NOT_FOUND,
          "NO_SUCH_BACKUP",
          whole.isEmpty()
              ? "No backup has been finished there: %s has no index."
                  .formatted(repository.show(BACKUPS + "/"))
              : "No whole backup there has this ID. The newest is %s.".formatted(whole.lastKey()));
    }
    String chosen = id.isEmpty() ? whole.lastKey() : id;
    return read(BACKUPS, chosen, whole.getOrDefault(chosen, 0L));
  }

  BackupIndex read(String folder, String id, long length) {
    String path = folder + "/" + id;
    BackupIndex index = IndexFile.parse(repository.show(path), repository.read(path, length));
    if (!index.getId().equals(id)) {
      throw Damage.damaged(repository.show(path));
    }
    return index;
  }

  /** Refuses unless each is there, with its length. */
  void requirePresent(List<Entry> entries) {
    Map<String, Long> present = files();
    for (Entry entry : entries) {
      Long length = present.get(entry.name());
      if (length == null) {
        throw Damage.missing(repository.show(entry.path()));
      }
      if (length != entry.file.length()) {
        throw Damage.damaged(repository.show(entry.path()));
      }
    }
  }
}
