package io.spinecut.cluster.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.security.Caller;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;

/** Reads and checks the parts of a request. */
final class Requests {
  static final int MAX_BODY_BYTES = 256 << 10;

  /** The field with the values of a query's external variables. */
  static final String PARAMETERS = "parameters";

  /** For a body that may have that field, with room for quotes, commas and escapes. */
  static final int MAX_BODY_BYTES_WITH_PARAMETERS = 8 << 20;

  /** About what a byte of a list of ids takes once it is a tree. */
  private static final long TREE_BYTES = 10;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,19}");
  private static final Pattern EMPTY_BODY = Pattern.compile("\\s*(\\{\\s*}\\s*)?");
  private static final int PEEKED_BYTES = 4 << 10;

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

  /** One that the caller's token is not for seems not to exist. */
  static String document(String name, Caller caller) {
    if (!caller.sees(name("a document's name", name))) {
      throw Refusals.noSuchDocument(name);
    }
    return name;
  }

  /** The name under which the caller would store a version. */
  static String documentToStore(String name, Caller caller) {
    if (!caller.mayChange(name("a document's name", name))) {
      throw new SpinecutException(
          SpinecutException.Kind.FORBIDDEN,
          "NAME_NOT_ALLOWED",
          caller.writes().isEmpty()
              ? "your token is only for the documents '" + caller.documents() + "'"
              : "your token may change only the documents '" + caller.writes() + "'");
    }
    return name;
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

  /** Each value of a query parameter that may be repeated. */
  static List<String> repeated(Context context, String name) {
    return parameters(context).getValuesOrEmpty(name);
  }

  /** For a request that would do harm if a misspelt parameter were taken for an absent one. */
  static void allowOnly(Context context, String... allowed) {
    for (String name : parameters(context).getNames()) {
      if (!List.of(allowed).contains(name)) {
        throw bad("unknown parameter '" + name + "'; expected " + String.join(", ", allowed));
      }
    }
  }

  /** For a request that would do harm if its body were passed over. This reads only its start. */
  static void allowNoBody(Context context) throws IOException {
    byte[] start = context.bodyInputStream().readNBytes(PEEKED_BYTES);
    if (!EMPTY_BODY.matcher(new String(start, US_ASCII)).matches()) {
      throw bad("this request takes no body; give its parameters in the URL");
    }
  }

  /** The field that names one version of a document. In the URL it is refused, not passed over. */
  static long versionOrLatest(Context context, JsonNode body) {
    if (parameter(context, "version").isPresent()) {
      throw bad("'version' goes in this request's body, not in its URL");
    }
    return number(body, "version", 1, Long.MAX_VALUE).orElse(Conventions.LATEST);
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
    // Nineteen digits that are too much for a long come out negative.
    long number = NUMBER.matcher(value).matches() ? Long.parseUnsignedLong(value) : -1;
    return inRange(parameter, number, 0, most);
  }

  /** A query parameter that is "true" or "false", and false if it isn't there. */
  static boolean flag(Context context, String parameter) {
    return flag(context, parameter, false);
  }

  static boolean flag(Context context, String parameter, boolean absent) {
    String value = parameter(context, parameter).orElse(Boolean.toString(absent));
    if (!value.equals("true") && !value.equals("false")) {
      throw bad("'" + parameter + "' is true or false");
    }
    return value.equals("true");
  }

  /** The body, which must be a JSON object with no fields but these. */
  static JsonNode body(Context context, String... fields) throws IOException {
    // A report has the names of a table's columns.
    List<String> large = List.of(PARAMETERS, SkippedJson.MEMBER, BackupRoutes.ANSWERS);
    int most =
        large.stream().anyMatch(List.of(fields)::contains)
            ? MAX_BODY_BYTES_WITH_PARAMETERS
            : MAX_BODY_BYTES;
    byte[] bytes = read(context, most);
    Heap.expect(TREE_BYTES * bytes.length);
    JsonNode body;
    try {
      body = Json.MAPPER.readTree(bytes);
    } catch (StreamConstraintsException e) {
      throw bad("the body is past a limit: " + e.getOriginalMessage());
    } catch (JsonProcessingException e) {
      throw bad("the body is not JSON: " + e.getOriginalMessage());
    } catch (NumberFormatException e) {
      throw SpinecutException.invalid(
          "TOO_MANY_DIGITS", "the exponent of a number in the body is too large");
    }
    if (!body.isObject()) {
      throw bad("the body must be a JSON object");
    }
    if (bytes.length > MAX_BODY_BYTES && large.stream().noneMatch(body::has)) {
      throw tooLarge();
    }
    for (var field : body.properties()) {
      if (!List.of(fields).contains(field.getKey())) {
        throw bad("unknown field '" + field.getKey() + "'; expected " + String.join(", ", fields));
      }
    }
    return body;
  }

  /** Reserves heap as the bytes arrive, so that many large bodies at once can't fill it. */
  private static byte[] read(Context context, int most) throws IOException {
    long reserved = declaredBytes(context);
    reserve(context, reserved);
    InputStream in = context.bodyInputStream();
    var bytes = new ByteArrayOutputStream();
    for (byte[] part = in.readNBytes(MAX_BODY_BYTES);
        part.length > 0;
        part = in.readNBytes(MAX_BODY_BYTES)) {
      if (bytes.size() + part.length > most) {
        throw tooLarge();
      }
      if (bytes.size() + part.length > reserved) {
        reserve(context, part.length);
        reserved += part.length;
      }
      Heap.expect(2L * (bytes.size() + part.length));
      bytes.writeBytes(part);
    }
    return bytes.toByteArray();
  }

  /** What a JSON body says that it takes, or 0 if it doesn't say or is past the limit anyway. */
  static long declaredBytes(Context context) {
    return declaredBytes(context.req().getContentLengthLong());
  }

  static long declaredBytes(long contentLength) {
    return contentLength > MAX_BODY_BYTES_WITH_PARAMETERS ? 0 : Math.max(0, contentLength);
  }

  private static void reserve(Context context, long bytes) throws IOException {
    try {
      Intake.reserveBody(context, bytes);
    } catch (SpinecutException full) {
      // A client that is still sending would see a broken connection instead.
      var _ = context.bodyInputStream().skip(MAX_BODY_BYTES_WITH_PARAMETERS);
      throw full;
    }
  }

  /** The values of a query's external variables, if it has any. */
  static Parameters queryParameters(JsonNode body) {
    if (!body.hasNonNull(PARAMETERS)) {
      return Parameters.NONE;
    }
    if (!body.path(PARAMETERS).isObject()) {
      throw bad("'" + PARAMETERS + "' must be an object of names and values");
    }
    return Parameters.of(
        Json.MAPPER.convertValue(
            body.path(PARAMETERS), new TypeReference<Map<String, Object>>() {}));
  }

  /** A required string field. */
  static String text(JsonNode body, String field) {
    if (!body.path(field).isTextual()) {
      throw bad("'" + field + "' must be a string");
    }
    return body.path(field).textValue();
  }

  /** An optional field with a list of strings. */
  static List<String> texts(JsonNode body, String field) {
    JsonNode list = body.path(field);
    if (body.hasNonNull(field)
        && !(list.isArray() && list.valueStream().allMatch(JsonNode::isTextual))) {
      throw bad("'" + field + "' must be a list of strings");
    }
    return list.valueStream().map(JsonNode::textValue).toList();
  }

  /** A Boolean field, which is false if it isn't there. */
  static boolean flag(JsonNode body, String field) {
    if (body.hasNonNull(field) && !body.path(field).isBoolean()) {
      throw bad("'" + field + "' is true or false");
    }
    return body.path(field).booleanValue();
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

  private static SpinecutException tooLarge() {
    return SpinecutException.invalid(
        "REQUEST_TOO_LARGE",
        "a JSON body has at most %d bytes, or %d with a query's parameters"
            .formatted(MAX_BODY_BYTES, MAX_BODY_BYTES_WITH_PARAMETERS));
  }

  private static SpinecutException bad(String message) {
    return SpinecutException.invalid("BAD_REQUEST", message);
  }

  /**
   * Jetty doesn't read a connection between a request's body and its reply, so this does. What it
   * finds may be an unread body or the start of a next request, which the client then has to send
   * again. The connection's end lies behind all of that, so one that sends too much counts as gone.
   */
  static boolean hasHungUp(Context context) {
    EndPoint connection =
        ServletContextRequest.getServletContextRequest(context.req())
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint();
    try {
      ByteBuffer dropped = BufferUtil.allocate(PEEKED_BYTES);
      for (long bytes = 0; bytes <= MAX_BODY_BYTES; BufferUtil.clear(dropped)) {
        int read = connection.fill(dropped);
        if (read <= 0) {
          return read < 0;
        }
        context.header("Connection", "close");
        bytes += read;
      }
      return true;
    } catch (IOException reset) {
      return true;
    }
  }
}
