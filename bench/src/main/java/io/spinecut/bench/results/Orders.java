package io.spinecut.bench.results;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spinecut.client.Source;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;
import java.util.SplittableRandom;

/** JSON Lines of flat records, each of which follows from the seed and its number alone. */
record Orders(long count, long seed) implements Source {
  private static final int LINES_AT_ONCE = 10_000;

  /** {@code cents} has 10 million values, and {@code customer} a million. */
  record Order(long id, String customer, long cents) {
    /** As it prints. */
    String amount() {
      long fraction = cents % 100;
      String places =
          fraction % 10 == 0 ? "." + fraction / 10 : "." + fraction / 10 + fraction % 10;
      return cents / 100 + (fraction == 0 ? "" : places);
    }

    String csv() {
      return id + "," + customer + "," + amount();
    }

    String json() {
      return "{\"id\":" + id + ",\"customer\":\"" + customer + "\",\"amount\":" + amount() + "}";
    }
  }

  Order order(long id) {
    SplittableRandom random = new SplittableRandom(seed * count + id);
    return new Order(id, "customer-" + random.nextInt(1_000_000), random.nextInt(10_000_000));
  }

  @Override
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else.
  public InputStream open(long offset) throws IOException {
    InputStream text =
        new SequenceInputStream(
            new Enumeration<InputStream>() {
              private long next;

              @Override
              public boolean hasMoreElements() {
                return next < count;
              }

              @Override
              public InputStream nextElement() {
                StringBuilder lines = new StringBuilder();
                for (long end = Math.min(count, next + LINES_AT_ONCE); next < end; next++) {
                  lines.append(order(next).json()).append('\n');
                }
                return new ByteArrayInputStream(lines.toString().getBytes(US_ASCII));
              }
            });
    text.skipNBytes(offset);
    return text;
  }
}
