# One replicator, and one queue of repairs

**The problem.** Chunks and drafts got their three copies from the ingest's `Replicator`, and results from `WorkerShelf`. Groups were repaired by `Repairs`, and drafts and results by `OpenFileRepairs`. Reading each pair side by side showed that they had drifted:

| | Chunks | The second of the pair |
|---|---|---|
| Racks | three | a result's copies ignored them |
| Order of repairs | fewest copies first | as listed |
| Rate of repairs | shared out by the senders' cores | the whole rate for each receiver |
| Small repairs | eight at once | one at a time |

A conversion's new chunks belonged to neither healer. [The independent check](independent-check.md) lost one to two drains and two damaged disks.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| A catalog record for each group of drafts and rows, as [designed](segments.md) | It alone would delete `Census`. But it needs new records and commands, and the catalog's format was frozen. It also needs teams first, and a revision that doesn't start a pass for each result |
| The same records inside an upload's progress | Still a stored format. It has no compare-and-set, and isn't in the feed that `status` reads |
| Workers push every file, as results do | A coordinator would send each slice three times |
| Workers pull every file, as drafts do | Two syncs in a row for each block of a result, and the users' shares of a disk aren't asked in a fill |
| **Share the choosing, racing, queueing and copying, and keep two ways of knowing where a file is** | Chosen |

## What is shared

| Class | Does | For |
|---|---|---|
| `Replicator` | chooses three machines and their stand-ins, and tells a bad source from a bad target. The caller says how one worker gets the bytes | chunks, manifests, drafts, checkpoints, rows |
| `Race`, `Suspects` | call workers until enough have succeeded | those, and reads and merges of results |
| `PlacementPlanner`, `Receivers.recruit` | choose who gets a missing copy | groups, and files that no placement names |
| `Repairs`, `Fills` | order, pace and run the copying | the same |

`Race` waits through `Concurrency`, so the code that chooses and races a result's workers now runs in the seeded simulation.

Two differences are kept on purpose.

- **Only results turn to a fourth worker on silence,** after 2 s. A draft's copy may be late because its source is paused, or gives way to queries. A stand-in would wait for the same source, and two sound workers would become suspects.
- **Each worker has two lanes of repairs.** Our first plan was one queue by urgency. But a group of 1 GB takes 100 s at the least rate, and a result would wait behind it, [as it once did](bugs/storage3-03-results-wait-for-chunk-repairs.md).

## A conversion's chunks

The census now lists the folders of each conversion that the catalog shows as begun, and a conversion asks it where its chunks have gone. They count as no risk and hold up no drain, since the old files are still there.
Its manifest is left out, because a later attempt tells a rival's by its fewer copies. We didn't have the conversion confirm its own groups now and then: that would be a third healer, and would stop with its coordinator.

`ConversionTest.theGroupsThatAreDoneOutliveTheirWorkers` replaces all five workers in turn, by losses and by drains, under a conversion that has stopped halfway. It fails without this.

## What is left

- **`Census` stays,** with `OpenFiles` and `NamedFiles`. It copies nothing, but it still works out from listings what a record would say. So there isn't one kind of segment.
- `WorkerShelf` stays for reading and merging, and for the rule on how few copies will do.
- The code is no shorter, and nothing here was timed.

## The checker never compacted

The fault checker had an appender that paused so that its document would be compacted. We added a check that it was, and that failed: in 445 s on three cores, the nodes' logs showed no attempt at that document, and two compactions of another.
Its appends go to random places, and nothing makes them meet the rules for a compaction. So a further client now makes one due, by appending within half of a document's chunks and keeping only the last version, and the check is on that. The next run, with the same seed and faults, saw three, and waited for none at its end.
