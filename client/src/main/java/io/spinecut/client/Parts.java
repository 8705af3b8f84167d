package io.spinecut.client;

/**
 * How an upload is shared out. Only a source of known size that can be opened anywhere has parts.
 *
 * @param index which of the uploaders this is, from 0
 * @param uploaders how many processes send the document, each with the same source and the same ID
 * @param connections how many ranges this one sends at once, each through a coordinator in turn
 */
public record Parts(int index, int uploaders, int connections) {
  public static final Parts WHOLE = new Parts(0, 1, 1);

  public static final int MAX_UPLOADERS = 1_000;
  public static final int MAX_CONNECTIONS = 64;

  /** One coordinator's splitter limits a connection, so a large source is worth several. */
  public static int connectionsFor(long bytes) {
    return Math.clamp(bytes >> 27, 1, 4);
  }

  public Parts {
    if (index < 0 || index >= uploaders || uploaders > MAX_UPLOADERS) {
      throw new IllegalArgumentException("a part is K/N, with 1 <= K <= N <= " + MAX_UPLOADERS);
    }
    if (connections < 1 || connections > MAX_CONNECTIONS) {
      throw new IllegalArgumentException("an upload has 1 to " + MAX_CONNECTIONS + " connections");
    }
  }

  /** Where a connection's range starts; one past the last, where this uploader's part ends. */
  public long start(int connection, long size) {
    long ranges = (long) uploaders * connections;
    long range = (long) index * connections + connection;
    return size / ranges * range + size % ranges * range / ranges;
  }
}
