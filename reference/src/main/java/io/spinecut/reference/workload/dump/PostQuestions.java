package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Posts;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.YearMonth;

/** P1 to P7, on a question site's posts. */
final class PostQuestions extends Questions<Posts.Post> {
  private static final int FIRST_OWNER = 20;
  private static final YearMonth FIRST_MONTH = YearMonth.of(2010, 1);
  private static final long FIRST_DAY = Posts.START / 86_400 + 2_500;

  private final Thresholds questionsByScore = tally(new Thresholds(20));
  private final Samples scores = tally(new Samples(""));
  private final Cells viewsByOwner = tally(Cells.sums(VARIANTS));

  /** Counts, and then sums of scores. */
  private final Thresholds byViews = tally(new Thresholds(500, 2, Cells::sums));

  private final Thresholds months = tally(new Thresholds(5, Posts.DAYS / 28, Cells::sums));
  private final WordCounts words = tally(new WordCounts());
  private final Thresholds unresolvedByDay = tally(new Thresholds(FIRST_DAY - 1));

  @Override
  void define() {
    form(1, "count(//row[@PostTypeId = 1][@Score > ?])", questionsByScore);
    form(2, "string(//row[@Id = ?]/@Score)", scores);
    form(3, "sum(//row[@OwnerUserId = ?]/@ViewCount)", FIRST_OWNER, viewsByOwner::get);
    form(4, "avg(//row[@ViewCount > ?]/@Score)", byViews.base(), this::averageScore);
    form(
        5,
        topGroups("//row[@Score > ?]", "substring($n/@CreationDate, 1, 7)"),
        months.base(),
        v -> topRows(months, v, month -> FIRST_MONTH.plusMonths(month).toString()));
    form(6, "count(//row[contains(@Body, '?')])", words);
    form(
        7,
        v ->
            with(
                "count(//row[@Title][not(@AcceptedAnswerId)][@CreationDate >= xs:dateTime('?T00:00:00')])",
                LocalDate.ofEpochDay(FIRST_DAY + v)),
        v -> unresolvedByDay.above(0, v));
  }

  private String averageScore(int variant) {
    long count = byViews.above(0, variant);
    return count == 0 ? "" : text(average(BigDecimal.valueOf(byViews.above(1, variant)), count));
  }

  @Override
  void add(Posts.Post post) {
    if (post.title().exists()) {
      questionsByScore.count(post.score());
      unresolvedByDay.add(0, post.time() / 86_400, post.accepted() ? 0 : 1);
    }
    scores.offer(post.id(), post::score);
    viewsByOwner.add(post.owner() - FIRST_OWNER, post.views());
    byViews.add(0, post.views(), 1);
    byViews.add(1, post.views(), post.score());
    LocalDate day = LocalDate.ofEpochDay(post.time() / 86_400);
    months.add(
        12 * (day.getYear() - FIRST_MONTH.getYear()) + day.getMonthValue() - 1, post.score(), 1);
    words.add(post.body());
  }
}
