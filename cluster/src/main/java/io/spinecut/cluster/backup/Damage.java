package io.spinecut.cluster.backup;

import io.spinecut.cluster.storage.FileName;
import io.spinecut.tree.error.SpinecutException;

/** The refusals of a backup that is not whole. Each names the file. */
final class Damage {
  static final String CODE = "BAD_BACKUP";

  private Damage() {}

  static SpinecutException missing(String shown) {
    return SpinecutException.invalid(
        CODE,
        "The backup is incomplete: %s is missing. Put it back, choose another with --backup, or back up again while the cluster has the data."
            .formatted(shown));
  }

  static SpinecutException damaged(String shown) {
    return SpinecutException.invalid(
        CODE,
        "The backup is damaged: %s has changed. Put it back, choose another with --backup, or delete it and back up again while the cluster has the data."
            .formatted(shown));
  }

  /** Returns the content if it is what the name says. */
  static byte[] checked(String shown, FileName file, byte[] content) {
    if (!FileName.of(file.kind(), file.number(), content).equals(file)) {
      throw damaged(shown);
    }
    return content;
  }
}
