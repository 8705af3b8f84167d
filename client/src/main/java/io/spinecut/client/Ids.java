package io.spinecut.client;

import java.security.SecureRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes IDs for queries and uploads. */
public final class Ids {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern PREFIX = Pattern.compile("'(r[0-9]+-)'");

  private static final Pattern MADE =
      Pattern.compile("(r[0-9]+-)?[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f-]{21}");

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

  /**
   * Does some work under a new ID that nobody else holds. A restored catalog may refuse it, as when
   * this clock is behind. The work is then done once more, under an ID that the catalog must take.
   */
  public static <T> T underNew(Function<String, T> work) {
    try {
      return work.apply(next());
    } catch (ApiException e) {
      Matcher prefix = PREFIX.matcher(String.valueOf(e.getMessage()));
      if (!e.code().equals("ID_PREDATES_RESTORE") || !prefix.find()) {
        throw e;
      }
      return work.apply(prefix.group(1) + next());
    }
  }

  /** Whether it is of the kind made here, which no two sources get by chance. */
  static boolean isUnique(String id) {
    return MADE.matcher(id).matches();
  }
}
