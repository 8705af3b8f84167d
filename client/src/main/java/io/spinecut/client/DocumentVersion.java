package io.spinecut.client;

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

  public long chunks() {
    return json.number("chunks");
  }
}
