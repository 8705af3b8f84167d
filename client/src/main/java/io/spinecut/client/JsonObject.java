package io.spinecut.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A JSON object of the API, with typed access to its members, which keep their order. */
public record JsonObject(Map<String, ?> members) {
  public static final JsonObject EMPTY = new JsonObject(Map.of());

  private static final JSON CODEC =
      JSON.std.with(JSON.Feature.USE_BIG_DECIMAL_FOR_FLOATS, JSON.Feature.WRITE_NULL_PROPERTIES);

  /** Reads one object. */
  public static JsonObject parse(byte[] json) throws IOException {
    Map<String, Object> members = CODEC.mapFrom(json);
    if (members == null) {
      throw new IOException("expected a JSON object, found null");
    }
    return new JsonObject(members);
  }

  /** Reads exactly one value of any type, with exact numbers. */
  public static @Nullable Object parseValue(byte[] json) throws IOException {
    try (JsonParser parser = CODEC.createParser(json)) {
      if (parser.nextToken() == null) {
        throw new IOException("there is no value");
      }
      Object value = CODEC.anyFrom(parser);
      if (parser.nextToken() != null) {
        throw new IOException("more follows the first value");
      }
      return value;
    }
  }

  /** Wraps a member's or an array item's value, which must be an object. */
  @SuppressWarnings("unchecked") // JSON keys are strings.
  public static JsonObject of(Object value) {
    return new JsonObject((Map<String, ?>) value);
  }

  /** Writes maps, lists, strings, numbers and booleans as one line of JSON. */
  public static String write(Object value) {
    return write(CODEC, value);
  }

  private static String write(JSON codec, Object value) {
    try {
      return escapeHalves(codec.asString(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** UTF-8 has no bytes for half of a surrogate pair, and Java would put a question mark. */
  private static String escapeHalves(String json) {
    StringBuilder text = new StringBuilder(json.length());
    for (int at = 0; at < json.length(); ) {
      int point = json.codePointAt(at);
      if (Character.getType(point) == Character.SURROGATE) {
        text.append("\\u").append(Integer.toHexString(point));
      } else {
        text.appendCodePoint(point);
      }
      at += Character.charCount(point);
    }
    return text.toString();
  }

  /** Whether the member is there and isn't null. */
  public boolean has(String name) {
    return members.get(name) != null;
  }

  /** The value of a member that must be there. */
  public Object get(String name) {
    return Objects.requireNonNull(members.get(name), () -> "the JSON object lacks " + name);
  }

  public String text(String name) {
    return get(name).toString();
  }

  public Optional<String> optionalText(String name) {
    return has(name) ? Optional.of(text(name)) : Optional.empty();
  }

  public long number(String name) {
    return ((Number) get(name)).longValue();
  }

  /** A number, or 0 if it is absent. */
  public long count(String name) {
    return has(name) ? number(name) : 0;
  }

  /** A boolean, or false if it is absent. */
  public boolean flag(String name) {
    return has(name) && (Boolean) get(name);
  }

  /** An object, or an empty one if it is absent. */
  public JsonObject object(String name) {
    return has(name) ? of(get(name)) : EMPTY;
  }

  /** An array, or an empty one if it is absent. */
  public List<?> list(String name) {
    return has(name) ? (List<?>) get(name) : List.of();
  }

  public List<JsonObject> objects(String name) {
    return list(name).stream().map(JsonObject::of).toList();
  }

  public List<String> texts(String name) {
    return list(name).stream().map(String::valueOf).toList();
  }

  Map<String, String> asTexts() {
    Map<String, String> texts = new LinkedHashMap<>();
    members.keySet().forEach(name -> texts.put(name, text(name)));
    return texts;
  }

  public String toIndentedString() {
    return write(CODEC.with(JSON.Feature.PRETTY_PRINT_OUTPUT), members);
  }

  @Override
  public String toString() {
    return write(members);
  }
}
