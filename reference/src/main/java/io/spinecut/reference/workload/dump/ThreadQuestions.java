package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Discussion;
import java.math.BigDecimal;
import java.util.List;

/** T1 to T11, on nested discussions. */
final class ThreadQuestions extends Questions<Discussion> {
  private static final int FIRST_AUTHOR = 20;

  private final Cells belowAuthor = tally(Cells.sums(VARIANTS));
  private final Cells bestScores = tally(Cells.maxima(1));
  private final ExactMaximum worstToxicity = tally(new ExactMaximum());
  private final Thresholds lockedByLowScore = tally(new Thresholds(-VARIANTS + 1));
  private final Thresholds bySize = tally(new Thresholds(100));
  private final Thresholds byLead = tally(new Thresholds(0));
  private final Thresholds depths = tally(new Thresholds(10, 1, Cells::maxima));
  private final Samples authors = tally(new Samples(""));
  private final Thresholds forums = tally(new Thresholds(10, Discussion.FORUMS, Cells::sums));
  private final WordCounts words = tally(new WordCounts());
  private final Thresholds byScore = tally(new Thresholds(100));

  @Override
  void define() {
    form(1, "count(//_[author = 'u?']//replies/_)", FIRST_AUTHOR, belowAuthor::get);
    form(2, "max(//replies/_/sum(ancestor-or-self::_/score)) + ?", 0, v -> bestScores.get(0) + v);
    form(3, "max(//replies/_/sum(ancestor-or-self::_/toxicity)) + ?", 0, worstToxicity::plus);
    form(
        4,
        "count(/json/threads/_[locked = 'true']//replies/_[score < ?])",
        0,
        v -> lockedByLowScore.above(0, VARIANTS - 1 - v));
    form(5, "count(//replies/_[count(.//replies/_) > ?])", bySize);
    form(6, "count(//replies/_[number(score) > number(../../score) + ?])", byLead);
    form(7, "max(//replies/_[score > ?]/count(ancestor::_))", depths);
    form(8, "string(//replies/_[id = ?]/author)", authors);
    form(
        9,
        topGroups("/json/threads/_[count(.//replies/_) > ?]", "$n/forum"),
        forums.base(),
        v -> topRows(forums, v, forum -> "f" + forum));
    form(10, "count(//replies/_[contains(body, '?')])", words);
    form(11, "count(//replies/_[score > ?])", byScore);
  }

  @Override
  void add(Discussion thread) {
    List<Discussion.Comment> comments = thread.comments();
    belowAuthor.add(thread.author() - FIRST_AUTHOR, comments.size());
    forums.add(thread.forum(), comments.size(), 1);
    addPaths(comments);
    int[] below = new int[comments.size()];
    for (int index = comments.size() - 1; index >= 0; index--) {
      Discussion.Comment comment = comments.get(index);
      if (comment.parent() >= 0) {
        below[comment.parent()] += below[index] + 1;
        byLead.count(comment.score() - comments.get(comment.parent()).score());
      }
      if (below[index] > 0 && isFirstByItsAuthor(comment, thread)) {
        belowAuthor.add(comment.author() - FIRST_AUTHOR, below[index]);
      }
      if (thread.locked()) {
        lockedByLowScore.count(-comment.score());
      }
      bySize.count(below[index]);
      depths.add(0, comment.score(), comment.depth());
      authors.offer(comment.id(), () -> Discussion.authorName(comment.author()));
      words.add(comment.body());
      byScore.count(comment.score());
    }
  }

  private void addPaths(List<Discussion.Comment> comments) {
    // Slot 0 is the thread's.
    long[] scores = new long[comments.size() + 1];
    double[] toxicities = new double[scores.length];
    for (int slot = 1; slot < scores.length; slot++) {
      Discussion.Comment comment = comments.get(slot - 1);
      scores[slot] = scores[comment.parent() + 1] + comment.score();
      toxicities[slot] = toxicities[comment.parent() + 1] + comment.toxicity();
      bestScores.add(0, scores[slot]);
      worstToxicity.offer(toxicities[slot], () -> toxicityDownTo(comment, comments));
    }
  }

  private static BigDecimal toxicityDownTo(
      Discussion.Comment last, List<Discussion.Comment> comments) {
    BigDecimal sum = BigDecimal.valueOf(last.toxicity());
    for (int above = last.parent(); above >= 0; above = comments.get(above).parent()) {
      sum = sum.add(BigDecimal.valueOf(comments.get(above).toxicity()));
    }
    return sum;
  }

  /** Whether nothing above the comment has the same author. */
  private static boolean isFirstByItsAuthor(Discussion.Comment comment, Discussion thread) {
    for (int above = comment.parent(); above >= 0; above = thread.comments().get(above).parent()) {
      if (thread.comments().get(above).author() == comment.author()) {
        return false;
      }
    }
    return thread.author() != comment.author();
  }
}
