package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.synthetic.Notation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recursion fails on a bad value just if the plain one would get to it. */
class FoldErrorsTest {
  private static final String ERROR = Trial.EQUAL + ", and an error";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "f($n) { $n/@w + sum($n/a/local:f(.)) }; local:f(/*)",
        "f($n) { $n/@w + sum($n/*/a/local:f(.)) }; local:f(/*)",
        "f($n) { if ($n/self::b) then 0 else $n/@w + sum($n/*/local:f(.)) }; local:f(/*)",
        "f($n) { $n/@w + sum(for $c in $n/* where $c/a return local:f($c)) }; sum(/*/a/local:f(.))",
        "f($n) { if (empty($n)) then 0 else $n/@w + local:f($n/*[1]) }; local:f(/*)",
        """
        f($n) { $n/@w + sum($n/*/local:g(.)) };
        declare function local:g($n) { sum($n/*/local:f(.)) }; local:f(/*)\
        """,
        """
        f($n) { if ($n/b) then local:g($n) else sum($n/a/local:f(.)) };
        declare function local:g($n) { $n/@w + sum($n/b/local:f(.)) }; local:f(/*)\
        """,
        "f($n) { $n/@w > 3 and exists($n/*[local:f(.)]) }; local:f(/*)",
        "f($n) { exists($n/a[local:f(.)]) or $n/@w > 3 }; local:f(/*)",
        "f($n) { if ($n/a[local:f(.)]) then not($n/b[local:f(.)]) else $n/@w > 3 }; local:f(/*)"
      })
  void onRandomTreesWithOneBadValue(String rest) {
    String query = "declare function local:" + rest;
    SplittableRandom random = new SplittableRandom(3);
    Set<Boolean> failed = new HashSet<>();
    for (int round = 0; round < 40; round++) {
      String document = withOneBadValue(tree(random, 4), random);
      Verdict verdict = Trial.of(document, Notation.XML, IntStream.of(40)).judge(query);

      assertThat(verdict.name()).as("%s: %s", document, verdict.detail()).startsWith(Trial.EQUAL);
      failed.add(verdict.name().equals(ERROR));
    }
    assertThat(failed).as("some values are reached and some are spared").hasSize(2);
  }

  private static String tree(SplittableRandom random, int levels) {
    StringBuilder children = new StringBuilder();
    for (int left = levels == 0 ? 0 : random.nextInt(1, 3); left > 0; left--) {
      children.append(tree(random, levels - 1));
    }
    String name = random.nextInt(3) == 0 ? "b" : "a";
    return "<%s w='%d'>%s</%s>".formatted(name, random.nextInt(10), children, name);
  }

  private static String withOneBadValue(String document, SplittableRandom random) {
    int[] digits =
        IntStream.range(0, document.length())
            .filter(at -> Character.isDigit(document.charAt(at)))
            .toArray();
    int at = digits[random.nextInt(digits.length)];
    return document.substring(0, at) + 'x' + document.substring(at + 1);
  }

  @Test
  void severalItemsBesideAnEmptyResultAreNoError() {
    for (String sum : List.of("local:f($c) + $c/v", "$c/v + local:f($c)")) {
      for (String weight : List.of("", ",\"w\":1")) {
        String json = "{\"w\":5,\"c\":{\"v\":1,\"v\":2" + weight + "}}";
        Trial.Verdict verdict =
            Trial.of(json, Notation.JSON, IntStream.of(5))
                .judge(
                    "declare function local:f($n) { max(($n/w, for $c in $n/c return "
                        + sum
                        + ")) }; local:f(/json)");
        assertThat(verdict.name()).as(verdict.detail()).startsWith(Trial.EQUAL);
      }
    }
  }
}
