package io.spinecut.client;

import java.util.List;
import java.util.Optional;

/** What a backup, a check or a restore has covered. {@code json} has all of the reply. */
public record BackupSummary(JsonObject json) {
  /** The backup's ID. */
  public String id() {
    return json.text("backup");
  }

  public long documents() {
    return json.number("documents");
  }

  public long versions() {
    return json.number("versions");
  }

  /** Of all of its files, copied or not. */
  public long bytes() {
    return json.number("bytes");
  }

  public long copiedBytes() {
    return json.number("copiedBytes");
  }

  /** The IDs of the whole backups in the target, oldest first. Empty after a restore. */
  public List<String> backups() {
    return json.texts("backups");
  }

  /** The new version, if one document was restored. */
  public Optional<DocumentVersion> restored() {
    return json.has("restored")
        ? Optional.of(new DocumentVersion(json.object("restored")))
        : Optional.empty();
  }
}
