package io.spinecut.cluster.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.query.syntax.Parameters;
import java.io.UncheckedIOException;
import java.util.Locale;

/** Builds and sends JSON replies. */
final class Json {
  static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxTokenCount(2L * Parameters.MAX_VALUES)
                          .build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private Json() {}

  static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  /** What every reply says about a version. */
  static ObjectNode of(Version version) {
    VersionInfo info = VersionInfo.of(version);
    ObjectNode json =
        object()
            .put("document", version.getDocument())
            .put("version", version.getNumber())
            .put("format", info.format())
            .put("nodes", info.nodes())
            .put("depth", info.depth())
            .put("chunks", info.chunks())
            .put("sourceBytes", info.sourceBytes())
            .put("storedBytes", info.storedBytes());
    if (version.getAppends() > 0) {
      json.put("appends", version.getAppends());
    }
    info.origin().ifPresent(origin -> put(origin, json));
    if (info.skipped().count() > 0) {
      json.set(SkippedJson.MEMBER, MAPPER.valueToTree(SkippedJson.write(info.skipped())));
    }
    return json;
  }

  static ObjectNode put(Origin origin, ObjectNode json) {
    json.put("sourceVersion", origin.getSourceVersion());
    if (origin.hasDeleted()) {
      return json.put("deleted", origin.getDeleted()).put("replaced", origin.getReplaced());
    }
    json.put("rows", origin.getRows());
    return origin.hasOrphans() ? json.put("orphans", origin.getOrphans()) : json;
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static void reply(Context context, int status, JsonNode body) {
    context.status(status).contentType("application/json").result(bytes(body));
  }

  static byte[] bytes(JsonNode body) {
    try {
      return MAPPER.writeValueAsBytes(body);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
