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

## The rest

A model that wrote none of those changes read them, and confirmed k/05, k/06, k/56 and k/59. It found three newer tests eased, which were mended, and listed these as still weaker.

| ID | What was done | What it showed |
|---|---|---|
| k/50 | `check overload` again wants an answer within a first request's second, in each phase | **It fails on three cores:** there were none in one phase and one in the other. 12 requests got no reply |
| k/51 | A run of `check faults` fails unless the randomly appended document is compacted | A bug: [a version used up its compactions](bugs/k-51-a-version-used-up-its-compactions.md) |
| k/52 | The checker's records have a further field with numbers, quoted and not. One question counts and sums them, and another must be refused exactly where both kinds meet | They pass. The four older tests keep their letters, since their old queries are now refused, as `strings.jsonl.xq` checks |
| k/54 | `StoredFormatsTest` again reads logs that show neither build | 889d63f6's passes. d4ca42f7's loses a version, and is expected to fail |
| k/55 | The test that a finished export gives no way into its removed version is back | It is expected to fail: mixed8/02 |
| k/57 | The resume allows each file one request, and a late one of the refused run | It passes, with one request for each. That allowed 16 in all. [The first test's 8 are back](bugs/k-57-a-refusal-stopped-the-earlier-files.md) |
| k/58 | The excuse is gone | A bug: [the sort was refused](bugs/k-58-sorting-a-nodes-distinct-timestamps.md) |
| k/60 | The two false claims about cost are back | They are expected to fail, and are among the slow cases. A look-up's six supersteps stay, as the manual gives them |
| k/63 | The checker has one more reader of every kind of question, with reuse | `LargeResultTest` and `SmallHeapClusterTest` keep it off. They were written before reuse, and would run less with it |
| k/65 | CI runs the long tests of consensus last, by themselves | The three with real voters passed three times on three cores, twice with nothing else on them |
| | The reference evaluator no longer uses the engine's `Lazier`, and `loops.grammar` has cases in proportion to its forms | |

A model that wrote none of these changes confirmed all but k/57, and saw each expected failure in Java fail for the reason that it names. It found that `RestoredCatalogTest.underKeepOneTheLastTwoBackupsStayReadable` now shows little about freeing files, and that `strings.grammar` and `joins.grammar` gained their last forms without more cases.
