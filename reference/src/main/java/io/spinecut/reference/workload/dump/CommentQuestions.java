package io.spinecut.reference.workload.dump;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.synthetic.dump.Discussion;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;

/** C1 to C8, on flat comments. */
final class CommentQuestions extends Questions<Discussion> {
  private static final int FIRST_AUTHOR = 20;
  private static final int MONTHS = 10;
  private static final long FIRST_EDIT_HOUR = 1_690_000_000 / 3_600;

  private final Thresholds byScore = tally(new Thresholds(100));
  private final Cells scoresByAuthor = tally(Cells.sums(VARIANTS));

  /** A row for each month from February, of what was created in it or later. */
  private final Thresholds toxic = tally(new Thresholds(9_000, MONTHS, Cells::sums));

  private final Cells negatedLeastScores = tally(Cells.maxima(Discussion.AUTHORS));
  private final WordCounts words = tally(new WordCounts());
  private final Samples ids = tally(new Samples("0"));
  private final Cells likedByAuthor = tally(Cells.sums(Discussion.AUTHORS));
  private final Thresholds byEditHour = tally(new Thresholds(FIRST_EDIT_HOUR));

  @Override
  void define() {
    form(1, "count(/json/_[score > ?])", byScore);
    form(2, "sum(/json/_[author = 'u?']/score)", FIRST_AUTHOR, scoresByAuthor::get);
    form(
        3,
        v ->
            with(
                "count(/json/_[toxicity > ? and created >= '?'])",
                text(toxic.base() + v, 4),
                YearMonth.of(2023, 2 + v % MONTHS)),
        v -> toxic.above(v % MONTHS, v));
    form(
        4,
        "count(distinct-values(/json/_[score > 3 and score < ?]/author))",
        100,
        v -> negatedLeastScores.values().filter(negated -> negated > -100 - v).count());
    form(5, "count(/json/_[contains(body, '?')])", words);
    form(6, "count(/json/_[id = ?])", ids);
    List<String> busiest =
        groupRows(Discussion.AUTHORS, Discussion::authorName, likedByAuthor::get)
            .limit(CheckedQuery.ROWS + 1)
            .toList();
    form(
        7,
        topGroups("/json/_[score > 3 and author != 'u?']", "$n/author"),
        0,
        v -> firstRows(busiest.stream().filter(row -> !row.startsWith("u" + v + "\t"))));
    form(
        8,
        v -> with("count(/json/_[number(edited) > ?])", (FIRST_EDIT_HOUR + v) * 3_600),
        v -> byEditHour.above(0, v));
  }

  @Override
  void add(Discussion thread) {
    for (Discussion.Comment comment : thread.comments()) {
      byScore.count(comment.score());
      scoresByAuthor.add(comment.author() - FIRST_AUTHOR, comment.score());
      long toxicity = ceiling(comment.toxicity(), 10_000);
      if (toxicity > toxic.base()) {
        LocalDate day = LocalDate.ofEpochDay(comment.created() / 86_400);
        int months = day.getYear() > 2023 ? MONTHS : Math.min(MONTHS, day.getMonthValue() - 1);
        for (int month = 0; month < months; month++) {
          toxic.add(month, toxicity, 1);
        }
      }
      if (comment.score() > 3) {
        negatedLeastScores.add(comment.author(), -comment.score());
        likedByAuthor.add(comment.author(), 1);
      }
      words.add(comment.body());
      ids.offer(comment.id(), () -> 1);
      byEditHour.count(Math.ceilDiv(comment.edited(), 3_600));
    }
  }
}
