package io.spinecut.cluster.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificatesTest {
  @TempDir Path dir;

  @Test
  void aRenewalKeepsTheHostNames() throws Exception {
    ClusterSecrets.create(dir, List.of("c1.example.org", "192.0.2.1"));
    ClusterSecrets.renew(dir, List.of("c2.example.org"));

    assertThat(read(dir, ClusterSecrets.API_CERTIFICATE).getSubjectAlternativeNames())
        .<Object>map(name -> name.get(1))
        .contains("c1.example.org", "192.0.2.1", "c2.example.org", "localhost")
        .doesNotHaveDuplicates();
  }

  @Test
  void aRenewalRenewsTheAuthorityAndOldAndNewTrustEachOther() throws Exception {
    ClusterSecrets.create(dir, List.of());
    X509Certificate old = read(dir, ClusterSecrets.AUTHORITY);
    X509Certificate[] oldApi = {read(dir, ClusterSecrets.API_CERTIFICATE)};
    X509TrustManager oldTrust = KeyFiles.trustManager(dir.resolve(ClusterSecrets.AUTHORITY));
    ClusterSecrets.renew(dir, List.of());
    X509Certificate renewed = read(dir, ClusterSecrets.AUTHORITY);
    X509Certificate[] api = {read(dir, ClusterSecrets.API_CERTIFICATE)};

    assertThat(renewed.getSerialNumber()).isNotEqualTo(old.getSerialNumber());
    assertThat(renewed.getNotAfter()).isAfterOrEqualTo(api[0].getNotAfter());
    oldTrust.checkServerTrusted(api, "ECDHE_ECDSA");
    KeyFiles.trustManager(dir.resolve(ClusterSecrets.AUTHORITY))
        .checkServerTrusted(oldApi, "ECDHE_ECDSA");
  }

  @Test
  void theApiTakesUpARenewedCertificateButNotHalfOfOne() throws Exception {
    ClusterSecrets.create(dir, List.of());
    Path keyFile = dir.resolve(ClusterSecrets.API_KEY);
    var key = new ReloadingKey(dir.resolve(ClusterSecrets.API_CERTIFICATE), keyFile);
    X509Certificate old = presented(key);
    String oldKey = Files.readString(keyFile);
    ClusterSecrets.renew(dir, List.of());
    String newKey = Files.readString(keyFile);

    Files.writeString(keyFile, oldKey);
    key.reload();
    assertThat(presented(key)).isEqualTo(old);
    assertThat(key.warnings(Instant.now())).singleElement().asString().contains("not the key");

    Files.writeString(keyFile, newKey);
    key.reload();
    assertThat(presented(key)).isEqualTo(read(dir, ClusterSecrets.API_CERTIFICATE));
    assertThat(key.warnings(Instant.now())).isEmpty();
  }

  @Test
  void aCertificateIsWarnedOfForItsLastThirtyDays() {
    ClusterSecrets.create(dir, List.of());
    var key =
        new ReloadingKey(
            dir.resolve(ClusterSecrets.API_CERTIFICATE), dir.resolve(ClusterSecrets.API_KEY));
    Instant end = presented(key).getNotAfter().toInstant();
    assertThat(key.warnings(end.minus(Duration.ofDays(31)))).isEmpty();
    assertThat(key.warnings(end.minus(Duration.ofDays(29))).toString()).contains("expires at");
    assertThat(key.warnings(end.plusSeconds(1)).toString()).contains("expired at");
  }

  private static X509Certificate presented(ReloadingKey key) {
    String alias = Objects.requireNonNull(key.chooseEngineServerAlias("EC", null, null));
    return key.getCertificateChain(alias)[0];
  }

  @Test
  void aKeyOfAnotherCertificateIsRefused() throws IOException {
    ClusterSecrets.create(dir, List.of());
    for (String key : List.of(ClusterSecrets.NODE_KEY, ClusterSecrets.AUTHORITY_KEY)) {
      Files.copy(dir.resolve(ClusterSecrets.API_KEY), dir.resolve(key), REPLACE_EXISTING);
    }

    assertThatThrownBy(() -> NodeIdentity.load(dir))
        .hasMessageContaining("node.key is not the key of");
    assertThatThrownBy(() -> ClusterSecrets.renew(dir, List.of()))
        .hasMessageContaining("ca.key is not the key of");
  }

  /** A certificate for another time stands in for a wrong clock. */
  @ParameterizedTest
  @ValueSource(ints = {-5_000, 5_000})
  void aNodeIsKnownWhateverTheDate(int days) throws Exception {
    ClusterSecrets.create(dir.resolve("ours"), List.of());
    ClusterSecrets.create(dir.resolve("theirs"), List.of());
    var trust = (X509TrustManager) NodeIdentity.load(dir.resolve("ours")).trustManager();
    X509Certificate[] ours = {issue(dir.resolve("ours"), days)};
    X509Certificate[] theirs = {issue(dir.resolve("theirs"), days)};
    X509Certificate[] api = {read(dir.resolve("ours"), ClusterSecrets.API_CERTIFICATE)};

    assertThatCode(() -> trust.checkClientTrusted(ours, "EC")).doesNotThrowAnyException();
    for (X509Certificate[] stranger : List.of(theirs, api)) {
      assertThatThrownBy(() -> trust.checkClientTrusted(stranger, "EC"))
          .isInstanceOf(CertificateException.class);
    }
  }

  private static X509Certificate issue(Path secrets, int inDays) throws Exception {
    X509Certificate authority = read(secrets, ClusterSecrets.AUTHORITY);
    X509Certificate node = read(secrets, ClusterSecrets.NODE_CERTIFICATE);
    Instant start = Instant.now().plus(Duration.ofDays(inDays));
    var builder =
        new JcaX509v3CertificateBuilder(
            authority,
            BigInteger.ONE,
            Date.from(start),
            Date.from(start.plus(Duration.ofDays(1))),
            node.getSubjectX500Principal(),
            node.getPublicKey());
    var key = KeyFiles.privateKey(secrets.resolve(ClusterSecrets.AUTHORITY_KEY), authority);
    return new JcaX509CertificateConverter()
        .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }

  private static X509Certificate read(Path secrets, String name)
      throws IOException, GeneralSecurityException {
    return (X509Certificate) KeyFiles.certificates(secrets.resolve(name))[0];
  }
}
