package io.spinecut.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Recipe;

/** An acknowledged version, as its acknowledgement described it. */
public record Saved(
    String document, long version, String key, Recipe recipe, int chunks, long storedBytes) {
  static Saved of(String document, String key, Recipe recipe, Reply reply) {
    JsonNode body = reply.body();
    return new Saved(
        document,
        reply.version(),
        key,
        recipe,
        body.path("chunks").asInt(),
        body.path("storedBytes").asLong());
  }

  @Override
  public String toString() {
    return document + " version " + version;
  }
}
