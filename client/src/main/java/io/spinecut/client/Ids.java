package io.spinecut.client;

import java.security.SecureRandom;
import java.util.UUID;

/** Makes IDs for queries and uploads. */
public final class Ids {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Ids() {}

  /**
   * A UUID of version 7. It begins with the time, by which a catalog restored from a backup knows
   * that the ID can't have been used before.
   */
  public static String next() {
    long high = System.currentTimeMillis() << 16 | 0x7000 | RANDOM.nextInt(0x1000);
    long low = RANDOM.nextLong() >>> 2 | Long.MIN_VALUE;
    return new UUID(high, low).toString();
  }
}
