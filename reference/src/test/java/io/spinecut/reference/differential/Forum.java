package io.spinecut.reference.differential;

import java.util.SplittableRandom;

/** A small document whose posts can be grouped in many ways. */
final class Forum {
  static final String XML = write();

  private Forum() {}

  private static String write() {
    SplittableRandom random = new SplittableRandom(7);
    StringBuilder xml = new StringBuilder("<f>");
    for (int thread = 0, id = 0; thread < 14; thread++) {
      xml.append("<t id='t").append(thread).append("'>");
      for (int post = random.nextInt(24); post >= 0; post--) {
        int author = (int) (60 * Math.pow(random.nextDouble(), 2));
        xml.append(
            "<p id='%d' re='%d' by='%s' day='2024-01-0%d' n='%d' x='%s'/>"
                .formatted(
                    random.nextInt(20) == 0 ? id : ++id,
                    random.nextInt(300),
                    author % 3 == 0 ? "a long name, née " + author : "u" + author,
                    1 + random.nextInt(6),
                    random.nextInt(-3, 9),
                    "1.00" + random.nextLong(Long.MAX_VALUE) + "1"));
      }
      xml.append("</t>");
    }
    return xml.append("</f>").toString();
  }
}
