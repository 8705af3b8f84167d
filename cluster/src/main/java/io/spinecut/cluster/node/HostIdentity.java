package io.spinecut.cluster.node;

import io.spinecut.cluster.security.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The default {@code machine}. Taking two hosts for one only refuses a placement, whereas taking
 * one host for two would put copies together. So the machine ID, which cloned hosts may share, is
 * preferred to the host name, which differs between containers on one host.
 */
final class HostIdentity {
  private static final Path MACHINE_ID = Path.of("/etc/machine-id");

  private HostIdentity() {}

  static String read() {
    try {
      String id = Files.isReadable(MACHINE_ID) ? Files.readString(MACHINE_ID).strip() : "";
      // The machine ID is confidential, so only a digest of it is shown.
      return id.isEmpty()
          ? InetAddress.getLocalHost().getHostName()
          : "host-" + Tokens.hash("spinecut " + id).substring(0, 12);
    } catch (IOException e) {
      throw NodeConfig.bad("cannot tell which host this is (" + e + "); set 'machine'");
    }
  }
}
