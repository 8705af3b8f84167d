# Results of any size

## The problem

Each page of 10,000 rows ran the query again. A million rows of three columns took 15 s to reach a CSV file (65,000 rows a second, and slower the
larger the document), `export --path` made 104,000 elements a second, and a sorted result ended at row 100,000. The target is a million rows a second, and the goal five.

Unless said otherwise, figures are for 5 million rows (an id, a string, a decimal; 32 bytes of CSV) with four workers of 256 MB, a coordinator, five voters
and the client all on 8 vCPUs of a busy VM. CPU time is the sum over the workers, from `/proc`, in single runs.

## The roofline

A row is made once (read three values, copy 50 bytes: about 0.1 µs on a quiet core), moved to two more machines, synced three times, read, and sent. Making and
formatting are parallel, so the only serial parts are the client's link and the barrier between storing and showing. At 32 bytes a row, 1 Gbit/s
carries 3.9 million rows a second and 10 Gbit/s 39. I guessed that making rows would cost most. **It was moving them**: with plain bytes, TLS, gRPC and the disks
took 7.6 of the workers' 12.5 CPU seconds, and the tasks 3.5.

## Designs dropped on paper

| Design | Why not |
|---|---|
| Stream from the tasks, store nothing, and run again from a row to resume | the first row comes sooner, but a sort has to store its runs anyway, and a resumed download needs its version to exist |
| The coordinator gathers, merges and stores | every byte crosses one machine four more times, and the merge doesn't grow with the cluster |
| Store the sorted runs, and merge as they are read | a range of 4 MiB would read a block of each of thousands of runs, and an offset would need a selection across them |
| Store CSV, JSON Lines or Arrow | one result couldn't serve pages and each format, and Arrow's types are known only at the end |
| Resume by byte | that needs each block's size in each format. A row's offset also holds for a result that was computed again, or twice at once |
| A new kind of record in the catalog, with placement groups and repair | a new log format, and a healer that surveys every result. An open upload has a lease, parts and a terminal state already |

The price of the last is that lost copies aren't repaired. A result is a pure function of its pin, so it is computed again instead. Its upload's ID is a hash
of the pin and a generation, so coordinators find it with no table, and two that store it at once do no harm.

At first that upload also owned the files, and it was aborted when an attempt failed with nothing saved, or when a read found no copy. A review showed both to be wrong. Another
coordinator could save and reply between the look and the abort. And a worker marked dead may come back, so a power cut would have deleted a result whose version was gone. Now each attempt
has an upload of its own, which only it or a `DELETE` ends, and a failed read deletes nothing.

## An intact result that was called lost

The fault check got `RESULT_LOST` as partitions ended. A shelf listed only the workers that weren't marked dead, so a read could have nobody to ask, and "every reply says that there is no copy"
is true of no replies. `StoredResultsTest` reproduced it by marking three sound holders dead. One of our own tests had been waiting for that very reply.

Now the mark only sets the order of asking. Rows are lost when each holder says so. Asking was not enough by itself: just after a partition the calls still fail, so silent holders
that are marked dead get a code of their own. The mark still decides whether to compute the rows again, which is harmless, and without it a cut-off coordinator would redo every result.

The audit for other verdicts from old news found three ways to a final 404 for a stored result of a removed version:

| Way | Now |
|---|---|
| Two readers find the rows unreadable. The first takes the note that they were, and the second finds none | the catalog is asked whether the result is still recorded |
| A page that once failed to come from the result is computed by itself ever after, and finds no version | it then turns to the result again |
| The states of the generations come from a voter that lags, so an ended one passes for the present one. A `DELETE` missed in the same way | the log confirms the generation, for one more entry when a result is looked up |

Left as they are: `NO_ROOM_FOR_RESULT` and the choice of reducers also go by the marks, but the first is retryable and the second only a preference.

## One mechanism for sorted and unsorted rows

Every row has a key of bytes: its sort values, then its position. A task's rows are not in document order by themselves, since fields come apart from rows,
tiles may be visited backwards, and a piece has a hole. So all are sorted, and runs are cut where a piece's run starts. The planner then sees only bounds: a run that
overlaps none is kept as it is, and the rest is merged. Shape needs no case of its own.

A cell is the text that it prints as. That makes CSV a copy, and one encoder gives the sort keys of all numbers, whatever their size. Arrow has to parse numbers again.
Bounds are cut at 256 bytes, so keys that all share a longer start give one merge, and no parallelism: 400 MB of such keys took 42 s on an overloaded host, against 14 for the same rows by a short key, which is half the bytes.

## What each change gained

| Change | Before | After |
|---|---|---|
| Zstandard level 1 for each block; neighbouring blocks read with one call; two copies of a run that will be merged; numerals copied if they are canonical. They were made together | 12.5 CPU s unsorted and 25 sorted, with 4 threads | 10 and 18, with 8 |
| The command line aligns tables on bytes, from the stored form, in place of parsing pages | 33 CPU s in the client | 3.3 |
| Nodes are formatted in place, without a `String` for each part | 10.3 s for a list of nodes as CSV, on a loaded host | 4.0, on the 8 vCPUs |
| The command line counts pages, not rows, to choose between pages and a download | 2,000 rows of 200 KB came in about 660 pages, in 50 s | not measured again |

What is left is flat. Of the workers' samples, 46% are in tasks (a fifth of that compression), 14% in merges, and the rest in TLS, gRPC and files. That is 2 µs a row unsorted and 3.6 sorted,
and all of it divides by the workers. A coordinator spends 0.35 µs a row.

On 16 machines ([the figures](scaling-before-0.6.md#large-answers)) storing ran at 12 million rows a second unsorted and 4 sorted, and the download took longer than that: about 150 MB/s
of CSV with four ranges in flight. It wasn't profiled there. More ranges in flight would be the first thing to try for the goal.

Not tried: tasks that hand whole columns to the encoder; faster levels of compression; showing the first ranges of an unsorted result while later ones are stored, which would take a
record in the catalog for each batch of ranges.

## Small answers

A client can't know that its answer is small. So `store=true` first tries the short path for its usual 50 ms, and only a query that outlasts that is run to store. Even then
tasks carry up to 64 KiB of rows in their replies, and a table of up to 512 KiB lives in the catalog's record, so it needs no three machines.

Later pages follow the rule for renting skis. A page costs about a scan, which I took to be like storing a million rows, and didn't measure. Pages are computed by themselves until they have cost as much as storing would.

## Arrow

Arrow's Java library needs `--add-opens=java.base/java.nio`, which every node and `eval` now have. The command line's small class path has no Arrow, so it gets even a small
table from a coordinator. `frame` keeps floats for fractions unless `decimals=True`: programs written for it do arithmetic with floats, which a `Decimal` refuses.

## Disk space

A worker refused a result's file only at its last 64 MiB. So any reader could fill every disk for an hour, and ingest and repair would stop. Spilled groups could do the same while their query ran.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Quotas in the catalog | A write for each file, or an estimate before the size is known. And it is one disk that fills, not the sum |
| Evict the least recently used result | Files go only on a terminal state, and a result may have outlived its version |
| **Each worker keeps shares of its own disk** | Chosen: a quarter of what documents leave for one user, and a half for all. The fractions are a judgement |

An upload's ID now starts with a hash of its user, so a restarted worker recounts from its folders. Files that are being written aren't counted, so a share can be passed by a few.

A task that found no room on any copy had ended its query with `CHUNK_UNAVAILABLE`, on which the command line doesn't fall back to pages. Only a want of machines had been named. The cause now comes through.

## The steps, as built

1. Each task writes its rows as bytes, with a key whose bytes have the rows' order. It sorts 7 MB at a time into a **run** of compressed blocks,
   puts those on the workers, and returns only where they are. A few rows travel in its reply instead.
2. Runs that overlap no other are the result as they are, which is the rule without `order by`. The coordinator cuts the others into ranges of keys,
   from the blocks' bounds alone, and workers merge the ranges side by side. If too many runs overlap for a merge's memory, groups of them go first.
3. Once every block is synced on three machines, or on the rest if dead or full ones leave fewer, the catalog records the index with each block's checksum. Only then is a row shown.
   A table of up to 512 KiB is inside its index, and has no files.
4. A coordinator fetches blocks, checks them, and formats up to eight at a time. Its downloads share a quarter of its heap, and one user's take three quarters of that at most.
   A download that doesn't fit gets 429 `TOO_MANY_TRANSFERS`. So does a page whose turn takes 30 s, or whose reply finds an eighth of the heap taken by replies that nobody has read yet.

In the catalog a result is an upload that never commits. Use renews its lease, and its files are deleted when that ends: **an hour after the last use**,
or on `DELETE`, which the command line and the Python client send when they are done. `rm` doesn't delete them, so a download outlives its version.
The healer repairs and drains them meanwhile. What a coordinator had half stored when it died goes after five minutes (`-Dspinecut.results.scratchLeaseMillis`).

A block or merge whose connection fails is sent again up to three times within 5 s, if its worker answers a ping. With no machine spare, a worker that is silent for 4 s fails the attempt.
