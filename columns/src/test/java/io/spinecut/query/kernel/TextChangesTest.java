package io.spinecut.query.kernel;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Terms;
import io.spinecut.tree.WordTest;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Holds the kernels against Java's strings, on slices that end near and far from their array's end.
 */
class TextChangesTest {
  private static final List<String> ASCII = List.of("a", "Z", "@", "[", "`", "{", "zA", "word ");
  private static final List<String> ANY =
      List.of("a", "Z", " ", " ", "\n", "\t", "é", "Σ", "ß", "😀");

  private final Random random = new Random(3);

  @Test
  void longTextsChangeCaseAsAWhole() {
    List<String> letters = List.of("a", " ", "ß", "İ", "𐐀", "𐐨");
    for (int trial = 0; trial < 200; trial++) {
      String text = random.ints(1_000, 0, letters.size()).mapToObj(letters::get).collect(joining());
      check(TextChanges.LOWER_CASE, text, text.toLowerCase(Locale.ROOT));
      check(TextChanges.UPPER_CASE, text, text.toUpperCase(Locale.ROOT));
    }
  }

  @Test
  void aSearchAfterAChangeOfCaseMissesNoCharacter() {
    for (int character = 0x80; character < 0x20000; character++) {
      String own = Character.toString(character);
      for (boolean upper :
          Character.isDefined(character) && Character.getType(character) != Character.SURROGATE
              ? List.of(false, true)
              : List.<Boolean>of()) {
        TextChange change = upper ? TextChanges.UPPER_CASE : TextChanges.LOWER_CASE;
        String changed = upper ? own.toUpperCase(Locale.ROOT) : own.toLowerCase(Locale.ROOT);
        assertThat(change.apply(own)).isEqualTo(changed);
        int[] around = ("-" + changed + "-").codePoints().toArray();
        for (int from = 0; from < around.length && !changed.equals(own); from++) {
          for (int to = from + 1; to <= around.length; to++) {
            var sought = List.of(new Needle(Slice.of(new String(around, from, to - from))));
            Slice before = Slice.of("-" + own + "-");
            assertThat(hasAny(before, change.wordsBefore(sought))).as(own).isTrue();
            assertThat(!Terms.isPlain(before) || hasAny(before, change.plainWordsBefore(sought)))
                .as(own)
                .isTrue();
          }
        }
        assertThat(changed.codePoints()).as(own).allMatch(Terms::isLetter);
        assertThat(!Terms.isPlain(Slice.of(own)) || Terms.isPlain(Slice.of(changed)))
            .as(own)
            .isTrue();
      }
    }
  }

  private static boolean hasAny(Slice text, List<Needle> words) {
    return words.isEmpty() || WordTest.anyOf(words).test(text);
  }

  @Test
  void longTextsAreCutBetweenCharacters() {
    for (int trial = 0; trial < 500; trial++) {
      String text = random.ints(400, 0, ANY.size()).mapToObj(ANY::get).collect(joining());
      int from = random.nextInt(200);
      int to = from + random.nextInt(200);
      String part =
          text.substring(text.offsetByCodePoints(0, from), text.offsetByCodePoints(0, to));
      check(TextChanges.between(from, to), text, part);
    }
  }

  /** Java's own rule looks for letters anywhere in the word. */
  @Test
  void aSigmaIsFinalAfterALetterAndBeforeNone() {
    check(TextChanges.LOWER_CASE, "ΑΣ-Β Α1Σ Α\u0301Σ. ΑΣ'Α Σ 𐐀Σ", "ας-β α1σ α\u0301ς. ασ'α σ 𐐨ς");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void caseChangesInLinearTime() {
    int count = 2_000_000;
    assertThat(TextChanges.UPPER_CASE.apply("ß".repeat(count))).hasSize(2 * count);
    assertThat(TextChanges.LOWER_CASE.apply("İ".repeat(count))).hasSize(2 * count);
    assertThat(TextChanges.LOWER_CASE.apply("Σ".repeat(100_000)))
        .isEqualTo("σ".repeat(99_999) + "ς");
  }

  @Test
  void eachAgreesWithItsPlainTwin() {
    for (int trial = 0; trial < 3000; trial++) {
      List<String> letters = trial % 2 == 0 ? ASCII : ANY;
      String text =
          random
              .ints(random.nextInt(90), 0, letters.size())
              .mapToObj(letters::get)
              .collect(joining());
      int at = text.indexOf("Za");
      int[] characters = text.codePoints().toArray();
      int from = Math.min(3, characters.length);
      assertThat(padded(text).codePoints()).isEqualTo(characters.length);
      check(TextChanges.LOWER_CASE, text, text.toLowerCase(Locale.ROOT));
      check(TextChanges.UPPER_CASE, text, text.toUpperCase(Locale.ROOT));
      check(TextChanges.NORMALIZE_SPACE, text, text.strip().replaceAll("\\s+", " "));
      check(TextChanges.before("Za"), text, at < 0 ? "" : text.substring(0, at));
      check(TextChanges.after("Za"), text, at < 0 ? "" : text.substring(at + 2));
      check(
          TextChanges.between(3, 40),
          text,
          new String(characters, from, Math.min(40, characters.length) - from));
      check(TextChanges.translate("aaZ", "xy"), text, text.replace('a', 'x').replace("Z", ""));
      check(TextChanges.translate("a😀", "é"), text, text.replace('a', 'é').replace("😀", ""));
    }
  }

  @Test
  void lowerCaseInPlaceAgreesOrDeclines() {
    for (int trial = 0; trial < 1000; trial++) {
      String text =
          random.ints(random.nextInt(90), 0, ANY.size()).mapToObj(ANY::get).collect(joining());
      Slice slice = withRoom(text);
      assertThat(TextChanges.LOWER_CASE.applyInPlace(slice)).isTrue();
      assertThat(slice).hasToString(text.toLowerCase(Locale.ROOT).replace('ς', 'σ'));
    }
    // The lower case of these is longer, and shorter.
    assertThat(TextChanges.LOWER_CASE.applyInPlace(withRoom("aİ"))).isFalse();
    assertThat(TextChanges.LOWER_CASE.applyInPlace(withRoom("aẞ"))).isFalse();
  }

  private static Slice withRoom(String text) {
    Slice slice = Slice.of(text);
    return slice.set(Arrays.copyOf(slice.bytes(), slice.end() + 128), 0, slice.end());
  }

  private void check(TextChange change, String text, String expected) {
    Slice slice = padded(text);
    byte[] bytes = slice.bytes();
    byte[] before = bytes.clone();
    change.apply(slice);
    assertThat(slice).as(text).hasToString(expected);
    assertThat(bytes).isEqualTo(before);
  }

  private Slice padded(String text) {
    int after = random.nextInt(50);
    Slice slice = Slice.of("é" + text + "é\n".repeat(after));
    return slice.set(slice.bytes(), 2, slice.end() - 3 * after);
  }
}
