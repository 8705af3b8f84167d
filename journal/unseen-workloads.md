# Unseen workloads

## The problem

Every benchmark so far was written beside the engine, so none can tell a general gain from one that fits its own queries. The release costs 16 task ms a GB
on the project's own mix, and 69 and 75 on two mixes written by others. `spinecut bench analysts` adds three more such mixes, of three documents and thirty questions each.

**A set counts as seen once anyone has profiled the engine on it.** Sets 1 to 4 are open for tuning. Keep set 5 to judge the result: don't open
`Contracts`, `LegalEntities` or `TalkPages`, and read only the last line of its runs. Note here when one has been spent, and get a new one from someone who hasn't read the engine.

## What their author had read

The product's brief, its interface and targets, the style notes, and `docs/reference/queries.md`, `cli.md`, `api.md` and `java-client.md`. To write the command: the build files, the launcher script,
the list of subcommands, and the class names and method signatures of the client, the command line and the benchmarks' cluster helpers. Not the engine, the other generators, the other benchmarks' sources, the journal, or the pages on performance.

Two leaks: `queries.md` has a section on what a query costs, and `bench keys --help` shows the names of its questions. No query was changed after it had first run.
The schemas follow the public dumps from memory, with fewer fields. One author wrote all three sets on one generator of words and trees, so they are less independent than three authors' would be.

## Method

- A record is a function of the seed and its index. The text is piped in, and an expected answer is a Java stream over the records, made again in parallel. So no file or list of records is kept,
  and only the groups of one answer need memory. Prose is spelled out only for the questions that read it.
- IDs are a permutation of the index, and times are drawn at random, so neither follows position. Real dumps are often sorted by one of them; these don't reward that.
- People, tags and cited works are Zipf-distributed over up to 200 million ranks. At 1 GB a document has up to two million records or so, so keys reach many millions only at larger sizes.
- In a deep document most trees are small, and a few are chains with side branches: 125,000 to 273,000 levels at 1 GB. Chains stop growing at 2 GB, and become more numerous instead.
- At 100 MB and seed 5, no expected answer is empty or zero. `SetsTest` checks all ninety through `eval` at 600 KB, where some are.
- An expected value that was made wrong by one ended the run with status 1, and an unknown function was listed as refused.

The first version asked each question several times in a row, straight after the ingest. On 20 MB and four cores that gave waits of up to 4 s, probably because the nodes were still warming up.
It now waits for that to end, and asks the questions in turn, which is also closer to what a busy hour does to compiled code.

## The release, a5670f57

1 GB a document, 4 workers and 5 catalog nodes on four cores of a busy 32-core machine, the median of 7 askings. Task time is wall time, so it includes waiting for a core: compare only runs taken in turn.
No answer was wrong, and no question was refused.

| Set | Seed | Task ms a GB, mean | Geometric mean |
|---|---|---|---|
| 1 | 1 | 287 | 103 |
| 1 | 2 | 646 | 209 |
| 1 | 3 | 293 | 113 |
| 2 | 1 | 321 | 113 |
| 3 | 1 | 767 | 190 |

Seed 2 is about twice as slow on nearly every question, including those without a literal. That points to other load on the machine, but it wasn't traced.
Seed 3 shared its cores with a test run for about a minute.

Set 1, with the supersteps and waits of seed 1:

| Question | Supersteps | First ms | Median ms | Task ms a GB | Seed 2 | Seed 3 |
|---|---|---|---|---|---|---|
| `crossref/look-up` | 6 | 648 | 109 | 145 | 133 | 89 |
| `crossref/articles-a-year` | 6 | 2827 | 679 | 2334 | 5981 | 2328 |
| `crossref/cited-publishers` | 2 | 304 | 66 | 78 | 255 | 95 |
| `crossref/distinct-orcids` | 4 | 490 | 232 | 699 | 1619 | 671 |
| `crossref/median-citations` | 2 | 607 | 81 | 224 | 568 | 159 |
| `crossref/most-referenced` | 4 | 1182 | 602 | 2118 | 4958 | 2143 |
| `crossref/abstract-search` | 2 | 302 | 25 | 22 | 45 | 49 |
| `crossref/quarter-by-type` | 2 | 166 | 50 | 66 | 124 | 88 |
| `crossref/citing-a-journal` | 4 | 413 | 139 | 432 | 880 | 517 |
| `crossref/funded-large-teams` | 2 | 393 | 71 | 177 | 287 | 195 |
| `stack-exchange/look-up` | 4 | 89 | 21 | 9 | 15 | 11 |
| `stack-exchange/popular-unanswered` | 2 | 73 | 17 | 7 | 15 | 13 |
| `stack-exchange/top-tags` | 2 | 336 | 67 | 114 | 238 | 94 |
| `stack-exchange/tag-by-month` | 2 | 318 | 30 | 30 | 66 | 29 |
| `stack-exchange/top-answerers` | 4 | 347 | 120 | 342 | 668 | 339 |
| `stack-exchange/active-users` | 4 | 116 | 48 | 70 | 333 | 299 |
| `stack-exchange/median-views` | 4 | 157 | 36 | 40 | 111 | 54 |
| `stack-exchange/answers-in-a-tag` | 6 | 264 | 170 | 200 | 263 | 132 |
| `stack-exchange/body-search` | 2 | 164 | 56 | 121 | 174 | 113 |
| `stack-exchange/a-user-by-year` | 2 | 327 | 68 | 165 | 359 | 221 |
| `hacker-news/look-up` | 6 | 112 | 31 | 19 | 30 | 12 |
| `hacker-news/most-discussed` | 4 | 253 | 42 | 60 | 166 | 87 |
| `hacker-news/deepest-reply` | 2 | 178 | 34 | 50 | 84 | 52 |
| `hacker-news/replies-below-a-user` | 2 | 101 | 31 | 42 | 77 | 38 |
| `hacker-news/best-chain` | 2 | 148 | 34 | 44 | 89 | 51 |
| `hacker-news/commenters-of-a-year` | 6 | 164 | 61 | 88 | 238 | 106 |
| `hacker-news/mentions-a-year` | 4 | 397 | 76 | 133 | 146 | 120 |
| `hacker-news/top-sites` | 4 | 96 | 35 | 17 | 45 | 20 |
| `hacker-news/median-reply-delay` | 8 | 722 | 148 | 301 | 631 | 258 |
| `hacker-news/people-below-dead-comments` | 6 | 402 | 190 | 472 | 775 | 405 |

Two questions make half of the mean: a group by `issued/date-parts/_[1]/_[1]`, and a top ten of the DOIs in all references. Neither has been profiled.

## Sets 4 and 5, and their busy hour

Set 2 has been spent: it was profiled. Before that it cost a mean of 431 task ms a GB, and a geometric mean of 163: see [the first gains](first-gains-and-costs.md). Sets 3 and 4 have been spent [too](#sets-3-and-4-before-they-were-profiled).

Their author had read the round's brief, the targets, the style notes, the interface's "To add", `docs/reference/queries.md` (with most of its section on cost), `docs/internals/benchmarks.md`, this page with its table of set 1,
the `analysts` package's shared classes, `HackerNews` and single lines of the other dumps, the busy hour's sources, and the generator's and client's types that those use. Not the engine, its design or the pages on performance.
No query was changed after it had first run. The schemas are from memory, and each has one added member that refers to another record, for the joins. All twelve joins are of many records to one: none pairs many with many.

| Check, at seed 5 | Result |
|---|---|
| Each set on a5670f57, 15 MB a document | 24 right, and the 6 joins refused with `NOT_LINEAR`. Eight nodes and a build shared two cores, so the times mean nothing |
| The joins' unchanged texts in Saxon-HE 13.1, at 1.5 MB, with JSON rewritten as XML and groups sorted afterwards | all 12 agree. Three of them are empty or zero at that size |

All twelve joins are now accepted, and `SetsTest` checks them. A failure of that test once showed one of them to the joins' author.

| Problem at 30 to 500 GB | Choice | Not chosen |
|---|---|---|
| The count of records was known only once the text had been sent, so neither parts nor answers could start earlier | Estimate it from the first records, with three chains among them. Documents of 1.5 to 6 MB came out 13% under to 25% over. Counts, and so some literals, differ from those behind the tables above | An exact count, which is a pass over all of the text |
| Each uploader of the project's own mix generates the whole text to learn its offsets | `--prepare` keeps the offsets beside the answers | Padding blocks to one size, which no real dump has |
| Groups and distinct values were hash maps, and sorts and medians held every item | `Tally` holds two million keys and spills by hash; a sort keeps a page; a quantile counts each distinct number; a join makes the record referred to again from its index | One pass for all questions, which would need every answer rewritten as a collector |

Nothing has run above 15 MB a document, so the time and memory of `--prepare` at full size are unmeasured, and so is the main number.
It makes up to 31 passes over each document's records, and can be shared among nine machines at most.

## Sets 3 and 4 before they were profiled

CPU ms a GB at c9469320, on one thread in one process, with planning and merging: 200 MB a document, seed 41, the best of six runs on a quiet host. The dearer forms then ran a few times more under the profiler,
and the best includes those runs; no code had been changed for these sets. Two later runs on a busier host gave means of 78 and 86 over all four sets, where this one gave 81.

| Set | Tuned for | Mean | Without its joins | Geometric mean | Worst | Forms over 100, of 30 |
|---|---|---|---|---|---|---|
| 1 | yes | 46 | | 26 | 448 | 1 |
| 2 | yes | 38 | | 21 | 254 | 3 |
| 3 | no | 109 | | 40 | 962 | 9 |
| 4 | no | 130 | 79 | 43 | 1,128 | 9 |

So a fresh set costs about twice to three times what a tuned one does. The worst were a join that compares its sides (1,128), a top ten of 844,000 titles (970), a median of a nested field in a recursive document (962),
and such a field against its grandparent's (624). In a busy hour on 30 overloaded workers of one core, sets 3 to 5 took 463 task ms a GB, and the dear forms came in much the same order.

## Sets 6 to 8

With sets 1 to 4 profiled, and set 5 used in the runs on many machines, the busy hour had no nine unseen documents. Sets 6 to 8 are model-written from the manual alone, with schemas recalled from public dumps. All 90 questions were answered rightly as first written, at up to 60 MB. They have not been timed.
Preparing their answers takes about 73 CPU seconds a GB.
