package io.spinecut.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocketFactory;

/**
 * How to reach a cluster.
 *
 * @param urls the coordinators; any of them serves any request
 * @param patience how long a request is retried after its first failure
 * @param tls what to trust for https, if not the JVM's own authorities; see {@link Authority}
 * @param onDelay told of the failure before each retry of a request that has failed for 2 s or more
 */
public record ClientSettings(
    List<URI> urls,
    String token,
    Duration patience,
    Optional<SSLSocketFactory> tls,
    Consumer<ApiException> onDelay) {
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(30);

  /** Waits are counted in nanoseconds. */
  private static final Duration LONGEST_PATIENCE = Duration.ofNanos(Long.MAX_VALUE);

  public ClientSettings {
    urls = List.copyOf(urls);
    patience = patience.compareTo(LONGEST_PATIENCE) > 0 ? LONGEST_PATIENCE : patience;
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("no coordinator's URL was given");
    }
    for (URI url : urls) {
      boolean http = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
      if (!http || url.getHost() == null) {
        throw new IllegalArgumentException(url + " is not a URL like https://host:7420");
      }
    }
    if (!token.chars().allMatch(c -> c > ' ' && c <= '~')) {
      throw new IllegalArgumentException("a token has only visible ASCII characters");
    }
  }

  public static ClientSettings of(List<String> urls, String token) {
    List<URI> parsed = urls.stream().map(url -> URI.create(url.strip())).toList();
    return new ClientSettings(parsed, token.strip(), DEFAULT_PATIENCE, Optional.empty(), _ -> {});
  }

  public ClientSettings withPatience(Duration newPatience) {
    return new ClientSettings(urls, token, newPatience, tls, onDelay);
  }

  public ClientSettings withTls(SSLSocketFactory sockets) {
    return new ClientSettings(urls, token, patience, Optional.of(sockets), onDelay);
  }

  public ClientSettings withOnDelay(Consumer<ApiException> listener) {
    return new ClientSettings(urls, token, patience, tls, listener);
  }

  /** Leaves the token out, so that it reaches no log. */
  @Override
  public String toString() {
    return "ClientSettings" + urls;
  }
}
