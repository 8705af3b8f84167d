package io.spinecut.query.regex;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.Slice;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Rows of sets against the platform's patterns, on runs that make the search give up midway. */
class FlatSearchTest {
  private static final List<String> SETS =
      List.of("a", "b", "é", ".", "[^a]", "[aé]", "[^é😀]", "[b😀]");
  private static final List<String> REPEATS =
      List.of("", "", "*", "+", "?", "*?", "+?", "{2}", "{2,}", "{1,3}", "{0,2}?");
  private static final List<String> CHARACTERS = List.of("a", "b", "c", "é", "😀");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void matchesAndGroupsAreThoseOfABacktrackingSearch() {
    for (int trial = 0; trial < 3_000; trial++) {
      String pattern =
          any(List.of("", "", "^"))
              + items()
              + "("
              + any(SETS)
              + any(REPEATS)
              + ")"
              + items()
              + any(List.of("", "", "$", "c"));
      Regex regex = new Regex(pattern, Flags.of(""));
      Pattern expected = Pattern.compile(pattern);
      for (int texts = 0; texts < 6 && !regex.test(new Slice()); texts++) {
        String text = text();
        assertThat(regex.test(Slice.of(text)))
            .as("%s in %s", pattern, text)
            .isEqualTo(expected.matcher(text).find());
        assertThat(new Replacement(regex, "<$1>").apply(text))
            .as("%s in %s", pattern, text)
            .isEqualTo(expected.matcher(text).replaceAll("<$1>"));
      }
    }
  }

  @Test
  void itGivesUpWhereItWouldTakeTooLong() {
    Regex regex = new Regex("a*a*a*a*a*b", Flags.of(""));
    String run = "a".repeat(100_000);
    assertThat(new Replacement(regex, "-").apply("ab" + run + "cab")).isEqualTo("-" + run + "c-");
  }

  private String items() {
    return random.nextBoolean() ? "" : any(SETS) + any(REPEATS);
  }

  private String text() {
    StringBuilder text = new StringBuilder();
    for (int runs = random.nextInt(12); runs > 0; runs--) {
      text.repeat(any(CHARACTERS), random.nextInt(8) == 0 ? random.nextInt(80) : random.nextInt(4));
    }
    return text.toString();
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
