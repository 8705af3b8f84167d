package io.spinecut.cluster.security;

import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Date;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Reads certificates and unencrypted PKCS #8 keys from PEM files. */
public final class KeyFiles {
  /** That of the one key of a {@link #keyManager}. */
  static final String ALIAS = "key";

  private KeyFiles() {}

  /** Presents the chain in {@code certificate}. */
  public static KeyManager keyManager(Path certificate, Path key) {
    try {
      Certificate[] chain = certificates(certificate);
      KeyStore store = emptyStore();
      store.setKeyEntry(ALIAS, privateKey(key, chain[0]), new char[0], chain);
      KeyManagerFactory factory =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, new char[0]);
      return factory.getKeyManagers()[0];
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw unreadable(certificate + " and " + key, e);
    }
  }

  /** Trusts the authorities in the file and no others. */
  public static X509TrustManager trustManager(Path authorities) {
    try {
      KeyStore store = emptyStore();
      for (Certificate authority : certificates(authorities)) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (IOException | GeneralSecurityException e) {
      throw unreadable(authorities.toString(), e);
    }
  }

  /** The same, whatever this machine's clock says. */
  static X509TrustManager trustManager(X509Certificate[] authorities, Date date)
      throws CertificateException {
    try {
      Set<TrustAnchor> anchors =
          Stream.of(authorities)
              .map(each -> new TrustAnchor(each, null))
              .collect(Collectors.toSet());
      var rules = new PKIXBuilderParameters(anchors, null);
      rules.setRevocationEnabled(false);
      rules.setDate(date);
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(rules));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new CertificateException(e);
    }
  }

  static Certificate[] certificates(Path file) throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(file)) {
      Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(in)
              .toArray(Certificate[]::new);
      if (chain.length == 0) {
        throw new IOException("no certificate in " + file);
      }
      return chain;
    }
  }

  static PrivateKey privateKey(Path file, Certificate certificate)
      throws IOException, GeneralSecurityException {
    byte[] encoded =
        Base64.getMimeDecoder().decode(Files.readString(file).replaceAll("-----[A-Z ]+-----", ""));
    PrivateKey key =
        KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(encoded));
    if (!arePair(key, certificate.getPublicKey())) {
      throw new InvalidKeyException(
          file.getFileName() + " is not the key of its certificate: copy the two together");
    }
    return key;
  }

  private static boolean arePair(PrivateKey key, PublicKey known) throws GeneralSecurityException {
    if (key instanceof RSAKey ours && known instanceof RSAKey theirs) {
      return ours.getModulus().equals(theirs.getModulus());
    }
    String kind = key.getAlgorithm();
    Signature signature = Signature.getInstance(kind.equals("EC") ? "SHA256withECDSA" : kind);
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(known);
    return signature.verify(signed);
  }

  /**
   * The store lives only in memory, and JKS doesn't spend a node's start on stretching a password.
   */
  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static SpinecutException unreadable(String files, Exception cause) {
    return new SpinecutException(
        SpinecutException.Kind.INVALID,
        "BAD_CERTIFICATE",
        "cannot load " + files + " (" + cause + "); 'spinecut init' makes a cluster's certificates",
        cause);
  }
}
