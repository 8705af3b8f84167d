package io.spinecut.cluster.backup;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import java.util.List;
import java.util.Map;

/**
 * The place where backups are kept, as a coordinator reaches it. Paths are those of {@link Layout}.
 * A file appears whole or not at all. Reading one that is missing or damaged throws {@code
 * BAD_BACKUP}.
 */
interface Repository {
  /** The length of each file in a folder whose name starts so, by name. */
  Map<String, Long> list(String folder, String start);

  byte[] read(String path, long length);

  void write(String path, byte[] content);

  /** Does nothing if there is no such file. */
  void delete(String path);

  /** Copies a stored file here from one of the workers that have it. */
  void save(String path, FileName file, List<Source> sources);

  /** Copies it back onto a worker. */
  void load(String path, FileName file, Member worker, Target target);

  /** Reads it through. */
  void check(String path, FileName file);

  /** A path as the user would look for it. */
  String show(String path);
}
