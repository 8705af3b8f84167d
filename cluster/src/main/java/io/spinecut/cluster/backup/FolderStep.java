package io.spinecut.cluster.backup;

import com.google.protobuf.ByteString;

/** What a client is asked to do in its folder. docs/reference/backups.md states each. */
public sealed interface FolderStep {
  /** The first {@code limit} names after {@code after}, in the order of their bytes. */
  record ListFiles(String folder, String start, String after, int limit) implements FolderStep {}

  record Read(String path, long offset, int length) implements FolderStep {}

  /** Writes to the temporary file. After the last block, that is synced and gets the path. */
  record Write(String path, String temporary, long offset, ByteString data, boolean last)
      implements FolderStep {}

  record Delete(String path) implements FolderStep {}
}
