package io.spinecut.checker.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/**
 * An HTTPS server on loopback for workers to fetch from. It refuses some reads, and breaks some.
 */
public final class SourceServer implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int READS_PER_REFUSAL = 7;
  private static final int READS_PER_BREAK = 5;

  private final HttpsServer server;
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();
  private final AtomicInteger reads = new AtomicInteger();

  /** It borrows the API's certificate, and has the workers with these secrets allow it alone. */
  public SourceServer(Path secrets) throws IOException {
    server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(identity(secrets)));
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::serve);
    Files.writeString(
        secrets.resolve("sources.properties"), "allow=" + url("") + "\nauthority=ca.pem\n");
    server.start();
  }

  private static SSLContext identity(Path secrets) throws IOException {
    String pem = Files.readString(secrets.resolve("api.key")).replaceAll("-----.*-----", "");
    var key = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem));
    char[] password = {};
    try (InputStream in = Files.newInputStream(secrets.resolve("api.pem"))) {
      Certificate[] chain = {CertificateFactory.getInstance("X.509").generateCertificate(in)};
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setKeyEntry("api", KeyFactory.getInstance("EC").generatePrivate(key), password, chain);
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the API's certificate in " + secrets, e);
    }
  }

  /** Returns its URL. */
  String offer(String name, byte[] content) {
    files.put("/" + name, content);
    return url(name);
  }

  void withdrawAll() {
    files.clear();
  }

  private String url(String name) {
    return "https://" + HOST + ":" + server.getAddress().getPort() + "/" + name;
  }

  private void serve(HttpExchange exchange) throws IOException {
    byte[] content = files.get(exchange.getRequestURI().getPath());
    String range = exchange.getRequestHeaders().getFirst("Range");
    int read = reads.incrementAndGet();
    try (exchange) {
      if (content == null || read % READS_PER_REFUSAL == 0) {
        exchange.sendResponseHeaders(content == null ? 404 : 503, -1);
        return;
      }
      int from = range == null ? 0 : Integer.parseInt(range.replaceAll("\\D", ""));
      int length = content.length - from;
      exchange.getResponseHeaders().add("ETag", "\"1\"");
      if (range != null) {
        String part = "bytes %d-%d/%d".formatted(from, content.length - 1, content.length);
        exchange.getResponseHeaders().add("Content-Range", part);
      }
      exchange.sendResponseHeaders(range == null ? 200 : 206, length);
      exchange
          .getResponseBody()
          .write(content, from, read % READS_PER_BREAK == 0 ? length / 2 : length);
      exchange.getResponseBody().close();
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
