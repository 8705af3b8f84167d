package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Searches in the text of realistic items, and in all the text below them. */
final class TextCounts {
  private static final int VARIANTS = 1024;

  /** The sought words are a long's worth from this rank, each in about one text in 400. */
  private static final int FIRST_SOUGHT = 1000;

  private static final int FEWEST_WORDS = 12;
  private static final int WORD_COUNTS = 16;

  private final Dialect dialect;
  private final Fields fields;
  private final long[] itemsAboveWord = new long[Long.SIZE];
  private final long[] textsWithMoreWords = new long[WORD_COUNTS];

  TextCounts(Dialect dialect, Fields fields) {
    this.dialect = dialect;
    this.fields = fields;
  }

  /** Counts an item's own text, and gives the sought words that stand between two spaces in it. */
  long read(long id) {
    int count = fields.wordCount(id);
    for (int at = 0; at < WORD_COUNTS && FEWEST_WORDS + at < count; at++) {
      textsWithMoreWords[at]++;
    }
    long words = 0;
    for (int at = 1; at < count - 1; at++) {
      int sought = fields.word(id, at) - FIRST_SOUGHT;
      words |= sought >= 0 && sought < Long.SIZE ? 1L << sought : 0;
    }
    return words;
  }

  void add(Children.Item item) {
    for (long words = item.words(); words != 0; words &= words - 1) {
      itemsAboveWord[Long.numberOfTrailingZeros(words)]++;
    }
  }

  Map<QueryClass, Family> families() {
    return Map.of(
        QueryClass.REGEX,
        Family.of(
            VARIANTS,
            variant ->
                "count(//text[matches(., '^(\\w+\\W+){%d}')]) + %d"
                    .formatted(FEWEST_WORDS + variant % WORD_COUNTS, variant),
            variant -> Long.toString(textsWithMoreWords[variant % WORD_COUNTS] + variant)),
        QueryClass.MIXED_CONTAINS,
        below(word -> "contains(string(.), ' " + word + " ')"),
        QueryClass.MIXED_REGEX,
        below(word -> "matches(string(.), '\\s+" + word + "\\s+')"),
        QueryClass.MIXED_LOWER_CASE,
        below(word -> "contains(lower-case(string(.)), ' " + word + " ')"));
  }

  private Family below(UnaryOperator<String> test) {
    return Family.of(
        VARIANTS,
        variant ->
            "count(//%s[%s]) + %d"
                .formatted(
                    dialect.anyItem(),
                    test.apply(Fields.WORDS.get(FIRST_SOUGHT + variant % Long.SIZE)),
                    variant),
        variant -> Long.toString(itemsAboveWord[variant % Long.SIZE] + variant));
  }
}
