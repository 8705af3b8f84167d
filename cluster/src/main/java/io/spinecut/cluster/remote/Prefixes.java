package io.spinecut.cluster.remote;

import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The URLs that may be fetched, by the setting {@code key}. */
record Prefixes(String key, List<String> allowed) {
  private static final Pattern COMMA = Pattern.compile("\\s*,\\s*");
  private static final Pattern S3 = Pattern.compile("s3://[a-z0-9][a-z0-9.-]{1,62}/\\P{Cc}*");
  private static final Pattern HTTPS =
      Pattern.compile("https://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?/[^\\p{Cc}\\\\]*");

  /** Whatever a server may take for a step out of a folder, even after decoding twice. */
  private static final Pattern CLIMB =
      Pattern.compile("(?i)([/\\\\]|%(25)*+(2f|5c))(\\.|%(25)*+2e){2}($|[/\\\\;%])");

  /** A prefix without a path gets a slash, so that it allows no longer name of a host or bucket. */
  static Prefixes parse(String key, List<String> lists) {
    List<String> prefixes = new ArrayList<>();
    for (String entry : lists.stream().flatMap(COMMA::splitAsStream).toList()) {
      String prefix = entry.matches("\\w+://[^/]+") ? entry + "/" : entry;
      if (!isUrl(prefix) || !prefix.matches("[^*?]*\\*?")) {
        throw RemoteSettings.bad(
            "'allow' lists prefixes such as s3://BUCKET/ or https://HOST/dumps/, without wildcards but for a last *");
      }
      prefixes.add(prefix);
    }
    return new Prefixes(key, prefixes);
  }

  /** A prefix ends with a whole name, unless a star says otherwise. */
  private static boolean covers(String prefix, String name) {
    if (prefix.endsWith("*")) {
      return name.startsWith(prefix.substring(0, prefix.length() - 1));
    }
    return name.equals(prefix) || name.startsWith(prefix.endsWith("/") ? prefix : prefix + "/");
  }

  private static boolean isUrl(String url) {
    return S3.matcher(url).matches() || HTTPS.matcher(url).matches();
  }

  boolean allows(String url) {
    return isUrl(url)
        && !isBackupAsSource(url)
        && !CLIMB.matcher(RemoteFiles.name(url)).find()
        && allowed.stream().anyMatch(prefix -> covers(prefix, RemoteFiles.name(url)));
  }

  /** A backup has every document, and what has been purged since. */
  private boolean isBackupAsSource(String url) {
    return !key.equals(RemoteSettings.BACKUPS) && BackupNames.occurIn(url);
  }

  void require(String url) {
    if (!isUrl(url)) {
      throw SpinecutException.invalid(
          "BAD_SOURCE",
          "a source is s3://BUCKET/GLOB or https://HOST/PATH, with no user or password");
    }
    if (isBackupAsSource(url)) {
      throw new SpinecutException(
          SpinecutException.Kind.FORBIDDEN,
          "SOURCE_NOT_ALLOWED",
          RemoteFiles.name(url) + " is a file of a backup, which only a restore may read");
    }
    if (!allows(url)) {
      throw refusal(RemoteFiles.name(url) + " is");
    }
  }

  SpinecutException refusal(String subject) {
    return new SpinecutException(
        SpinecutException.Kind.FORBIDDEN,
        "SOURCE_NOT_ALLOWED",
        subject
            + " under no prefix that '"
            + key
            + "' lists in "
            + RemoteSettings.FILE
            + ", in the workers' secrets folder");
  }
}
