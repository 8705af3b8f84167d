package io.spinecut.query.group;

import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Questions about a table, and their answers. Both have its keys. A question's one total is the
 * number of the task that asks. An answer has the table's totals and one more, which says whether
 * there is such a group. An answer that comes twice counts once.
 */
public final class GroupAnswers {
  private GroupAnswers() {}

  /** An empty table of questions about tables like this. */
  public static GroupTable noQuestions(GroupTable about) {
    return new GroupTable(about.keyCount(), new int[] {1});
  }

  /** Adds the keys of so many rows to one task's questions. */
  public static void ask(GroupTable questions, int task, int count, GroupTable.KeyReader keys) {
    int before = questions.size();
    var _ = questions.add(count, keys);
    for (int group = before; group < questions.size(); group++) {
      questions.totals(0).add(group, task);
    }
  }

  /** An empty table of answers about tables like this. */
  public static GroupTable none(GroupTable about) {
    int[] maxima = new int[about.totalCount() + 1];
    Arrays.fill(maxima, 1);
    GroupTable answers = new GroupTable(about.keyCount(), maxima);
    if (about.hasObjects()) {
      answers.setObjects(about.objects().keepingAny());
    }
    return answers;
  }

  /**
   * A run of the answers to some questions, each {@linkplain Buckets#ofNumber in the bucket} of the
   * task that asked.
   */
  public static byte[] to(RowBlock questions, GroupTable about) {
    int count = questions.rows();
    Heap.expect(12L * count);
    int[] all = IntStream.range(0, count).toArray();
    GroupTotals tasks = new GroupTotals(1);
    tasks.makeRoom(count);
    tasks.addWritten(all, questions.fields().get(about.keyCount()).words(), 0);
    long[] buckets = new long[count];
    for (int row = 0; row < count; row++) {
      buckets[row] = Buckets.bucketOf((int) tasks.narrow(row));
    }
    GroupTable totals = totalsOf(about, about.find(count, GroupRows.keysOf(questions)), all);
    var keys = questions.fields().subList(0, about.keyCount());
    return BucketRun.write(GroupRows.block(count, buckets, keys, totals));
  }

  /** A table of answers that has no keys, and as its n-th totals those of the n-th found group. */
  private static GroupTable totalsOf(GroupTable about, int[] found, int[] all) {
    GroupTable answers = none(about);
    for (int total = 0; total < answers.totalCount(); total++) {
      answers.totals(total).makeRoom(found.length);
    }
    for (int row = 0; row < found.length; row++) {
      boolean exists = found[row] != GroupTable.ABSENT;
      answers.totals(about.totalCount()).add(row, exists ? 1 : 0);
      for (int total = 0; total < about.totalCount() && exists; total++) {
        answers.totals(total).add(row, about.totals(total), found[row]);
      }
    }
    if (about.hasObjects()) {
      answers.objects().add(all, all.length, row -> about.objects().get(found[row]));
    }
    return answers;
  }

  /** The answer to each of so many questions, or {@link GroupTable#ABSENT} if there is none yet. */
  public static int[] find(GroupTable answers, int count, GroupTable.KeyReader questions) {
    if (answers.size() > 0) {
      return answers.find(count, questions);
    }
    int[] groups = new int[count];
    Arrays.fill(groups, GroupTable.ABSENT);
    return groups;
  }

  /** What a look-up gives, given these answers. It reuses their array. */
  public static GroupTable.Found found(GroupTable answers, int[] groups, int count) {
    GroupTotals exists = answers.totals(answers.totalCount() - 1);
    for (int at = 0; at < count; at++) {
      if (groups[at] != GroupTable.ABSENT && exists.narrow(groups[at]) == 0) {
        groups[at] = GroupTable.ABSENT;
      }
    }
    return new GroupTable.Found(answers, groups);
  }
}
