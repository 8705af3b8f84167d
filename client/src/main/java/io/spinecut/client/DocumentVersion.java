package io.spinecut.client;

import java.util.Map;

/** One saved version of a document. {@code json} has every member of the reply. */
public record DocumentVersion(JsonObject json) {
  public String document() {
    return json.text("document");
  }

  public long version() {
    return json.number("version");
  }

  public long nodes() {
    return json.number("nodes");
  }

  public long depth() {
    return json.number("depth");
  }

  /**
   * Empty, or the {@code count}, the first one's {@code cause}, and where the {@code first} were.
   */
  public JsonObject skippedLines() {
    return json.has("skippedLines") ? json.object("skippedLines") : JsonObject.EMPTY;
  }

  /** In the reply to an ingest of CSV: each column's type, unless it has only nulls. */
  public Map<String, String> columns() {
    return json.object("columns").asTexts();
  }

  /** How many rows of another document it was made from, or 0. */
  public long rows() {
    return json.count("rows");
  }

  /** How many of its nested rows named a parent that wasn't there. */
  public long orphans() {
    return json.count("orphans");
  }

  public long chunks() {
    return json.number("chunks");
  }
}
