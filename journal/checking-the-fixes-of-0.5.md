# Checking the fixes of 0.5.0

## What they cost

Commit 3a1fd000 beside 0.4.0, three runs each in turn, on a host of 32 cores. The two benchmarks ran at once, on 24 and 8 cores of their own. Every answer was right.

```sh
./spinecut bench analysts --set 8 --size 100MB --runs 3 --seed 673409
./spinecut bench appends --first 20MB --appends 30 --ways lines,anywhere --pause 0 --seed 7
```

| Figure | 0.4.0 | 0.5.0 | Ratio of each pair |
|---|---|---|---|
| 30 questions, mean task ms a GB | 1,644, 1,596, 1,530 | 1,645, 1,627, 1,602 | 1.00, 1.02, 1.05 |
| the same, geometric mean | 856, 861, 833 | 856, 895, 855 | 1.00, 1.04, 1.03 |
| median append of lines, ms | 1,489, 1,336, 1,323 | 1,313, 1,563, 1,301 | 0.88, 1.17, 0.98 |
| median append anywhere, ms | 319, 348, 344 | 380, 358, 335 | 1.19, 1.03, 0.97 |
| a new cluster's first append, ms | 6,213, 4,622, 5,465 | 6,653, 6,362, 6,405 | 1.07, 1.38, 1.17 |

Commit 6ac7151b was timed in the same way, with `bench reuse --size 100MB --seed 7` and the same `bench appends`, on 16 cores each.

| Figure | 0.4.0 | 0.5.0 | Ratio of each pair |
|---|---|---|---|
| a new query, median ms | 22.8, 17.9, 17.7 | 22.8, 18.3, 21.3 | 1.00, 1.02, 1.20 |
| the same, 90th percentile | | | 1.12, 1.08, 1.08 |
| a repeated query, median | | | 0.96, 0.96, 1.34 |
| median append of lines, ms | 685, 429, 427 | 757, 486, 588 | 1.11, 1.13, 1.38 |
| median append anywhere, ms | 325, 344, 342 | 327, 385, 396 | 1.01, 1.12, 1.16 |

Commit cc76145c ran three things at once: `bench busy-hour --size 200MB --seconds 45 --seed 7` on 16 cores, the same `bench appends` on 8, and commands on a table on 8.
That table is a CSV file of two million rows, half of which share one key. The commands' times include the command line's start, and their answers weren't checked. The queries' figures are those of a second asking.

| Figure, in ms | 0.4.0 | 0.5.0 |
|---|---|---|
| busy hour, median wait | 37.9, 37.5, 39.6 | 43.8, 39.5, 37.3 |
| busy hour, p99 | 136, 118, 149 | 126, 129, 135 |
| median append of lines | 1,541, 1,431, 1,658 | 1,762, 1,587, 1,588 |
| median append anywhere | 276, 278, 272 | 366, 333, 333 |
| ingest of the CSV file | 15,155, 13,250, 14,715 | 11,456, 15,296, 13,328 |
| ingest of it as Parquet | 15,458, 15,079, 16,972 | 22,291, 17,181, 16,262 |
| `--into` of half its rows | 2,795, 6,607, 7,571 | 9,709, 6,504, 7,594 |
| a sum over a join on the shared key | 471, 468, 382 | 816, 902, 772 |
| words of that join's pairs | 571, 981, 790 | 1,507, 923, 853 |
| `serialize` of each row | 808, 1,286, 1,246 | 1,222, 1,157, 1,030 |

Two costs are beyond the noise: a small append takes 55 to 90 ms more, and the join on a hot key nearly twice as long. Neither was traced to one fix.
Commit 72160def, with its changes to hedging and admission, ran `bench busy-hour --size 100MB --seconds 30 --seed 7 --fault pause-worker` on 20 cores, beside `bench overload --size 200MB --seconds 15 --warm 20 --seed 7` on 12.

| Figure | 0.4.0 | 0.5.0 |
|---|---|---|
| busy hour, median wait in ms | 35.4, 40.3, 41.1 | 39.4, 46.9, 41.4 |
| busy hour, p99 | 176, 134, 122 | 126, 119, 99 |
| worst extra wait from the pause | 149, 115, 66 | 116, 133, 82 |
| answers a second under overload | 231, 205, 212 | 233, 216, 226 |
| a quiet user's median beside the crowd, ms | 31.6, 30.5, 37.7 | 30.2, 33.4, 39.9 |

Not timed: compaction's more frequent turns among appends, the sort of groups of codes, the extra pass for grouping timestamps, `math:pow` and `path()`.

## What testing found

Three models tested 0.4.0 for about an hour, and made 14 finds, two of them twice. Three recorded loads, with 9,936 requests under 17 rounds of faults, broke no promise; the finds came from reading.

Four more then tried the fixes for about half an hour each, and made 37 finds. About half were faults of the fixes themselves. What found most was running ordinary files and queries on both releases:
our own tests had checked that each bug was gone, and seldom that its neighbours still worked. The fixes of those 37 have had no such test yet.

## Leads

None has a script. *Seen* means once; the others were only read.

**Could answer wrongly**

- The leads on tables were all bugs: see [tables/02](bugs/tables-02-leads-on-tables.md).
- *No bug:* 11 random joins on nulls differed from Saxon. Those weren't kept, so 782 new ones were run with Saxon told that nulls don't pair. All agreed, and 30 of them would have differed without that rule.
- `--as-of` after a restore of an older backup was a bug: see [operator10/03](bugs/operator10-03-as-of-after-a-restore.md).

**Could fail or hang**

- Three needless refusals were bugs, which tables/02 has too.
- *Seen:* Python's `frame` raises a bare `ValueError` for a number of over 4,300 digits. A grouped result's Arrow bytes differ each time that it is computed.

**Disproved**

- A conversion's manifest isn't repaired before its switch. But by reading, the catalog refuses a switch unless each group has three live machines then.
- After a restore, one machine with several workers down counts once (`RestoredCatalogTest.theWorkersOfOneMachineCountOnce`).
- `WorkerShelf.put` accepts one copy of a round of `nest`, but only if every other machine refuses it. Losing that copy gives a retryable error, and no version (`StoredResultsTest.theLossOfARoundsOnlyCopyCostsARetryAndNoRows`).

## Later tests

Three models tested 5bd58ead for an hour, and made 17 finds (record10, clients10, operator10). Three more tried the next fixes for about half an hour each, and made 14 (queries10, cluster10, language10).
Again most of those were in the fixes themselves. Their recorded loads broke no promise. These are their leads, without scripts:

**Could lose data**

- Four were bugs: two on [confirming a backup](bugs/backups-01-keep-1-spoiled-a-backup.md), [an upgrade that is held back](bugs/storage9-05-the-backup-from-before-the-upgrade.md), and [a clock that jumps back](bugs/record11-04-a-clock-jump-rewrote-history.md).

**Could answer wrongly**

- Three on timestamps and dates were bugs: see [timestamps/01](bugs/timestamps-01-text-and-instants.md) and [dates/01](bugs/dates-01-a-time-for-a-date.md).

**Could fail or hang**

- [A manifest without chunks](bugs/restores-a-lone-manifest-blocked-appends.md) did block appends to a restored version.
- Three leads on recovery were bugs: [an append's repair](bugs/leads-recovery-01-the-healer-undid-an-appends-repair.md), [a table's hold](bugs/leads-recovery-02-a-hold-ended-during-a-failover.md) and [a coordinator's name](bugs/leads-recovery-03-a-worker-took-a-stopped-coordinators-name.md).

## The third tests

Three models tested 6ac7151b for about an hour, and made 19 finds (record11, clients11, operator11). Their recorded loads, with failing disks, racks, TLS, an S3 server and an upgrade, lost no acknowledged write.
Two more tried the next fixes for half an hour each, and made 8 (queries11, cluster11), all in those fixes. Two of the fixes had replaced a known fault by a guess, and the guess answered wrongly: prices were ordered like releases, and an old removal was given a time. Both guesses were undone.
The mends of those 8 have had no such test. These leads are left:

- Compactions that failed beside steady appends [were a bug](bugs/cluster11-lead-compaction-beside-steady-appends.md), though no file in use was deleted.
- Three were bugs: [the version kept for an upgrade's backup](bugs/storage9-05-the-backup-from-before-the-upgrade.md), and two on [drains after a restore](bugs/restores-workers-and-drains-after-the-backup.md).
- An append's check of its shared segments [did leave out racks](bugs/cluster11-lead-an-append-shared-files-on-one-rack.md). *No bug:* `GET ?hold=true` holds a version that was compacted after an earlier hold lapsed, whether its old files are gone or not (`RowsHoldTest.aHoldThatHasLapsed…`).
- *No bug:* `to_parquet(partition_cols=…)` loses a named range index as it writes. Each part has the whole frame's range and nothing on which rows it got, so pandas too reads the ids 10, 11, 12, 13 for rows that had 10, 12, 11, 13.
- `[day = tokenize(text)]` was [a bug](bugs/timestamps-02-a-timestamp-in-prose.md).
- Those on DuckDB's infinities, on totals and on a Latin-1 locale [were bugs](bugs/leads-tables-infinities-totals-and-a-locale.md).

## The last tests

Three models tested cc76145c for 45 to 55 minutes, and made 12 finds (record12, clients12, operator12). Two lost data after a restore. Two more models tried the next fixes for half an hour each, and made 13 (queries12, cluster12).
Rules that read a meaning into a name or a label, as for `version` and `Total`, caused the most: each mend made a neighbouring file wrong. No tester has tried the mends of those 13.

record12 changed its inherited judges for 16 alarms. Fourteen were documented behaviour; for some of them it took mixed spellings of timestamps out of its data. Two were the first lead below.

- *Seen:* an append's `BAD_TARGET` went to a copy whose client had timed out, and the live copies got `UPLOAD_CLOSED`.
- *Seen:* after a restore under load, `status` had six chunks out of reach and named no version, for at least 65 s.
- *Seen:* amounts under a name such as `revenue_new_version` sort by their parts. A string that `--into` renames can pass for an amount. A later file with the first one's heading can be refused as a row.
- *Seen:* `distinct-values` keeps one instant from XML and from JSON as two. `2024/01/05 10:00:00+02` sorts as text across zones.
- A healer that regains its lease trusts its old memory of silent disks. An accepted loss can bring back the records of backups whose files were freed. A jump of the clock just after a start may pass for an outage.

The last runs, on bf1caa56, are in [the promises](../docs/reference/promises.md#the-latest-check). They were short. The longest of this release is still that on 5bd58ead, with `--minutes 32 --seed 90127`: it passed with 56 faults, 21,694 answers, 626 exports and 752 ingests.
