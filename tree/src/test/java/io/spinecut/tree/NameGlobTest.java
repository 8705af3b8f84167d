package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class NameGlobTest {
  @Test
  void agreesWithARegularExpression() {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      String glob = draw(random, "ab*?");
      String name = draw(random, "ab");
      boolean expected = name.matches(glob.replace('?', '.').replace("*", ".*"));
      assertThat(NameGlob.matches(glob, name)).as("%s on %s", glob, name).isEqualTo(expected);
      assertThat(!expected || name.startsWith(NameGlob.prefix(glob))).isTrue();
    }
  }

  private static String draw(Random random, String alphabet) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(7), 0, alphabet.length())
        .forEach(at -> text.append(alphabet.charAt(at)));
    return text.toString();
  }
}
