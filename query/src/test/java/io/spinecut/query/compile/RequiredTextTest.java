package io.spinecut.query.compile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class RequiredTextTest {
  private static final List<String> PIECES =
      List.of(
          "a", "k", "s", "ak", "L", "2", " ", "(", ")", "(?:", "|", "?", "*", "+", "{0}", "{0,2}",
          "{", "}", "[", "]", "[^", "\\d", "\\pL", "\\p{Ll}", "\\(", "\\]", "\\\\", ".", "^", "$");
  private static final List<String> LETTERS =
      List.of("a", "A", "k", "\u212A", "s", "ſ", "L", "2", " ", "]", "{", "(");

  @Test
  void findsTheWordOfACommonSearch() {
    assertThat(RequiredText.of("(^|\\W)sources?(\\W|$)")).isEqualTo("source");
    assertThat(RequiredText.of("\\d{2,4} BC")).isEqualTo(" BC");
    assertThat(RequiredText.of("cat|dog")).isEmpty();
  }

  @Test
  void neverRejectsATextThatMatches() {
    Random random = new Random(1);
    int matched = 0;
    for (int i = 0; i < 60_000; i++) {
      String regex = draw(random, PIECES, 6);
      String flags = random.nextBoolean() ? "i" : "";
      Pattern pattern;
      try {
        pattern = Regexes.compile(Text.of(regex), flags);
      } catch (Refusal _) {
        continue;
      }
      Predicate<String> mayMatch = RequiredText.test(regex, flags);
      for (int j = 0; j < 20; j++) {
        String text = draw(random, LETTERS, 5);
        if (pattern.matcher(text).find()) {
          matched++;
          assertThat(mayMatch.test(text)).as("/%s/%s on '%s'", regex, flags, text).isTrue();
        }
      }
    }
    assertThat(matched).isGreaterThan(10_000);
  }

  private static String draw(Random random, List<String> pieces, int most) {
    return random
        .ints(1 + random.nextInt(most), 0, pieces.size())
        .mapToObj(pieces::get)
        .collect(joining());
  }
}
