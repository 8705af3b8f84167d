package io.spinecut.query.lower.function;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.regex.Effect;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Replacement;
import io.spinecut.query.regex.Runs;
import io.spinecut.query.regex.Searcher;
import io.spinecut.tree.Slice;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the automata against RE2/J's matcher, where the two dialects agree. The reference module's
 * {@code PatternsAgainstSaxonTest} has the rest.
 */
class RegexesTest {
  private static final int PATTERNS = Integer.getInteger("spinecut.patterns", 30_000);
  private static final List<String> PIECES =
      List.of(
          "a", "k", "s", "ak", "L", "2", " ", "é", "😀", "(", ")", "(a|", "(?:", "|", "?", "*", "+",
          ")*", ")+", "{0}", "{0,2}", "{2,}", "{01}", "{", "}", "[", "]", "[^", "[a-k]", "\\d",
          "\\D", "\\n", "\\pL", "\\p{Ll}", "\\(", "\\]", "\\\\", ".", "^", "$");
  private static final List<String> LETTERS =
      List.of(
          "a", "a", "A", "k", "k", "\u212A", "s", "ſ", "L", "2", " ", "\n", "]", "{", "é", "É",
          "😀");
  private static final List<String> FLAGS = List.of("", "", "i", "m", "s", "ims", "q");

  private final Random random = new Random(1);

  @Test
  void everyWayOfMatchingAgrees() {
    int matched = 0;
    for (int i = 0; i < PATTERNS; i++) {
      String written = draw(PIECES, 7);
      String flags = FLAGS.get(random.nextInt(FLAGS.size()));
      Regex regex;
      try {
        regex = Patterns.compile(Text.of(written), flags);
      } catch (Refusal refusal) {
        // It alone takes a bracket in a class, and flags in a group.
        if (!written.matches("(?s).*(\\[.*\\[|\\(\\?).*")) {
          assertThatThrownBy(() -> inRe2(written, flags), "%s: %s", written, refusal.getMessage());
        }
        continue;
      }
      // It folds the case of categories, and won't repeat a brace.
      if ((flags.contains("i") && written.contains("{Ll}")) || written.matches(".*\\{[*+?{].*")) {
        continue;
      }
      Pattern theirs = inRe2(written, flags);
      for (int j = 0; j < 8; j++) {
        List<String> parts = List.of(draw(LETTERS, 3), draw(LETTERS, 3), draw(LETTERS, 3));
        String text = String.join("", parts);
        matched += dialectsAgree(theirs, text) && check(regex, theirs, text) ? 1 : 0;
        checkParts(regex, theirs, parts);
      }
    }
    assertThat(matched).isGreaterThan(PATTERNS / 3);
  }

  /** The automaton has a state for each of the last 13 letters, which is more than it keeps. */
  @Test
  void forgettingStatesChangesNothing() {
    Regex regex = Patterns.compile(Text.of("a[ab]{12}c"), "");
    Pattern theirs = Pattern.compile("a[ab]{12}c");
    int matched = 0;
    for (int i = 0; i < 30; i++) {
      String text =
          random.ints(3000, 0, 2).mapToObj(List.of("a", "b")::get).collect(joining()) + "c";
      matched += check(regex, theirs, text) ? 1 : 0;
      checkParts(
          regex,
          theirs,
          List.of(text.substring(0, 1000), text.substring(1000, 2995), text.substring(2995)));
    }
    assertThat(matched).isBetween(1, 29);
  }

  @Test
  void commonSearchesHaveWordsToLookFor() {
    assertThat(Patterns.compile(Text.of("(^|\\W)sources?(\\W|$)"), "").words()).hasSize(1);
    assertThat(Patterns.compile(Text.of("cat|dog"), "i").words()).hasSize(2);
    assertThat(Patterns.compile(Text.of("cat|\\d"), "").words()).isEmpty();
  }

  /** Read backward, these have a state for each of the next 13 letters, in each of many blocks. */
  @ParameterizedTest
  @ValueSource(strings = {"([aé]{12})a", "(é)[aé😀]{12}a|(😀+)", "(a.*?😀😀😀)|^(é)|é$"})
  void longTextsAreTracedInBlocks(String written) {
    String text =
        random
            .ints(60_000, 0, 7)
            .mapToObj(at -> at == 0 ? "😀" : at < 4 ? "a" : "é")
            .collect(joining());
    assertThat(check(Patterns.compile(Text.of(written), ""), Pattern.compile(written), text))
        .isTrue();
  }

  private static Pattern inRe2(String written, String flags) {
    return Pattern.compile(
        flags.contains("q") ? Pattern.quote(written) : written,
        (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0)
            | (flags.contains("m") ? Pattern.MULTILINE : 0)
            | (flags.contains("s") ? Pattern.DOTALL : 0));
  }

  private static boolean check(Regex regex, Pattern pattern, String text) {
    Slice slice = Slice.of("\n" + text + "a".repeat(70));
    slice.set(slice.bytes(), 1, slice.end() - 70);
    boolean expected = pattern.matcher(text).find();
    assertThat(regex.test(slice)).as("%s in '%s'", regex, text).isEqualTo(expected);
    if (!regex.test(new Slice())) {
      for (int group = 0; group <= pattern.groupCount(); group++) {
        String marked = regex.toString().startsWith("q/") ? "<>" : "<$" + group + ">";
        Slice ours = new Slice().set(slice.bytes(), slice.start(), slice.end());
        new Replacement(regex, marked).apply(ours);
        assertThat(ours.toString())
            .as("%s of %s in '%s'", marked, regex, text)
            .isEqualTo(pattern.matcher(text).replaceAll(marked));
      }
      int matches = 0;
      for (Matcher matcher = pattern.matcher(text); matcher.find(); ) {
        matches++;
      }
      assertThat(regex.searcher().count(slice)).isEqualTo(matches);
    }
    return expected;
  }

  /** RE2/J takes a last newline for the start of one more line. */
  private static boolean dialectsAgree(Pattern pattern, String text) {
    return (pattern.flags() & Pattern.MULTILINE) == 0 || !text.endsWith("\n");
  }

  private static void checkRun(boolean found, Pattern pattern, String text, List<String> parts) {
    if (dialectsAgree(pattern, text)) {
      assertThat(found).as("%s in %s", pattern, parts).isEqualTo(pattern.matcher(text).find());
    }
  }

  /** Three nested values, of which the innermost is known only by its effect. */
  private static void checkParts(Regex regex, Pattern pattern, List<String> parts) {
    Searcher searcher = regex.searcher();
    List<Effect> effects =
        parts.stream().map(part -> searcher.runs().effectOf(Slice.of(part))).toList();
    Runs runs = searcher.runs();
    Runs.Run outer = runs.start();
    runs.read(Slice.of(parts.get(0)));
    Runs.Run middle = runs.start();
    runs.read(Slice.of(parts.get(1)));
    Runs.Run inner = runs.start();
    runs.read(effects.get(2).then(effects.get(0)));
    String text = parts.get(2) + parts.get(0);
    checkRun(runs.end(inner), pattern, text, parts);
    text = parts.get(1) + text;
    checkRun(runs.end(middle), pattern, text, parts);
    runs.read(Slice.of(parts.get(1)));
    text = parts.get(0) + text + parts.get(1);
    checkRun(runs.end(outer), pattern, text, parts);
  }

  private String draw(List<String> pieces, int most) {
    return random
        .ints(random.nextInt(most + 1), 0, pieces.size())
        .mapToObj(pieces::get)
        .collect(joining());
  }
}
