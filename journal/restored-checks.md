# Checks that had been weakened

A model read the history for tests that had lost cases or sizes, and listed them as k/05, k/06 and k/50 to k/65. This is what putting them back showed.

| ID | What was done | What it showed |
|---|---|---|
| k/06 | `BucketRunTest` has values of 65,534 to 65,536 bytes again, and blocks of 3,000 rows | They pass |
| k/57 | `ObjectStoreTest` has its lines with commas again, under the same bound on requests | It passes. The resume still counts distinct files, since a file takes several requests |
| k/59 | The random cases have their earlier counts. `ColdDiskTest` runs for 100 s under its old bound, and for 10 s under the new one | They pass |
| k/60 | `KeyHasherTest` tells lengths apart again. `TextChangesTest` tries every change of case again, and cuts its words between characters | They pass. Keys under 8 bytes are words, and never reach `ofBytes` |
| k/60 | The two claims about cost were tried again | **Both are false.** Grouping by `../../tags/_[1]` takes two passes, and now has a test of its answer and of that. A group's first member is exchanged for every group, which is among the slow cases; its answer is in the random test. A look-up's six supersteps include its sample |
| k/63 | Reuse is on in the tests of the console, of Python and in `EndToEndTest`. The cluster's tests forbid it only when they repeat a query on an unchanged document | `LargeResultTest`, `SmallHeapClusterTest` and most of the checker's clients keep it off, since they repeat queries so that tasks meet faults |
| k/85 | `check restore` takes its backup while twelve documents are appended to under `keep 1` | It fails on 0.4.0, where it did not end in its 360 s. It passed once on a build that had operator10/01, which takes a race |

Turning reuse on for every query of the cluster's tests was the first plan. A test that kills a worker and asks again would then pass without running a task, and nothing would say so.

## Still weaker

A model that wrote none of these changes read them, and confirmed k/05, k/06, k/56 and k/59. It found three newer tests eased, which were mended. It lists these as still weaker:

- k/50 counts requests without a reply, but not answers within 1 s. k/51 wants a compaction only of the client that is built for one.
- k/52, k/54, k/55, k/58 and k/65 are as they were. The long tests of consensus passed on an earlier build of 0.5.0, before the fixes of k/27 and k/75.
- `loops.grammar` has gained forms and no cases, so its older forms get about 70% of their draws.
