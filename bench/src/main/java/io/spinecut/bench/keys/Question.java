package io.spinecut.bench.keys;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What an analyst asks of a {@link Forum}, and the rows that it must give, worked out plainly. */
public enum Question {
  DAILY_USERS(
      "for $p in /forum/thread/post group by $d := $p/@day"
          + " return [$d, count(distinct-values($p/@by))]") {
    @Override
    public String answer(Forum forum) {
      int[] users =
          distinctAuthors(forum, post -> post == 0 || forum.day(post) != forum.day(post - 1));
      return IntStream.range(0, users.length)
          .mapToObj(day -> Forum.date(day) + "\t" + users[day])
          .collect(Collectors.joining("\n"));
    }
  },

  DISTINCT_IDS("count(distinct-values(/forum/thread/post/@id))") {
    @Override
    public String answer(Forum forum) {
      return String.valueOf(originals(forum).cardinality());
    }
  },

  DUPLICATED_IDS(
      "(for $p in /forum/thread/post group by $id := number($p/@id) where count($p) > 1"
          + " order by count($p) descending return [$id, count($p)])[position() <= 20]") {
    @Override
    public String answer(Forum forum) {
      Map<Long, Integer> counts = new TreeMap<>();
      for (int post = 0; post < forum.posts(); post++) {
        if (forum.original(post) != post) {
          counts.compute(Forum.id(forum.original(post)), (_, seen) -> seen == null ? 2 : seen + 1);
        }
      }
      return counts.entrySet().stream()
          .sorted(Map.Entry.<Long, Integer>comparingByValue().reversed())
          .limit(20)
          .map(id -> id.getKey() + "\t" + id.getValue())
          .collect(Collectors.joining("\n"));
    }
  },

  AUTHORS_BELOW_THREADS("sum(/forum/thread/(@n * count(distinct-values(.//@by))))") {
    @Override
    public String answer(Forum forum) {
      int[] authors = distinctAuthors(forum, forum::startsThread);
      int[] starts = IntStream.range(0, forum.posts()).filter(forum::startsThread).toArray();
      return String.valueOf(
          IntStream.range(0, starts.length).mapToLong(at -> (long) starts[at] * authors[at]).sum());
    }
  },

  AUTHORS_BY_THREAD(
      "sum(for $t in /forum/thread, $p in $t/post group by $n := number($t/@n)"
          + " return $n * count(distinct-values($p/@by)))") {
    @Override
    public String answer(Forum forum) {
      return AUTHORS_BELOW_THREADS.answer(forum);
    }
  },

  MEDIAN("median(/forum/thread/post/@score)") {
    @Override
    public String answer(Forum forum) {
      return sumOfMedians(forum, 1, _ -> 0);
    }
  },

  MEDIANS_BY_AUTHOR(
      "sum(for $p in /forum/thread/post group by $a := $p/@by return median($p/@score))") {
    @Override
    public String answer(Forum forum) {
      return sumOfMedians(forum, forum.authors(), forum::author);
    }
  },

  MEDIANS_BY_ID(
      "sum(for $p in /forum/thread/post group by $id := $p/@id return median($p/@score))") {
    @Override
    public String answer(Forum forum) {
      return sumOfMedians(forum, forum.posts(), forum::original);
    }
  },

  SOUND_REFERENCES("count(/forum/thread/post[@ref = /forum/thread/post/@id])") {
    @Override
    public String answer(Forum forum) {
      BitSet ids = originals(forum);
      return String.valueOf(
          IntStream.range(0, forum.posts())
              .mapToLong(forum::referred)
              .filter(number -> number < forum.posts() && ids.get((int) number))
              .count());
    }
  };

  public final String text;

  Question(String text) {
    this.text = text;
  }

  /** A line for each row, with tabs between its values. */
  public abstract String answer(Forum forum);

  private static BitSet originals(Forum forum) {
    BitSet originals = new BitSet();
    IntStream.range(0, forum.posts()).map(forum::original).forEach(originals::set);
    return originals;
  }

  /** How many authors each run of posts has. */
  private static int[] distinctAuthors(Forum forum, IntPredicate startsRun) {
    int[] counts = new int[(int) IntStream.range(0, forum.posts()).filter(startsRun).count()];
    int[] lastRun = new int[forum.authors()];
    for (int post = 0, run = 0; post < forum.posts(); post++) {
      run += startsRun.test(post) ? 1 : 0;
      int author = forum.author(post);
      counts[run - 1] += lastRun[author] == run ? 0 : 1;
      lastRun[author] = run;
    }
    return counts;
  }

  private static String sumOfMedians(Forum forum, int groups, IntUnaryOperator groupOf) {
    int[] ends = new int[groups + 1];
    IntStream.range(0, forum.posts()).forEach(post -> ends[groupOf.applyAsInt(post) + 1]++);
    Arrays.parallelPrefix(ends, Integer::sum);
    short[] scores = new short[forum.posts()];
    for (int post = 0; post < scores.length; post++) {
      scores[ends[groupOf.applyAsInt(post)]++] = (short) forum.score(post);
    }
    long twice = 0;
    for (int group = 0, start = 0; group < groups; start = ends[group++]) {
      int count = ends[group] - start;
      Arrays.sort(scores, start, ends[group]);
      twice += count == 0 ? 0 : scores[start + (count - 1) / 2] + scores[start + count / 2];
    }
    return BigDecimal.valueOf(twice).divide(BigDecimal.TWO).toPlainString();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
