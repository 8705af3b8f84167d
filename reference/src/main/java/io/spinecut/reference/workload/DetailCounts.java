package io.spinecut.reference.workload;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import io.spinecut.synthetic.Fields;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/** The classes that only realistic shapes have: authors, words, scores and amounts. */
final class DetailCounts {
  private static final int GROUP_THRESHOLDS = 500;
  private static final int COUNTS = 0;
  private static final int CENTS = 1;

  private final Dialect dialect;
  private final Fields fields;
  private final WeightHistogram byScore = new WeightHistogram(2);
  private final long[] byWord = new long[Fields.WORDS.size()];
  private final long[] lastItemWithWord = new long[Fields.WORDS.size()];

  /** For each author, items by their score clamped to 0 to {@link #GROUP_THRESHOLDS}. */
  private final long[][] byAuthor;

  DetailCounts(Dialect dialect, Fields fields, boolean realistic) {
    this.dialect = dialect;
    this.fields = fields;
    this.byAuthor = new long[realistic ? Fields.AUTHORS.size() : 0][GROUP_THRESHOLDS + 1];
    Arrays.fill(lastItemWithWord, -1);
  }

  void add(long id, int score) {
    byScore.add(COUNTS, score, 1);
    byScore.add(CENTS, score, fields.cents(id));
    byAuthor[fields.author(id)][Math.clamp(score, 0, GROUP_THRESHOLDS)]++;
    for (int i = 0, count = fields.wordCount(id); i < count; i++) {
      int word = fields.word(id, i);
      byWord[word] += lastItemWithWord[word] == id ? 0 : 1;
      lastItemWithWord[word] = id;
    }
  }

  Map<QueryClass, Family> families() {
    String items = "//" + dialect.holder();
    return Map.of(
        QueryClass.STRING_EQUALITY,
        Family.of(
            Fields.AUTHORS.size(),
            author ->
                "count(%s[%s = '%s'])"
                    .formatted(items, dialect.author(), Fields.AUTHORS.get(author)),
            author -> Long.toString(itemsBy(author, -1))),
        QueryClass.CONTAINS,
        Family.of(
            Fields.WORDS.size() - Fields.SHORT_WORDS,
            variant ->
                "count(//text[contains(., '%s')])"
                    .formatted(Fields.WORDS.get(Fields.SHORT_WORDS + variant)),
            variant -> Long.toString(byWord[Fields.SHORT_WORDS + variant])),
        QueryClass.CHILD_FIELD,
        Family.of(
            2000,
            variant -> "count(" + items + dialect.heavierThan(score(variant)) + ")",
            variant -> Long.toString(byScore.above(COUNTS, score(variant)))),
        QueryClass.DECIMAL_SUM,
        Family.of(
            2000,
            variant -> "sum(" + items + dialect.heavierThan(score(variant)) + "/amount)",
            variant ->
                BigDecimal.valueOf(byScore.above(CENTS, score(variant)), 2)
                    .stripTrailingZeros()
                    .toPlainString()),
        QueryClass.GROUP,
        Family.of(
            GROUP_THRESHOLDS,
            threshold ->
                "for $p in %s%s group by $a := $p/%s order by count($p) descending return [$a, count($p)]"
                    .formatted(items, dialect.heavierThan(threshold), dialect.author()),
            this::topAuthors));
  }

  /** Every threshold from -1000 to 999, starting at 100. */
  private static int score(int variant) {
    return (variant + 1100) % 2000 - Fields.MAX_WEIGHT;
  }

  /** A threshold of -1 counts all of the author's items. */
  private long itemsBy(int author, int threshold) {
    return Arrays.stream(byAuthor[author], threshold + 1, GROUP_THRESHOLDS + 1).sum();
  }

  private String topAuthors(int threshold) {
    record Row(String author, long items) {}
    return IntStream.range(0, byAuthor.length)
        .mapToObj(author -> new Row(Fields.AUTHORS.get(author), itemsBy(author, threshold)))
        .filter(row -> row.items > 0)
        .sorted(comparingLong(Row::items).reversed().thenComparing(Row::author))
        .limit(CheckedQuery.ROWS)
        .map(row -> row.author + "\t" + row.items)
        .collect(joining("\n"));
  }
}
