package io.spinecut.cluster.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.spinecut.tree.SpinecutException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;

/** Reads and checks the parts of a request. */
final class Requests {
  static final int MAX_BODY_BYTES = 256 << 10;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

  private Requests() {}

  /** Returns {@code value} if it can be a document's name, an ID or a user's name. */
  static String name(String what, String value) {
    if (!NAME.matcher(value).matches()) {
      throw SpinecutException.invalid(
          "BAD_NAME",
          what
              + " has 1 to 128 letters, digits, dots, dashes and underscores, and starts with a"
              + " letter or digit");
    }
    return value;
  }

  static String document(String name) {
    return name("a document's name", name);
  }

  /** The parameter that names one version of a document, if it is there. */
  static OptionalLong version(Context context) {
    OptionalLong version = number(context, "version", Long.MAX_VALUE);
    if (version.orElse(1) == 0) {
      throw bad("versions start at 1");
    }
    return version;
  }

  /** A query parameter, if it is there. */
  static Optional<String> parameter(Context context, String name) {
    List<String> values = parameters(context).getValuesOrEmpty(name);
    if (values.size() > 1) {
      throw bad("'" + name + "' is given more than once");
    }
    return values.stream().findFirst();
  }

  /** For a request that would do harm if a misspelt parameter were taken for an absent one. */
  static void allowOnly(Context context, String parameter) {
    for (String name : parameters(context).getNames()) {
      if (!name.equals(parameter)) {
        throw bad("unknown parameter '" + name + "'; expected " + parameter);
      }
    }
  }

  /** Javalin's own reading drops whatever it can't decode, without a word. */
  private static Fields parameters(Context context) {
    String query = Objects.requireNonNullElse(context.queryString(), "");
    Fields fields = new Fields(true);
    try {
      UrlEncoded.decodeUtf8To(query, 0, query.length(), fields);
    } catch (IllegalArgumentException e) {
      throw bad("the parameters are not percent-encoded UTF-8");
    }
    return fields;
  }

  /** A query parameter from 0 to {@code most}, if it is there. */
  static OptionalLong number(Context context, String parameter, long most) {
    String value = parameter(context, parameter).orElse(null);
    if (value == null) {
      return OptionalLong.empty();
    }
    return inRange(
        parameter, NUMBER.matcher(value).matches() ? Long.parseLong(value) : -1, 0, most);
  }

  /** A query parameter that is "true" or "false", and false if it isn't there. */
  static boolean flag(Context context, String parameter) {
    String value = parameter(context, parameter).orElse("false");
    if (!value.equals("true") && !value.equals("false")) {
      throw bad("'" + parameter + "' is true or false");
    }
    return value.equals("true");
  }

  /** The body, which must be a JSON object with no fields but these. */
  static JsonNode body(Context context, String... fields) throws IOException {
    byte[] bytes = context.bodyInputStream().readNBytes(MAX_BODY_BYTES + 1);
    if (bytes.length > MAX_BODY_BYTES) {
      throw SpinecutException.invalid(
          "REQUEST_TOO_LARGE", "a JSON body has at most " + MAX_BODY_BYTES + " bytes");
    }
    JsonNode body;
    try {
      body = Json.MAPPER.readTree(bytes);
    } catch (JsonProcessingException e) {
      throw bad("the body is not JSON: " + e.getOriginalMessage());
    }
    if (!body.isObject()) {
      throw bad("the body must be a JSON object");
    }
    for (var field : body.properties()) {
      if (!List.of(fields).contains(field.getKey())) {
        throw bad("unknown field '" + field.getKey() + "'; expected " + String.join(", ", fields));
      }
    }
    return body;
  }

  /** A required string field. */
  static String text(JsonNode body, String field) {
    if (!body.path(field).isTextual()) {
      throw bad("'" + field + "' must be a string");
    }
    return body.path(field).textValue();
  }

  /** An optional whole-number field. */
  static OptionalLong number(JsonNode body, String field, long least, long most) {
    if (!body.hasNonNull(field)) {
      return OptionalLong.empty();
    }
    JsonNode value = body.path(field);
    boolean whole = value.isIntegralNumber() && value.canConvertToLong();
    return inRange(field, whole ? value.longValue() : least - 1, least, most);
  }

  private static OptionalLong inRange(String name, long value, long least, long most) {
    if (value < least || value > most) {
      throw bad("'" + name + "' must be a whole number from " + least + " to " + most);
    }
    return OptionalLong.of(value);
  }

  private static SpinecutException bad(String message) {
    return SpinecutException.invalid("BAD_REQUEST", message);
  }
}
