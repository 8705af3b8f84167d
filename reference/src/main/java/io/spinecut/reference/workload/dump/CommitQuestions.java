package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Commits;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.Model;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * G1 to G8, on a chain of commits. The first is the root, and every other is a {@code parent}, as
 * is the null at the bottom.
 */
final class CommitQuestions extends Questions<Commits.Commit> {
  private static final int WINDOW = 10;

  private final Dump dump;
  private final PrefixSums failures;
  private final PrefixSums growth;

  private final Cells failuresBelowAuthor = tally(Cells.maxima(VARIANTS));
  private final Cells mostLines = tally(Cells.maxima(1));
  private final ExactMaximum bestWindow = tally(new ExactMaximum());
  private final Samples authors = tally(new Samples(""));
  private final Thresholds byFailuresBelow = tally(new Thresholds(1_000));
  private final Thresholds failedByCoverage = tally(new Thresholds(8_500));
  private final Thresholds authorsByCoverage =
      tally(new Thresholds(5_000, Commits.AUTHORS, Cells::sums));
  private final WordCounts words = tally(new WordCounts());

  private final Deque<Double> window = new ArrayDeque<>();
  private long failuresBelow;
  private long lines;

  private CommitQuestions(Dump dump, PrefixSums failures, PrefixSums growth) {
    this.dump = dump;
    this.failures = failures;
    this.growth = growth;
  }

  static Supplier<Questions<Commits.Commit>> on(Dump dump) {
    var failures = new PrefixSums(dump, new Commits(), commit -> commit.failed() ? 1 : 0);
    var growth = new PrefixSums(dump, new Commits(), CommitQuestions::growth);
    return () -> new CommitQuestions(dump, failures, growth);
  }

  private static long growth(Commits.Commit commit) {
    long lines = 0;
    for (Commits.Change change : commit.files()) {
      lines += change.added() - change.deleted();
    }
    return lines;
  }

  @Override
  void define() {
    form(
        1,
        "count(//parent[author = 'dev?']//parent[ci = 'fail'])",
        0,
        v -> Math.max(0, failuresBelowAuthor.get(v)));
    form(
        2,
        "max(//parent/(sum(ancestor-or-self::*/files/_/add) - sum(ancestor-or-self::*/files/_/del))) + ?",
        0,
        v -> mostLines.get(0) + v);
    form(3, "max(//parent/avg(ancestor::*[position() <= 10]/coverage)) + ?", 0, bestWindow::plus);
    form(4, "string(//parent[sha = '?']/author)", authors);
    form(5, "count(//parent[count(.//parent[ci = 'fail']) > ?])", byFailuresBelow);
    form(
        6,
        v ->
            with(
                "count(//parent[coverage > ?][ci = 'fail'])", text(failedByCoverage.base() + v, 2)),
        v -> failedByCoverage.above(0, v));
    form(
        7,
        v ->
            with(
                topGroups("//parent[coverage > ?]", "$n/author"),
                text(authorsByCoverage.base() + v, 2)),
        v -> topRows(authorsByCoverage, v, author -> "dev" + author));
    form(8, "count(//parent[contains(message, '?')])", words);
  }

  @Override
  void startBlock(long block) {
    failuresBelow = failures.total() - failures.before(block);
    lines = growth.before(block);
    window.clear();
    if (block > 0) {
      new Commits().records(dump, block - 1).forEach(this::slideWindow);
    }
  }

  private void slideWindow(Commits.Commit commit) {
    if (window.size() == WINDOW) {
      window.removeFirst();
    }
    window.addLast(commit.coverage());
  }

  @Override
  void add(Commits.Commit commit) {
    failuresBelow -= commit.failed() ? 1 : 0;
    lines += growth(commit);
    slideWindow(commit);
    double sum = 0;
    for (double coverage : window) {
      sum += coverage;
    }
    bestWindow.offer(
        sum / window.size(),
        () ->
            average(
                window.stream().map(BigDecimal::valueOf).reduce(BigDecimal.ZERO, BigDecimal::add),
                window.size()));
    if (commit.level() == 0) {
      return;
    }
    long coverage = ceiling(commit.coverage(), 100);
    failuresBelowAuthor.add(commit.author(), failuresBelow);
    mostLines.add(0, lines);
    authors.offer(commit.level(), () -> Model.sha(commit.sha()), () -> "dev" + commit.author());
    byFailuresBelow.count(failuresBelow);
    failedByCoverage.add(0, coverage, commit.failed() ? 1 : 0);
    authorsByCoverage.add(commit.author(), coverage, 1);
    words.add(commit.message());
  }
}
