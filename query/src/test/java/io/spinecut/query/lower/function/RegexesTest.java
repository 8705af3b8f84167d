package io.spinecut.query.lower.function;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Matcher;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.regex.Effect;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Runs;
import io.spinecut.query.regex.Searcher;
import io.spinecut.tree.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Holds the automata against RE2/J's own matcher. */
class RegexesTest {
  private static final int PATTERNS = Integer.getInteger("spinecut.patterns", 30_000);
  private static final List<String> PIECES =
      List.of(
          "a", "k", "s", "ak", "L", "2", " ", "é", "😀", "(", ")", "(a|", "(?:", "|", "?", "*", "+",
          ")*", ")+", "{0}", "{0,2}", "{2,}", "{01}", "{", "}", "[", "]", "[^", "[a-k]", "\\d",
          "\\W", "\\n", "\\pL", "\\p{Ll}", "\\(", "\\]", "\\\\", ".", "^", "$");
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
      Regex regex;
      try {
        regex = Patterns.compile(Text.of(draw(PIECES, 7)), FLAGS.get(random.nextInt(FLAGS.size())));
      } catch (Refusal _) {
        continue;
      }
      for (int j = 0; j < 8; j++) {
        List<String> parts = List.of(draw(LETTERS, 3), draw(LETTERS, 3), draw(LETTERS, 3));
        matched += check(regex, String.join("", parts)) ? 1 : 0;
        checkParts(regex, parts);
      }
    }
    assertThat(matched).isGreaterThan(PATTERNS / 3);
  }

  /** The automaton has a state for each of the last 13 letters, which is more than it keeps. */
  @Test
  void forgettingStatesChangesNothing() {
    Regex regex = Patterns.compile(Text.of("a[ab]{12}c"), "");
    int matched = 0;
    for (int i = 0; i < 30; i++) {
      String text =
          random.ints(3000, 0, 2).mapToObj(List.of("a", "b")::get).collect(joining()) + "c";
      matched += check(regex, text) ? 1 : 0;
      checkParts(
          regex,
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

  private static boolean check(Regex regex, String text) {
    Slice slice = Slice.of("\n" + text + "a".repeat(70));
    slice.set(slice.bytes(), 1, slice.end() - 70);
    boolean expected = regex.pattern().matcher(text).find();
    assertThat(regex.test(slice)).as("%s in '%s'", regex, text).isEqualTo(expected);
    if (!regex.test(new Slice())) {
      List<String> theirs = new ArrayList<>();
      for (Matcher matcher = regex.pattern().matcher(text); matcher.find(); ) {
        theirs.add(Slice.of(text.substring(0, matcher.start())).length() + matcher.group());
      }
      List<String> ours = new ArrayList<>();
      Searcher searcher = regex.searcher();
      for (int from = 1; searcher.find(slice, from); from = searcher.matchEnd()) {
        ours.add(
            (searcher.matchStart() - 1)
                + new Slice()
                    .set(slice.bytes(), searcher.matchStart(), searcher.matchEnd())
                    .toString());
      }
      assertThat(ours).as("%s in '%s'", regex, text).isEqualTo(theirs);
      assertThat(searcher.count(slice)).isEqualTo(theirs.size());
    }
    return expected;
  }

  /** Three nested values, of which the innermost is known only by its effect. */
  private static void checkParts(Regex regex, List<String> parts) {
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
    assertThat(runs.end(inner))
        .as("%s in %s", regex, parts)
        .isEqualTo(regex.pattern().matcher(text).find());
    text = parts.get(1) + text;
    assertThat(runs.end(middle))
        .as("%s in %s", regex, parts)
        .isEqualTo(regex.pattern().matcher(text).find());
    runs.read(Slice.of(parts.get(1)));
    text = parts.get(0) + text + parts.get(1);
    assertThat(runs.end(outer))
        .as("%s in %s", regex, parts)
        .isEqualTo(regex.pattern().matcher(text).find());
  }

  private String draw(List<String> pieces, int most) {
    return random
        .ints(random.nextInt(most + 1), 0, pieces.size())
        .mapToObj(pieces::get)
        .collect(joining());
  }
}
