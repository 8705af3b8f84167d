package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.JsonSchema;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import io.spinecut.cluster.api.ApiServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The OpenAPI description, made strict: a field that it doesn't list is a mismatch too. */
final class OpenApi {
  private static final JsonNode DOCUMENT = load();
  private static final Map<JsonNode, JsonSchema> SCHEMAS = new ConcurrentHashMap<>();

  private OpenApi() {}

  /** "METHOD path role" for each operation. */
  static List<String> operations() {
    List<String> operations = new ArrayList<>();
    for (var path : DOCUMENT.path("paths").properties()) {
      for (var method : path.getValue().properties()) {
        String role = method.getValue().path("x-role").asText("none");
        operations.add(method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey() + " " + role);
      }
    }
    return operations;
  }

  static void check(String method, String path, ApiUser.Reply reply) {
    JsonNode response = DOCUMENT.at("/components/responses/Error");
    if (reply.status() < 400) {
      response = DOCUMENT.path("none");
      for (var described : DOCUMENT.path("paths").properties()) {
        JsonNode operation = described.getValue().path(method.toLowerCase(Locale.ROOT));
        if (!operation.isMissingNode()
            && path.matches(described.getKey().replaceAll("\\{\\w+}", "[^/]+"))) {
          response = operation.path("responses").path(Integer.toString(reply.status()));
        }
      }
    }
    String what = method + " " + path + " -> " + reply;
    assertThat(response.isMissingNode()).as("undescribed: " + what).isFalse();
    JsonNode schema = response.at("/content/application~1json/schema");
    if (!schema.isMissingNode()) {
      assertThat(SCHEMAS.computeIfAbsent(schema, OpenApi::compile).validate(reply.json()))
          .as(what)
          .isEmpty();
    }
  }

  private static JsonSchema compile(JsonNode schema) {
    ObjectNode root = schema.deepCopy();
    root.set("$defs", DOCUMENT.at("/components/schemas"));
    return JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
        .getSchema(root.toString().replace("#/components/schemas/", "#/$defs/"));
  }

  private static JsonNode load() {
    try (InputStream in = ApiServer.class.getResourceAsStream("openapi.json")) {
      JsonNode document = ApiUser.MAPPER.readTree(in);
      close(document);
      return document;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void close(JsonNode node) {
    node.forEach(OpenApi::close);
    if (node instanceof ObjectNode object && object.has("properties")) {
      object.put("additionalProperties", false);
    }
  }
}
