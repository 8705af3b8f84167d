package io.spinecut.client;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How long a connection may stand still, in nanoseconds. A coordinator's health says nothing about
 * one connection to it, which a proxy or a power cut may have lost without a reset.
 *
 * @param second of a connection that stands still; shorter in tests
 */
record Silences(Duration second) {
  static final Silences USUAL = new Silences(Duration.ofSeconds(1));

  private static final Pattern WAIT_MILLIS = Pattern.compile("[?&]wait=([0-9]{1,9})");

  /** Storing a source is never slower than this, even while it gives way to queries. */
  private static final long SLOWEST_BYTES_A_SECOND = 1 << 20;

  /** Its progress shows a slice at a time, and a coordinator holds a few. */
  private static final long UNSEEN_BYTES = 256 << 20;

  /** The last steps of a commit show none. */
  private static final long COMMITTED_BYTES_A_SECOND = 256 << 20;

  /** Of a coordinator that fails its probes, before work that is costly to repeat is given up. */
  long ofCostly() {
    return Duration.ofSeconds(10).toNanos();
  }

  /** Once a reply has begun, it comes as fast as it is read. */
  long withinReply() {
    return seconds(45);
  }

  /** Before a reply of JSON, to a request that makes the cluster work on so many bytes. */
  long beforeJson(Request request, long bytes) {
    Matcher wait = WAIT_MILLIS.matcher(request.target());
    if (wait.find()) {
      return seconds(10 + Long.parseLong(wait.group(1)) / 1000);
    }
    if (request.worksUnseen) {
      return seconds(3_600 + bytes / SLOWEST_BYTES_A_SECOND);
    }
    long work =
        Math.min(bytes, UNSEEN_BYTES) / SLOWEST_BYTES_A_SECOND + bytes / COMMITTED_BYTES_A_SECOND;
    return seconds(request.method.equals("GET") ? 20 : 60 + work);
  }

  /** Between two looks at an upload's {@link Activity}. */
  long betweenLooks() {
    return seconds(10);
  }

  /** Before a download. A POST runs a query first, which a second attempt would run again. */
  long beforeDownload(Request request) {
    return seconds(request.method.equals("GET") ? 30 : 300);
  }

  private long seconds(long count) {
    return second.toNanos() * count;
  }
}
