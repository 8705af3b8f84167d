package io.spinecut.cluster.rpc;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ports below the ephemeral range, so that no connection takes one while its server is down. Other
 * tests' JVMs and {@code spinecut up} pick from the same range, and each holds the UDP port of the
 * number that it has picked.
 */
public final class FreePorts {
  private static final int FIRST = 20_000;
  private static final int END = 32_000;

  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private FreePorts() {}

  /** Never the same port twice. */
  public static synchronized int next() {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    for (int tries = 0; tries < 1_000; tries++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST, END);
      try {
        RESERVATIONS.add(new DatagramSocket(port, loopback));
        new ServerSocket(port, 1, loopback).close();
        return port;
      } catch (IOException e) {
        // In use; the next may be free.
      }
    }
    throw new IllegalStateException("found no free port");
  }
}
