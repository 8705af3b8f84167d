# Backups and restores as jobs, and what `--keep` may delete

**The problem.** Testers of 0.6.0 lost acknowledged rows to a restore in three ways, and whole backups to `--keep` in four. Both had one root: a decision was made from what one coordinator remembered, or from what a listing showed.
The options below were weighed on paper. Only the chosen ones were built, so there are no numbers for the others.

## When a restore may commit

| Way | Against |
|---|---|
| Call off on Ctrl-C, and no more | SIGKILL, a lost network and a client that gives up send nothing |
| A ticket from the start, refused if the document has changed since | A restore of hours never succeeds beside appends. Taking a new ticket each time makes it no guard |
| A shorter silence than 30 s | Any length leaves a window |
| **The job asks its client's next request to commit** | It needs a few milliseconds without a commit to the document |

That request goes through the code that removals use: it takes the catalog's position, checks that its client is still connected, and the catalog refuses if the document has changed since. So whatever follows a client's exit wins.
The job's record adds the rest: one attempt at a time, a lease, the token, calling off, and a final error that stays. A request that a proxy holds for a client that was killed can still commit, as an ingest's can.

Calling off leaves the copied files for a day, so that the same command goes on from them.

## A document that appears at once

| Way | Against |
|---|---|
| One command for each document | 3 MiB is a few thousand versions |
| Stage under a hidden name, and rename | The rename touches every version |
| The latest version first, then the older ones | Appends are safe, but IDs and `doc(name, n)` are wrong for a while |
| **Put versions in their table, and give the document its latest last** | Each reader must go through the document's record. One, `listed`, did not |

Names are reserved before the copy. Reserving only for the commit would let a nightly job spoil a restore of hours.
Versions are staged as they are copied, so the coordinator keeps only 32 at a time. Damage can therefore be found after some are staged, and a restore is discarded in steps, with its numbers unused. That ends once it has stored IDs.

## Which files may go

| Way | Against |
|---|---|
| A lock in the catalog | It doesn't stop a paused coordinator's deletes, and a folder has no name to lock |
| Only files whose uploads the catalog has deleted | Safe, but the last backup's own hold keeps a removed upload for 30 s, so a drop would often leave files |
| Order backups by ID, as before | An ID is drawn before its moment, so a lower ID can have newer files. That was the race |
| **Drop only indexes that existed before the new backup's moment** | It rests on a file's life being one interval |

A file that an earlier index names and the new backup lacks had left the cluster, so no later backup names it, however late the delete comes. A conversion's successor can break the interval, so each backup also checks its files before it commits.
Backups that began earlier are spared by their pending index, or see the new commit in the catalog and start again. The catalog remembers the last 32, so a lagging listing hides none of those.

A dropped index first moves to `pending/`, and goes last. Otherwise a broken drop would leave files that nothing names.

One window is left. A coordinator that pauses between its commit and the write of its index, for as long as `keep` later backups take, lists a backup whose files are gone. It is older than all that are kept.

I first meant to put a cluster's ID into the index. The catalog's record of uploads already answers that, also for the backups of 0.6.0. I also considered letting a restored cluster adopt the lost one's backups, but a drill can't be told from a loss.

## The index keeps its format

A format in parts would have been simpler to stream. But the message can be written field by field once its lists are in a temporary file, so 0.6.0 can still read what this release writes, up to 2 GiB.
