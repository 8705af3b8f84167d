package io.spinecut.cli.launch;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Picks loopback ports that a node keeps for life. They lie below the range that the system hands
 * to outgoing connections, one of which could otherwise hold the port when the node restarts.
 */
final class Ports {
  private static final int LOWEST = 16_384;
  private static final int END = 32_768;

  private static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

  private final Set<Integer> taken = new HashSet<>();

  int next() throws IOException {
    for (int tries = 0; tries < 1_000; tries++) {
      int port = ThreadLocalRandom.current().nextInt(LOWEST, END);
      if (reserve(port) && claim(port)) {
        return port;
      }
    }
    throw new IOException("found no free port from " + LOWEST + " to " + END);
  }

  /**
   * A node listens only seconds after its port is picked, and another launcher could pick the same
   * meanwhile. So each holds the UDP port of that number, which no node uses, until it ends.
   */
  private static boolean reserve(int port) {
    try {
      return RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (IOException reserved) {
      return false;
    }
  }

  void avoid(int port) {
    taken.add(port);
  }

  /** Whether the port is free and wasn't picked before. */
  boolean claim(int port) {
    return isFree(port) && taken.add(port);
  }

  /** Waits a moment, since a node that was just killed may still hold its port. */
  static boolean comesFree(int port) throws InterruptedException {
    for (int tries = 0; tries < 50 && !isFree(port); tries++) {
      Thread.sleep(100);
    }
    return isFree(port);
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
