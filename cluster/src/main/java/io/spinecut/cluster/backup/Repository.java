package io.spinecut.cluster.backup;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/**
 * The place where backups are kept, as a coordinator reaches it. Paths are those of {@link Layout}.
 * A file appears whole or not at all. Reading a stored file that is missing or damaged throws
 * {@code BAD_BACKUP}.
 */
interface Repository {
  /** Visits the name and length of each file in a folder whose name starts so. It may lag. */
  void list(String folder, String start, ObjLongConsumer<String> visitor);

  /** So many bytes, or fewer at the file's end. Empty if there is no such file. */
  Optional<byte[]> read(String path, long offset, int length);

  /** A stored file, which is checked. */
  default byte[] read(String path, FileName file) {
    byte[] content =
        read(path, 0, Math.toIntExact(file.length())).orElseThrow(() -> Damage.missing(show(path)));
    return Damage.checked(show(path), file, content);
  }

  /** A file of any length, a block at a time. Empty if there is no such file. */
  default Optional<InputStream> open(String path) {
    return read(path, 0, Job.BLOCK_BYTES).map(first -> new BlockStream(this, path, first));
  }

  void write(String path, Spool content);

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
