package io.spinecut.cluster.security;

import io.spinecut.tree.error.SpinecutException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;

/** A server's certificate and key, whose files may be replaced while it runs. */
public final class ReloadingKey extends X509ExtendedKeyManager {
  private static final Duration LONGEST_NOTICE = Duration.ofDays(30);

  /** Short-lived certificates are renewed with a third of their time left, which is no cause. */
  private static final int NOTICES_PER_LIFETIME = 4;

  private final Path certificate;
  private final Path key;

  /** An alias is a place in this, so a handshake that spans a reload gets a matching pair. */
  private final List<X509KeyManager> loaded = new CopyOnWriteArrayList<>();

  private volatile @Nullable String failure;

  /** Throws if the files can't be loaded. */
  public ReloadingKey(Path certificate, Path key) {
    this.certificate = certificate;
    this.key = key;
    loaded.add(load());
  }

  private X509KeyManager load() {
    return (X509KeyManager) KeyFiles.keyManager(certificate, key);
  }

  /** Takes up a new certificate. While the files are unusable, the last good one stays. */
  public void reload() {
    try {
      X509KeyManager next = load();
      if (!Arrays.equals(chain(next), chain(loaded.getLast()))) {
        loaded.add(next);
      }
      failure = null;
    } catch (SpinecutException e) {
      failure = "the API keeps its earlier certificate: " + e.getMessage();
    }
  }

  /** What an operator has to see to. */
  public List<String> warnings(Instant now) {
    List<String> warnings = new ArrayList<>();
    if (failure instanceof String cause) {
      warnings.add(cause);
    }
    for (X509Certificate each : chain(loaded.getLast())) {
      Instant end = each.getNotAfter().toInstant();
      Duration share =
          Duration.between(each.getNotBefore().toInstant(), end).dividedBy(NOTICES_PER_LIFETIME);
      if (now.isAfter(end.minus(share)) && now.isAfter(end.minus(LONGEST_NOTICE))) {
        warnings.add(
            "this coordinator's API certificate %s at %s: replace %s and its key, as 'spinecut init --renew' does"
                .formatted(now.isAfter(end) ? "expired" : "expires", end, certificate));
        break;
      }
    }
    return warnings;
  }

  private static X509Certificate[] chain(X509KeyManager manager) {
    return manager.getCertificateChain(KeyFiles.ALIAS);
  }

  @Override
  public @Nullable String chooseServerAlias(
      String keyType, Principal @Nullable [] issuers, @Nullable Socket socket) {
    int newest = loaded.size() - 1;
    boolean fits = loaded.get(newest).chooseServerAlias(keyType, issuers, null) != null;
    return fits ? Integer.toString(newest) : null;
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal @Nullable [] issuers, @Nullable SSLEngine engine) {
    return chooseServerAlias(keyType, issuers, null);
  }

  @Override
  public String @Nullable [] getServerAliases(String keyType, Principal @Nullable [] issuers) {
    return chooseServerAlias(keyType, issuers, null) instanceof String alias
        ? new String[] {alias}
        : null;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return chain(loaded.get(Integer.parseInt(alias)));
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return loaded.get(Integer.parseInt(alias)).getPrivateKey(KeyFiles.ALIAS);
  }

  @Override
  public String @Nullable [] getClientAliases(String keyType, Principal @Nullable [] issuers) {
    return null;
  }

  @Override
  public @Nullable String chooseClientAlias(
      String[] keyTypes, Principal @Nullable [] issuers, @Nullable Socket socket) {
    return null;
  }
}
