package io.spinecut.bench.engine;

import io.spinecut.synthetic.dump.Vocabulary;
import java.util.List;
import java.util.SplittableRandom;

/** What the {@code text} of a record holds, in {@code bench text}. */
enum ProseKind {
  PLAIN,

  /** Escaped HTML, which packs well. */
  TEMPLATED,

  /** One in twenty has a child, which may cut a word. */
  SOME_CHILDREN,

  /** Each has a few paragraphs and no text of its own. */
  PARAGRAPHS,

  CYRILLIC;

  private static final List<String> WORDS = Vocabulary.WORDS;

  /** The same word in this kind's script. */
  String spell(String word) {
    StringBuilder spelled = new StringBuilder();
    word.chars()
        .forEach(it ->
            spelled.append(
                (char) (this == CYRILLIC && it >= 'a' && it <= 'z' ? it - 'a' + 'а' : it)));
    return spelled.toString();
  }

  void draw(SplittableRandom random, StringBuilder into) {
    switch (this) {
      case PLAIN, CYRILLIC -> words(random, 120, into);
      case TEMPLATED -> {
        for (int left = random.nextInt(1, 9); left > 0; left--) {
          into.append("&lt;p class='comment-body'>&lt;span class='invisible'>");
          words(random, 14, into);
          into.append("&lt;/span>&lt;/p>");
        }
      }
      case SOME_CHILDREN -> {
        words(random, 60, into);
        into.append(random.nextInt(20) == 0 ? "<sub>" + random.nextInt(9) + "</sub>" : " ");
        words(random, 60, into);
      }
      case PARAGRAPHS -> {
        for (int left = random.nextInt(1, 4); left > 0; left--) {
          words(random, 90, into.append("<p>"));
          into.append("</p>");
        }
      }
    }
  }

  /** By Zipf's law. */
  private void words(SplittableRandom random, int most, StringBuilder into) {
    for (int left = random.nextInt(1, most); left > 0; left--) {
      into.append(spell(WORDS.get((int) Math.pow(WORDS.size(), random.nextDouble()) - 1)));
      into.append(left == 1 ? "" : random.nextInt(10) == 0 ? ", " : " ");
    }
  }
}
