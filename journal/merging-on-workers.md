# Merging groups on the way back

**Problem.** On 64 machines `GROUP` on 10 GB took 200 to 310 ms, of which the tasks had 17 to 62. Each of 2,164 chunks sent
most of the 4,096 authors again, 16 KB in all, and one thread of the coordinator merged them. At that rate a 4 TB
document would take 5 to 10 s. Grouping is about 3% of the busy hour, so that would be its p99. `bench full-size` had not shown it,
because it asks only Q1 to Q6, and we had judged that totals were the cheap part.

The difficulty is counting each chunk once. A slot takes the first of several workers' results, and a merged result can't be taken apart.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Merge on several of the coordinator's threads | Over 1 GB would still cross its network |
| Merge each bundle, which already counts whole | At most 9 times less, and nothing below 12,000 chunks |
| Hold helpers' outputs until the end, and drop those that a merged one covers | Exact, but what is held has no bound after a worker dies |
| **Merge each batch, drop it whole on an overlap, and run the rest again** | Chosen. `Scheduler` is unchanged, and tasks were already sent again in waves |

It applies to a pass that returns nothing but partial results, so merged outputs have the format of any other.

Median ms on 64 one-core machines, before and after a restart on the new build, and in brackets bytes a chunk:

| 10 GB | Before | First version |
|---|---|---|
| `GROUP`, records.xml | 274 (15,280) | 120 (2,021) |
| `GROUP`, records.json | 314 (16,564) | 184 (4,366) |
| `NUMERIC_GROUP`, records.xml | 210 (11,125) | 139 (1,810) |
| `TOP_K`, records.json | 154 (191) | 173 (131) |

A quarter of an hour earlier the first two had taken 206 and 223 ms on the old build, so the gain in time is less sure than that in bytes.

**A wrong guess.** We expected overlaps to be rare. Eleven of twelve queries had a second wave, of 7 to 19 ms. A helper's tasks are still
running on the late worker too, and one that lost the race spoiled the helper's whole batch. So only first calls merge now,
and only outputs of 512 bytes or more, which leaves `TOP_K` alone.
