package io.spinecut.cluster.remote;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.security.KeyFiles;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A worker's file of settings for sources, which docs/reference/object-stores.md describes. No
 * message shows its content.
 */
public final class RemoteSettings {
  /** Its name in the folder of secrets. */
  public static final String FILE = "sources.properties";

  /** The key that lists the prefixes for backups. */
  static final String BACKUPS = "backups";

  private static final List<String> KEYS =
      List.of(
          "allow",
          "authority",
          BACKUPS,
          "s3.endpoint",
          "s3.region",
          "s3.accessKey",
          "s3.secretKey",
          "s3.sessionToken");

  private final Properties values = new Properties();
  private final Path file;

  /** The content of the file that {@code authority} names. */
  private ByteString authorities = ByteString.EMPTY;

  /** Without the file nothing is allowed. */
  RemoteSettings(Path file) {
    this.file = file;
    try {
      values.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (NoSuchFileException e) {
      return;
    } catch (CharacterCodingException e) {
      throw bad("it is not UTF-8");
    } catch (IOException | IllegalArgumentException e) {
      throw bad("it can't be read: " + e.getClass().getSimpleName());
    }
    if (!values.stringPropertyNames().stream()
        .allMatch(key -> KEYS.contains(key) || isAllowance(key))) {
      throw bad("it has an unknown key; the keys are " + String.join(", ", KEYS));
    }
    if (get("s3.accessKey").isPresent() != get("s3.secretKey").isPresent()) {
      throw bad("'s3.accessKey' and 's3.secretKey' go together");
    }
    if (!get("s3.endpoint").orElse("http://x").matches("https?://[\\w.:\\[\\]/-]+")) {
      throw bad("'s3.endpoint' is a URL such as https://HOST:PORT");
    }
    get("authority").ifPresent(pem -> authorities = readAuthorities(file.resolveSibling(pem)));
  }

  private static ByteString readAuthorities(Path pem) {
    try {
      return ByteString.copyFrom(Files.readAllBytes(pem));
    } catch (IOException e) {
      throw bad("the file that 'authority' names can't be read: " + e.getClass().getSimpleName());
    }
  }

  Optional<String> get(String key) {
    return Optional.of(values.getProperty(key, "").strip()).filter(value -> !value.isEmpty());
  }

  boolean isSameAs(RemoteSettings other) {
    return values.equals(other.values) && authorities.equals(other.authorities);
  }

  private static boolean isAllowance(String key) {
    return key.equals("allow") || key.startsWith("allow.");
  }

  /**
   * What a token for these documents may fetch. Sources are as secret as the documents made of
   * them, so a token for only some has only what is listed for its very glob.
   */
  Prefixes prefixes(String tokenDocuments) {
    if (!tokenDocuments.isEmpty()) {
      String key = "allow." + tokenDocuments;
      return Prefixes.parse(key, get(key).stream().toList());
    }
    return Prefixes.parse(
        "allow",
        values.stringPropertyNames().stream()
            .filter(RemoteSettings::isAllowance)
            .sorted()
            .flatMap(key -> get(key).stream())
            .toList());
  }

  /** Null stands for the JDK's authorities. */
  TrustManager @Nullable [] trust() {
    return get("authority")
        .map(pem -> new TrustManager[] {KeyFiles.trustManager(file.resolveSibling(pem))})
        .orElse(null);
  }

  static SpinecutException bad(String cause) {
    return new SpinecutException(
        SpinecutException.Kind.CONFLICT, "BAD_CONFIGURATION", "a worker's " + FILE + ": " + cause);
  }
}
