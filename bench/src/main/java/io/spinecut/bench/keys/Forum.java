package io.spinecut.bench.keys;

import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.SplittableRandom;

/**
 * Posts in threads. Every value is a function of the seed and the post's number, so the text and
 * the answers are worked out apart, and in any order.
 *
 * @param textBytes how much prose each post has, to bring the document to a size
 */
public record Forum(int posts, int textBytes, long seed) {
  static final int DAYS = 370;

  /** The posts come in blocks. One block in 16 is a thread, and the others have many threads. */
  private static final int BLOCK = 1 << 15;

  private static final LocalDate FIRST_DAY = LocalDate.of(2024, 1, 1);
  private static final String PROSE = "the quick brown fox jumps over the lazy dog ";

  public String name() {
    return "bench-forum-%d-%d-%d".formatted(posts, textBytes, seed);
  }

  private long draw(int post, int field) {
    return new SplittableRandom(seed * 1_000_003 + 8L * post + field).nextLong() >>> 1;
  }

  /** The first post that has this one's ID. About one in a thousand repeats an earlier one's. */
  int original(int post) {
    int first = post;
    while (first > 0 && draw(first, 0) % 1_000 == 0) {
      first = (int) (draw(first, 1) % Math.min(first, 1 << 20));
    }
    return first;
  }

  /** Scattered, and different for each number. */
  static long id(long number) {
    return number * 0x9E3779B97L & (1L << 40) - 1;
  }

  /** The number whose ID the post refers to. About half are of no post. */
  long referred(int post) {
    return draw(post, 2) % (2L * posts);
  }

  int authors() {
    return posts / 20 + 1;
  }

  /** One author writes a tenth of all posts, and the others ever fewer. */
  int author(int post) {
    double uniform = draw(post, 3) / 0x1p63;
    return draw(post, 4) % 10 == 0 ? 0 : (int) (authors() * uniform * uniform * 0.999_999);
  }

  int day(int post) {
    return (int) ((long) post * DAYS / posts);
  }

  static String date(int day) {
    return FIRST_DAY.plusDays(day).toString();
  }

  int score(int post) {
    return (int) (draw(post, 5) % 300 * (draw(post, 6) % 300) / 7) - 20;
  }

  boolean startsThread(int post) {
    return post % BLOCK == 0 || (post / BLOCK % 16 != 1 && draw(post, 7) % 40 == 0);
  }

  /** The document, as XML. */
  public InputStream open() {
    return Concatenation.of(Math.ceilDiv(posts, BLOCK), this::block);
  }

  private byte[] block(int block) {
    String text = PROSE.repeat(textBytes / PROSE.length() + 1).substring(0, textBytes);
    int start = block * BLOCK;
    int end = (int) Math.min(posts, (long) start + BLOCK);
    StringBuilder xml = new StringBuilder(start == 0 ? "<forum>\n" : "");
    String date = "";
    for (int post = start; post < end; post++) {
      if (startsThread(post)) {
        xml.append(post == start ? "" : "</thread>\n").append("<thread n=\"").append(post);
        xml.append("\">\n");
      }
      date = post == start || day(post) != day(post - 1) ? date(day(post)) : date;
      xml.append("<post id=\"").append(id(original(post)));
      xml.append("\" ref=\"").append(id(referred(post)));
      xml.append("\" by=\"u").append(author(post)).append("\" day=\"").append(date);
      xml.append("\" score=\"").append(score(post)).append("\">").append(text).append("</post>\n");
    }
    xml.append(end == posts ? "</thread>\n</forum>\n" : "</thread>\n");
    return xml.toString().getBytes(StandardCharsets.UTF_8);
  }
}
