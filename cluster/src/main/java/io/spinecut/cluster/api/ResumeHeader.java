package io.spinecut.cluster.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.VersionInfo;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets one user repeat one export of a version that has since been removed, until a fixed time. It
 * is signed with parts of the version's record that no reply shows, so any coordinator can check
 * it.
 *
 * @param files the version's upload ID
 * @param end in seconds of the epoch
 */
record ResumeHeader(String files, long end, String signature) {
  static final String NAME = "Spinecut-Resume";

  private static final Pattern FORM = Pattern.compile("(.+)\\.([0-9]{1,18})\\.([0-9a-f]{64})");
  private static final Duration LEAST_TIME = Duration.ofMinutes(2);
  private static final Duration MOST_TIME = Duration.ofDays(1);
  private static final long SLOWEST_BYTES_A_SECOND = 1 << 20;

  /** It lasts as long as a slow export would, up to a day. */
  static ResumeHeader issue(Version version, String user, String request, Instant now) {
    long slowSeconds = VersionInfo.of(version).sourceBytes() / SLOWEST_BYTES_A_SECOND;
    long end = now.plus(LEAST_TIME).getEpochSecond() + Math.min(slowSeconds, MOST_TIME.toSeconds());
    return new ResumeHeader(version.getUploadId(), end, sign(version, user, request, end));
  }

  static Optional<ResumeHeader> parse(@Nullable String text) {
    return Optional.ofNullable(text)
        .map(FORM::matcher)
        .filter(Matcher::matches)
        .map(it -> new ResumeHeader(it.group(1), Long.parseLong(it.group(2)), it.group(3)));
  }

  boolean admits(Version version, String user, String request, Instant now) {
    return now.getEpochSecond() < end
        && MessageDigest.isEqual(
            signature.getBytes(UTF_8), sign(version, user, request, end).getBytes(UTF_8));
  }

  private static String sign(Version version, String user, String request, long end) {
    String key = VersionInfo.of(version).manifestFile() + " " + version.getCommittedRevision();
    String claim = String.join("\n", version.getUploadId(), user, Long.toString(end), request);
    return Hashing.hmacSha256(key.getBytes(UTF_8)).hashString(claim, UTF_8).toString();
  }

  @Override
  public String toString() {
    return files + "." + end + "." + signature;
  }
}
