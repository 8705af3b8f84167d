package io.spinecut.client;

import java.util.List;
import java.util.Optional;

/** A copy of a document's rows in the order of a key. {@code json} has all of the reply. */
public record Projection(JsonObject json) {
  public String id() {
    return json.text("id");
  }

  public String rows() {
    return json.text("rows");
  }

  public String key() {
    return json.text("key");
  }

  /** For the latest version: {@code pending}, {@code ready} or {@code failed}. */
  public String state() {
    return json.text("state");
  }

  /** Why the latest version can't have it. */
  public Optional<String> failure() {
    return json.optionalText("failure");
  }

  /** Paths from a row. */
  public List<String> columns() {
    return json.texts("columns");
  }

  /** Of one copy, or 0 before it is built. */
  public long storedBytes() {
    return json.count("storedBytes");
  }

  /** Whether the cluster chose it, and so may give it up. */
  public boolean isAutomatic() {
    return json.flag("automatic");
  }

  /** How long its newest build took, or 0 before it is built. */
  public long buildMillis() {
    return json.count("buildMillis");
  }

  /** How many queries have read it. */
  public long uses() {
    return json.count("uses");
  }
}
