package io.spinecut.client;

import java.util.Optional;

/** What an update has changed, or would. {@code json} has every member of the reply. */
public record UpdateResult(JsonObject json) {
  /** How many nodes it named for deletion, without those inside them. */
  public long deleted() {
    return json.number("deleted");
  }

  /** How many it gave a value. */
  public long replaced() {
    return json.number("replaced");
  }

  /** The version in which it chose them. */
  public long sourceVersion() {
    return json.number("sourceVersion");
  }

  /** The new version, unless it was a dry run. */
  public Optional<DocumentVersion> saved() {
    return json.has("version") ? Optional.of(new DocumentVersion(json)) : Optional.empty();
  }
}
