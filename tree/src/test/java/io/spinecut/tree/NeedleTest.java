package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Searches in texts that nearly have the word everywhere. */
class NeedleTest {
  private static int find(String text, String word, boolean anyCase) {
    Slice slice = Slice.of(text);
    return new Needle(Slice.of(word), anyCase).find(slice.bytes(), slice.start(), slice.end());
  }

  @Test
  void itFindsWhatJavaFinds() {
    Random random = new Random(1);
    int found = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      StringBuilder text = new StringBuilder((trial % 2 == 0 ? "aa" : "ab").repeat(1_000));
      random.ints(3, 0, text.length()).forEach(at -> text.setCharAt(at, 'c'));
      int start = random.nextInt(1_500);
      StringBuilder word = new StringBuilder(text.substring(start, start + random.nextInt(1, 500)));
      random.ints(random.nextInt(2), 0, word.length()).forEach(at -> word.setCharAt(at, 'c'));
      int expected = text.indexOf(word.toString());
      assertThat(find(text.toString(), word.toString(), false)).isEqualTo(expected);
      assertThat(find(text.toString().toUpperCase(Locale.ROOT), word.toString(), true))
          .isEqualTo(expected);
      found += expected > 0 ? 1 : 0;
    }
    assertThat(found).isBetween(200, 1_800);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itTakesLinearTime() {
    String word = "a".repeat(4_000_000) + "ba";
    String text = "a".repeat(4_000_000) + word + "a".repeat(100);
    assertThat(find(text, word, false)).isEqualTo(4_000_000);
  }
}
