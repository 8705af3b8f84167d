package io.spinecut.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One call of the HTTP API. It must be safe to repeat, since it may reach several coordinators. */
public final class Request {
  /** An export that sends back this header of its last reply goes on if its version is removed. */
  static final String RESUME = "Spinecut-Resume";

  /** A write that names its upload in this header stores nothing once that has ended. */
  static final String UPLOAD = "Spinecut-Upload";

  /** Opens a streamed body from its first byte, once for each attempt. */
  public interface Body {
    InputStream open() throws IOException;
  }

  final String method;
  final Map<String, String> headers = new ConcurrentHashMap<>();
  private final StringBuilder target = new StringBuilder();
  private char separator = '?';
  byte @Nullable [] bytes;
  @Nullable Body stream;
  boolean repeatable = true;
  boolean takesInvitation;
  @Nullable String finalCode;

  /** Of the upload that it works on. */
  @Nullable Activity activity;

  /** Whether the cluster may work on it for long, with nothing to show for that. */
  boolean worksUnseen;

  /** Who answered it last, and so is asked first if it is sent again. */
  @Nullable Endpoint answeredBy;

  /** The version that its last download was of, or 0. */
  long answeredVersion;

  /** That download's {@link #RESUME} header. */
  @Nullable String answeredResume;

  /** A request for /v1/SEGMENT/SEGMENT...; the segments are escaped here. */
  public Request(String method, String... segments) {
    this.method = method;
    target.append("/v1");
    for (String segment : segments) {
      if (segment.isEmpty() || segment.equals(".") || segment.equals("..")) {
        throw new ApiException(0, "BAD_NAME", "'" + segment + "' can't be a name", false, null);
      }
      target.append('/').append(escape(segment));
    }
  }

  /** Adds a query parameter, unless its value is null. */
  public Request parameter(String name, @Nullable Object value) {
    if (value != null) {
      target.append(separator).append(name).append('=').append(escape(value.toString()));
      separator = '&';
    }
    return this;
  }

  /** Adds a header, unless its value is null. */
  public Request header(String name, @Nullable Object value) {
    if (value != null) {
      if (value.toString().chars().anyMatch(Character::isISOControl)) {
        throw new ApiException(0, "BAD_NAME", name + " has a control character", false, null);
      }
      headers.put(name, value.toString());
    }
    return this;
  }

  public Request json(Map<String, ?> members) {
    bytes = JsonObject.write(members).getBytes(UTF_8);
    return header("Content-Type", "application/json");
  }

  public Request bytes(byte[] body) {
    bytes = body;
    return header("Content-Type", "application/octet-stream");
  }

  /** Streams the body, to one coordinator at a time. */
  public Request stream(Body body) {
    stream = body;
    return header("Content-Type", "application/octet-stream");
  }

  /** Gives up, where others would retry, once a coordinator has accepted the connection. */
  public Request once() {
    repeatable = false;
    return this;
  }

  /** Gives up at once on a retryable error with this code. */
  Request unless(String code) {
    finalCode = code;
    return this;
  }

  /** Goes first to a coordinator that has asked for the next query. */
  Request whereInvited() {
    takesInvitation = true;
    return this;
  }

  /** The same method, target, headers and bytes, to which more can be added. */
  Request copy() {
    Request copy = new Request(method);
    copy.target.replace(0, copy.target.length(), target());
    copy.separator = separator;
    copy.headers.putAll(headers);
    copy.bytes = bytes;
    return copy;
  }

  /** A copy whose body, a JSON object that has members, ends in one more. */
  Request withMember(String name, long value) {
    String json = new String(Objects.requireNonNull(bytes), UTF_8);
    Request copy = copy();
    copy.bytes =
        (json.substring(0, json.lastIndexOf('}')) + ",\"" + name + "\":" + value + "}")
            .getBytes(UTF_8);
    return copy;
  }

  String target() {
    return target.toString();
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
