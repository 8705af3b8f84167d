package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An item against its neighbours and its record's other lists. Flat records are visited by paths
 * and nested ones by their shape. Both have lists that span several words of a mask.
 */
class ComparisonsInRecordsTest {
  private static final SplittableRandom RANDOM = new SplittableRandom(5);
  private static final List<Trial> TRIALS = List.of(trial(0), trial(3));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "preceding-sibling::e[1]/@k = 'a'",
        "following-sibling::e[1][@n > 2]",
        "preceding-sibling::e[@k = 'b'][1]/@n > @n",
        "following-sibling::e[@k = 'b'][1]/@n > @n",
        "preceding-sibling::e[@k != 'b'][last()]/@n = 1",
        "following-sibling::e[@n = 3][last()]/@k = @k",
        "preceding-sibling::*[1]/self::e",
        "@k = 'a' and @id = preceding-sibling::e[@n < 3][1]/@id",
        "note = following-sibling::e[note][1]/note",
        "preceding-sibling::e[1]/following-sibling::e[@n = 0][1]/@k = 'c'",
        "@id = ../../team/p/@id",
        "@n = 1 and @id = ../../team/p[@k = 'a']/@id",
        "not(@id = ancestor::m/team/p/@id)",
        "@n = 0 or ../../team/p/@k = e/@k",
        "@n > 2 and @id = preceding-sibling::e[@k = 'a']/@id",
        "@n = 0 or @k = 'c' and @id = .//e/@id",
        "@day < @end",
        "@day = ../../@day",
        "@day >= preceding-sibling::e[1]/@end",
        "@day <= @time",
        "string(@id) < string(@n)",
        "string(@id) != string(@n)",
        "note != ../../title",
        "note = ../../title"
      })
  void agreesWithTheEvaluator(String test) {
    for (Trial trial : TRIALS) {
      Trial.Verdict verdict = trial.judge("string-join(//e[" + test + "]/@at, ' ')");
      assertThat(verdict.name()).as(verdict.detail()).isEqualTo(Trial.ANSWERED);
    }
  }

  private static Trial trial(int levels) {
    byte[] text = ("<r>" + some(24, () -> match(levels)) + "</r>").getBytes(UTF_8);
    return new Trial(
        TreeReader.read(text, Notation.XML),
        List.of(
            Cut.of(text, Notation.XML, text.length),
            Cut.of(text, Notation.XML, text.length / 5),
            new Cut(text, Notation.XML, text.length / 2, TileLimits.ofRows(150))),
        Long.MAX_VALUE);
  }

  private static String match(int levels) {
    Supplier<String> player = () -> "<p id='%d' k='%s'/>".formatted(RANDOM.nextInt(30), kind());
    return "<m day='%s'><title>%s</title>%s<es>%s</es></m>"
        .formatted(
            day(),
            prose(),
            some(RANDOM.nextInt(3), () -> "<team>" + some(RANDOM.nextInt(9), player) + "</team>"),
            some(RANDOM.nextInt(RANDOM.nextInt(4) == 0 ? 150 : 8), () -> event(levels)));
  }

  private static String event(int levels) {
    return "<e at='%d' id='%d' k='%s' n='%d' day='%s' end='%s' time='%sT10:00:00Z'>%s%s</e>"
        .formatted(
            RANDOM.nextInt(1000),
            RANDOM.nextInt(30),
            kind(),
            RANDOM.nextInt(5),
            day(),
            day(),
            day(),
            RANDOM.nextInt(5) == 0 ? "" : "<note>" + prose() + "</note>",
            some(levels == 0 ? 0 : RANDOM.nextInt(5) / 2, () -> event(levels - 1)));
  }

  private static String kind() {
    return String.valueOf("abc".charAt(RANDOM.nextInt(3)));
  }

  private static String day() {
    return "2024-0%d-1%d".formatted(1 + RANDOM.nextInt(2), RANDOM.nextInt(4));
  }

  /** Half are of a few that differ only in length or past their first eight bytes. */
  private static String prose() {
    return RANDOM.nextBoolean()
        ? List.of("", "one word", "one words", "one wordé", "one word of a", "one word of b")
            .get(RANDOM.nextInt(6))
        : some(RANDOM.nextInt(1, 14), () -> Integer.toString(RANDOM.nextInt(99_999), 36) + "x ");
  }

  private static String some(int count, Supplier<String> item) {
    return Stream.generate(item).limit(count).collect(joining());
  }
}
