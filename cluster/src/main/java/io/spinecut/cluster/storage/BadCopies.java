package io.spinecut.cluster.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files that still have their names on a disk, but don't count as copies. It is in memory,
 * since such a disk may take no change. After a restart the scrub finds them again.
 */
final class BadCopies {
  enum Fault {
    /** That may pass, as a want of file descriptors does, so the file is left alone and retried. */
    UNOPENED,
    /** It failed a check, and could not be renamed. */
    CORRUPT
  }

  private final Map<String, Fault> faults = new ConcurrentHashMap<>();

  /** Returns whether that is news. A corrupt file stays corrupt when it can't be opened. */
  boolean add(String path, Fault fault) {
    return fault == Fault.CORRUPT
        ? faults.put(path, fault) != fault
        : faults.putIfAbsent(path, fault) == null;
  }

  boolean contains(String path) {
    return faults.containsKey(path);
  }

  boolean isCorrupt(String path) {
    return faults.get(path) == Fault.CORRUPT;
  }

  List<String> unopened() {
    return faults.keySet().stream().filter(path -> !isCorrupt(path)).sorted().toList();
  }

  void opened(String path) {
    faults.remove(path, Fault.UNOPENED);
  }

  /** The file has passed a whole check, or has been replaced, renamed or deleted. */
  void remove(String path) {
    faults.remove(path);
  }
}
