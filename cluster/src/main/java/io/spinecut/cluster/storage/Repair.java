package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import java.util.List;
import java.util.OptionalLong;

/**
 * Files of any kind that a worker is to copy.
 *
 * @param copies on how many machines they are in sight
 * @param groupDigest present for a placement's group, whose holding is to have no other file
 */
record Repair(
    Member worker,
    Holding holding,
    List<FileName> files,
    List<Source> sources,
    long copies,
    OptionalLong groupDigest) {
  Target target() {
    return Holdings.target(worker.getDiskId(), holding);
  }

  long bytes() {
    return files.stream().mapToLong(FileName::length).sum();
  }

  boolean isOfGroup() {
    return groupDigest.isPresent();
  }
}
