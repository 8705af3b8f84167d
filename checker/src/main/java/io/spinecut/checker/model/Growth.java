package io.spinecut.checker.model;

import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of a document that is appended to, as an export gives it. Each element has a unique
 * {@code id}, and digits at both of its ends, so that texts meet.
 */
public record Growth(String text) {
  /** Its answer changes if a node is missing, is there twice, or is at another depth. */
  public static final String QUERY =
      "sum(//n/(@id * count(ancestor-or-self::n))) + count(//text())";

  private static final Pattern TAG = Pattern.compile("<n id=\"([0-9]+)\">|</n>");
  private static final Pattern TEXT = Pattern.compile(">[^<]");

  /** A chain, or a bushy tree. */
  public static Growth draw(Random random, int nodes) {
    int mostClosed = random.nextInt(3);
    StringBuilder text = new StringBuilder();
    int depth = 0;
    for (int node = 0; node < nodes; node++) {
      text.append("<n id=\"").append(random.nextLong(1L << 48)).append("\">1");
      int closed = Math.min(depth++, random.nextInt(mostClosed + 1));
      text.append("2</n>".repeat(closed));
      depth -= closed;
    }
    return new Growth(text + "3</n>".repeat(depth));
  }

  /** In document order. */
  public List<String> ids() {
    return TAG.matcher(text).results().map(tag -> tag.group(1)).filter(Objects::nonNull).toList();
  }

  /** With the content of the source's root at the end of the element that has this id. */
  public Growth with(Growth source, String id) {
    Matcher tag = TAG.matcher(text).region(text.indexOf("<n id=\"" + id + "\">"), text.length());
    for (int depth = 0; tag.find() && (depth += tag.group(1) == null ? -1 : 1) > 0; ) {}
    String content =
        source.text.substring(source.text.indexOf('>') + 1, source.text.lastIndexOf('<'));
    return new Growth(text.substring(0, tag.start()) + content + text.substring(tag.start()));
  }

  public String answer() {
    BigInteger sum = BigInteger.valueOf(TEXT.matcher(text).results().count());
    long depth = 0;
    for (Matcher tag = TAG.matcher(text); tag.find(); ) {
      depth += tag.group(1) == null ? -1 : 1;
      if (tag.group(1) != null) {
        sum = sum.add(new BigInteger(tag.group(1)).multiply(BigInteger.valueOf(depth)));
      }
    }
    return sum.toString();
  }
}
