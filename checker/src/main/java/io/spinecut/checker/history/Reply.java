package io.spinecut.checker.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * What came of one HTTP request.
 *
 * @param start when it was sent, in microseconds of the history's clock
 * @param status 0 if no reply came; the request may then still take effect, at any later time
 */
public record Reply(String coordinator, long start, long end, int status, JsonNode body) {
  public boolean succeeded() {
    return status == 200 || status == 201;
  }

  /** Whether sending the request again is the right response. */
  public boolean undecided() {
    return status == 0
        || status == 202
        || ((status == 429 || status == 503) && body.at("/error/retryable").asBoolean());
  }

  /** Such a change was not carried out, and never will be. */
  public boolean wasOvertaken() {
    return status == 409 && code().equals("REQUEST_OVERTAKEN");
  }

  public String code() {
    return body.at("/error/code").asText();
  }

  public String message() {
    return body.at("/error/message").asText();
  }

  /** 0 if it names none. */
  public long version() {
    return body.path("version").asLong();
  }

  public String answer() {
    return body.path("answer").asText();
  }

  /** Of a result's description: what one copy takes, or 0 if it is so small as to have no files. */
  public long resultBytesInFiles() {
    long bytes = body.path("bytes").asLong();
    return bytes > 512 << 10 ? bytes : 0;
  }

  /** The versions that a listing or a removal names. */
  public List<Long> versions() {
    return body.path("versions").valueStream().map(JsonNode::asLong).toList();
  }
}
