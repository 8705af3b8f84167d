package io.spinecut.cli;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.KeyFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;

/** A web server that the holders of a cluster's ca.pem trust. */
final class LoopbackHttps {
  private LoopbackHttps() {}

  static HttpsServer start(Path secrets, HttpHandler handler)
      throws IOException, GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance("TLS");
    KeyManager key =
        KeyFiles.keyManager(
            secrets.resolve(ClusterSecrets.API_CERTIFICATE),
            secrets.resolve(ClusterSecrets.API_KEY));
    tls.init(new KeyManager[] {key}, null, null);
    var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", handler);
    server.start();
    return server;
  }
}
