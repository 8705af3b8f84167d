package io.spinecut.cli.command;

import io.spinecut.cli.launch.ClusterFile;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Printable;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.client.Authority;
import io.spinecut.client.ClientSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the cluster that a command is meant for. */
public final class ClusterAccess {
  private ClusterAccess() {}

  /** The local cluster in {@code dir} if one is given, else SPINECUT_URL's, else the default. */
  public static ClientSettings settings(Terminal terminal, @Nullable Path dir) throws IOException {
    try {
      Optional<String> urls = terminal.variable("SPINECUT_URL");
      ClientSettings settings =
          dir == null && urls.isPresent() ? remote(terminal, urls.get()) : local(terminal, dir);
      return settings
          .withOnDelay(sayingEachCauseOnce(terminal))
          .withPatience(
              terminal
                  .variable("SPINECUT_RETRY_SECONDS")
                  .map(seconds -> Duration.ofSeconds(Integer.parseUnsignedInt(seconds)))
                  .orElse(settings.patience()));
    } catch (IllegalArgumentException e) {
      throw new UsageException("check the SPINECUT_ environment variables: " + e.getMessage());
    }
  }

  private static Consumer<ApiException> sayingEachCauseOnce(Terminal terminal) {
    Set<String> said = ConcurrentHashMap.newKeySet();
    return failure -> {
      if (said.add(failure.code())) {
        terminal
            .err()
            .println(
                "spinecut: still trying: " + Printable.of(String.valueOf(failure.getMessage())));
      }
    };
  }

  private static ClientSettings remote(Terminal terminal, String urls) throws IOException {
    String token =
        terminal
            .variable("SPINECUT_TOKEN")
            .orElseThrow(() -> new UsageException("SPINECUT_URL is set but not SPINECUT_TOKEN"));
    ClientSettings settings = ClientSettings.of(List.of(urls.split(",")), token);
    Optional<String> authority = terminal.variable("SPINECUT_CA");
    return authority.isEmpty()
        ? settings
        : settings.withTls(Authority.trusting(Path.of(authority.get())));
  }

  private static ClientSettings local(Terminal terminal, @Nullable Path given) throws IOException {
    Path dir = ClusterFile.dir(given, terminal);
    if (Files.notExists(ClusterFile.in(dir))) {
      throw new UsageException(
          "no cluster in " + dir + ": run 'spinecut up', or set SPINECUT_URL and SPINECUT_TOKEN");
    }
    if (Files.exists(ClusterFile.stoppedMark(dir)) || ClusterFile.isCopied(dir)) {
      String message = "the cluster in " + dir + " is down; 'spinecut up' starts it";
      throw new ApiException(0, "CLUSTER_DOWN", message, true, null);
    }
    ClientSettings settings = ClusterFile.read(dir);
    String token = terminal.variable("SPINECUT_TOKEN").orElse(settings.token());
    return new ClientSettings(
        settings.urls(), token, settings.patience(), settings.tls(), settings.onDelay());
  }
}
