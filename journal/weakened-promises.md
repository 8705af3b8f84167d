# Promises that had been weakened

A model that listed the promises of 0.4.0 found 24 that said less than the brief or than 0.3.0. *Run* means tried again on a local cluster or with `eval`, on a build of 0.5.0. The other verdicts are from the code, the tests and the changelog.

## Against the brief

| No. | Subject | Verdict |
|---|---|---|
| 1 | a chain takes at most twice as long | The system breaks the brief for some groups by depth: known/1 |
| 2 | scaling to 500 machines | It breaks the brief for the busy hour with many keys. That can't be run on one host |
| 3 | only retryable errors | It breaks the brief twice: known/4, and overload. *Run:* on three cores, `check overload` left 12 of the crowd's requests without a reply |
| 4 | one answer for an ID | Within the fault budget it holds. Past it, known/7 and known/12 break the brief's wording, which has no condition |
| 5 | three machines | `up` is for one host, and says so at each start (*run*). With two voters out, a restart of a third costs service and no data: known/6 |
| 6 | no full rerun | The brief asks that of a worker's crash, where it holds unless one round loses its inputs twelve times. A lost coordinator is known/8 |
| 7 | one version, never partial | It holds. A query on several documents names one version of each. A node is listed as a reference, whose text ends in `…` if it is cut, and `string()` gives all of it (*run*) |

The README lists those of these bugs that are still open.

## Against 0.3.0

| No. | Subject | Verdict |
|---|---|---|
| 8 | a result on three machines | The page is right, and the brief promises nothing of results. *Run:* with two of four workers killed, storing got a retryable error for 15 s. Then all 60,000 rows were stored and read, and `status` said "at risk". The old rule would refuse large results within the fault budget |
| 9 | repair after five minutes | The page is right. A group that is down to one copy waits 5 s, so two losses still lose nothing |
| 10 | linear time | Joins are new, and no engine lists pairs faster than their number. *Run:* a join with no equality is refused before it runs, and one of 3.6 billion pairs gets `TOO_MANY_PAIRS` |
| 11 | guards in a join | The system was wrong, and is fixed. *Run:* an equality and an inequality each guard a later key |
| 12 | strings by code point | Changed on purpose, since text order gave wrong answers on timestamps. *Run:* `string(x)` still sorts by code point. One needless refusal was a bug: [k/58](bugs/k-58-sorting-a-nodes-distinct-timestamps.md) |
| 13 | the same source again | The page is right, and the changelog has the step. The old reply called a removed version saved. *Run:* both replies |
| 14 | no version of two files | The system was wrong for a client that named no checksum: known/11, fixed in 0.6.0 |
| 15 | five IBM code pages | Refused on purpose, as programs disagree on their tables, and the changelog has the step. *Run:* the refusal names the remedy |
| 16 | 64 queries and 1,024 waiting | The page is right. The brief allows a retryable refusal, and the long line was what collapsed |
| 17 | a crash costs two workers | The system is wrong if every chunk has the fault: known/2 |
| 18 | heaps | A worker's 256 MB was one measurement in 0.3.0 too. The catalog's promise is back on its page, and CI runs its test |
| 19 | 500 only for a bug | The page is right. `MESSAGE_TOO_LARGE` goes with more heap, so it may be neither a final 400 nor a 503 that clients repeat for ever |
| 20 | 409 for another `limit` | The system was wrong, and is fixed (clients7/03). *Run* |
| 21 | exports read back | The system is wrong near the limit on attributes: files/08. The refusal of a JSON container over 256 KiB is in the changelog, and names `export --path` (*run*) |
| 22 | the audit log | Every 403 is still in it, since those for a name or a source come only with a change (*run* for a name). A 429 before the token is checked has no user to name, and is counted |
| 23 | a worker warms up for 150 s | The page is right. It takes ingests and tasks meanwhile (*run*, with all four warming) |
| 24 | every failure is a `SpinecutError` | The page was wrong, in 0.3.0 too, and is corrected. *Run:* a date is a `TypeError`, and NaN a `ValueError` |
