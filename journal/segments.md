# Segments: versions that share files, and grow

The design for `--append`, `--append --under`, and one way to store chunks, drafts and results. **Pieces 1 to 6 of [the order of building](#the-order-of-building) are built, and [appends.md](appends.md) says where they depart from this. [Compaction](converting-and-compacting.md) took the place of piece 10. Pieces 7 to 9 are designed and not built, but [their replicator and repairs are shared](one-replicator.md).**
It goes with [the shuffle](one-shuffle.md) and [chunk 4 and manifest 3](chunk-format-4.md). Times are one thread's CPU on a busy 32-vCPU EPYC VM, three runs each. *Estimate* marks what was worked out and not run.
"Full size" is 40 versions of 4 TB, each in 60,000 chunks and 4,000 groups, on 500 machines.

## The problems, and how we knew

| At a5670f57 | Figure |
|---|---|
| A version is one upload, so adding to it stores all of it again | 0.35 MB added to 284 MB took 276 MB more disk |
| Drafts and results have no record of where they are. So they have a second healer (`Census`, `OpenFiles`, `NamedFiles`, `OpenFileRepairs`), which guesses what should exist from what it sees, and results a second replicator (`WorkerShelf`) | about 900 lines, and bugs such as known/5, storage/12, storage/16 and [a forgotten worker](bugs/leads-catalog-02-forget-takes-a-silent-worker.md) |
| A repair rewrites a whole placement, and feeds it to every coordinator | 450,084 bytes and 3.6 to 7.2 ms to change a group of 84 bytes |
| A commit read all of its document's versions, which appends make many | 4.3 to 5.9 ms at 10,000; `rm` 430 to 580 ms |
| Each version deals its own triples of machines | 159,675 triples, so 0.77% of all losses of three machines lose data |

## A segment

**A segment is a set of groups of immutable files, with one ID and one life.** What an upload stores today is one already: its ID, its placement, and the folders `holdings/ID-GROUP-SINCE`. So nothing on a disk moves.

| Kind | Files | Its groups are recorded | It lives while |
|---|---|---|---|
| chunks | chunks, and their [index](chunk-format-4.md) | before the commit, 256 to a command | a version with files names it |
| manifest | one manifest | at the commit | its own version has files |
| drafts | drafts and checkpoints | with each checkpoint, which is a catalog entry today. A group is one slice | its upload is open |
| result | rows | when the result is saved, one group for each team that wrote | its lease is renewed |

An upload owns up to three: `ID`, `IDa` and `IDd` (IDs are hexadecimal). The manifest is apart because later versions go on naming an append's chunks: with them, every dead manifest would stay too.
The shuffle's runs are never segments. They are computed again, and have no record.

**Writing needs no catalog entry.** A writer picks a folder by itself (a result's is its team's number), and calls `Replicator.store`. A file's name has its number, length and checksum, so a repeated or hedged task writes the same file or a harmless other one.
A number may be a partition and an index within it, since a manifest maps its own dense chunk numbers to files. The coordinator then records each group with the winners' files, and the healer's exact fill deletes the rest. Until its record, a group is nobody's to repair, and nothing that is in it has been promised.

### The records

| Key | Holds | In the feed |
|---|---|---|
| `upload/ID` | as now: state, lease, version. A segment that is no upload has such a record too, so `uploadStates` serves the sweeper unchanged | no |
| `placement/ID` | the group of each chunk | once |
| `group/ID/N` | as now, and its team | when it changes |
| `files/ID/N` | the group's file names, about 14 bytes each: 34 MB at full size (*estimate*) | no; the healer asks when it has to copy |
| `Version.segments` | the IDs that its manifest names, at most 256 | no |
| `tally/NAMED/ID` | how many versions with files name the segment | no |
| `team/N` | three disks | when it changes |

| How the healer learns a group's files | Verdict |
|---|---|
| From the manifest, as now | No. Drafts and results have none, and a shared segment has many |
| From the holders' listings, checked by the group's digest | No record is needed. But if each holder lacks one file and has a loser's, no listing or union matches, and the group never counts as whole |
| **From the catalog** | Chosen. It also knows of a file that has no copy left, which is what `Census` has to guess |

| Unit of record | Bytes to each coordinator when a machine's 24 groups of one version move | Change of one group | Verdict |
|---|---|---|---|
| the placement | 450,084 | 3.6 to 7.2 ms | replaced |
| a page of 64 groups | about 108,000 (*estimate*) | | no: a machine's groups are scattered |
| **the group** | about 3,000 (*estimate*) | 0.061 to 0.067 ms | **built** (`PlacementRecords`) |

A placement is split at its first change, and not when the format is raised: that one entry would hold all groups of all versions on a voter's heap. For 4,000 groups that first change takes 11 to 19 ms, and deleting them 15 to 22. A coordinator of a5670f57 is still sent whole placements.

Results come and go with queries, and today any change of the view starts a healer's pass, which takes [341 ms](healer-cost.md) at full size. So a new or ended segment must not start one; the pass every 5 s is soon enough.

## Teams

The triples come from one table for the cluster, dealt as `Dealer` deals one upload's now: eight teams for each worker, who is then in 24. This is the idea of copysets (Cidon and others, 2013). Counted on 500 machines, with random deals:

| Triples | How many | Fewest partners | Losses of 3 machines that lose data | Of 5 | Of 10 |
|---|---|---|---|---|---|
| each version its own | 159,675 | | 0.77% | 7.4% | 61% |
| **24 teams a worker** | 4,008 | 40 | 0.019% | 0.19% | 2.3% |
| 8 | 1,336 | 14 | 0.0065% | 0.065% | 0.77% |
| 1 | 167 | 2 | 0.0008% | 0.008% | 0.10% |

**Teams make a loss rarer, not smaller.** Every large version has a group on every team, so the rare loss takes a part of all 40, where today's takes a part of one. One version's risk stays 0.019%, and only fewer teams lower that.
We keep 24 since a failed worker's tasks then add a fortieth to each partner's, and with 8 a fourteenth; and its 180 GB are copied by 24 receivers in 72 s, and by 8 in 215 s (*estimates*, at 100 MiB/s).

**A fixed seed for `Dealer` is not enough,** which was our first guess. The healer chooses a receiver for each group by itself, and that undoes the teams. In a simulation of losing and refilling random machines:

| Triples in use after | 10 losses | 50 | 100 | 500 |
|---|---|---|---|---|
| each group chooses | 21,296 | 73,902 | 112,627 | 159,379 |
| a team chooses once | 4,007 | 4,007 | 4,008 | 4,007 |

So the healer changes a *team* by compare-and-set, and each group then moves towards its team by today's steps. A team is only a preference: safety stays with the group's record, and a writer or a repair that can't use a member takes a stand-in, as now.
[Groups shared by the cluster](placement.md) were rejected because their content grows, and this keeps that. A new worker brings eight teams, and takes seats in others. Each large segment then gives groups to the teams that have none of it, so rebalancing is one rule.

## Freeing

**A segment's files go only when its record is `ABORTED` or `DELETED`.** Both are final, as now. A holding that the catalog doesn't know is kept.

| Event | In that one entry |
|---|---|
| Commit | It is refused unless each segment that it names is its own, a prepared one (below), or named by its base, which must be the latest version. Each one's tally rises. Its drafts become `DELETED` |
| A version loses its last hold, after its removal | Each of its segments' tallies falls, and one at 0 becomes `DELETED` |
| A lease ends | The upload's segments become `ABORTED` |

Queries go on holding versions, not segments, so a pin costs what it did. An append holds its base while it works. No step rests on a coordinator, so no crash leaks or frees early.

| Rejected | Why |
|---|---|
| Mark and sweep over the manifests | It deletes because nothing seems to need a file, and a restored catalog would delete what is newer |
| A tally for each group or chunk | 4,000 or 60,000 writes for each append |
| Dropping single files from a group | A group would no longer be immutable, and its digest is what tells a whole copy |

**After a restore** the segments of newer versions are unknown or `ORPHANED`, and are kept. A listed version has all of its files unless a user removed it after the backup, because *no version's segments ever change*, and retentions are suspended.
An older segment that a newer, unlisted version shares goes only if a user removes every listed version that names it.

**Dead chunks.** A splice replaces a piece of a large segment, which later versions still name for its other chunks. Once no version with files names a twentieth of a segment's bytes, the compactor makes a new segment of hard links to the rest, on the same disks, and the next append names that.
No byte is copied: it is 360 links a worker for 4 TB. So up to 5% of a segment can outlast its use, and only under appends to scattered places.

## What a5670f57 stored

| Stored | Becomes |
|---|---|
| A version | One segment, whose ID is its upload's. An empty `Version.segments` means that one, and a segment without a tally is named once. No record or file is rewritten |
| Its manifest 1 or 2, in group 0 | Read as naming that segment. It stays until the segment goes |
| Its groups' file lists | A chore writes them from the manifest, once. Until then a repair reads the manifest, through that chore's code |
| Its triples | They stay, since moving 480 TB for this isn't worth it. Repairs and rebalancing move groups to teams. The risk falls only as versions are replaced |
| Chunks of version 1 or 2 | Converted first, as now; an append waits for that. A conversion to chunk 4 must go by segment, and keep [its derived ID](converting-stored-versions.md), or it would copy shared chunks once for each version |
| An open upload | Its checkpoints name each draft's disks, so the chore records them as groups of the folder `ID-drafts`. Nothing acknowledged is sent again |
| A stored result | The same, from its record |

The new commands belong to catalog format 5, which may change until it is released. A coordinator of a5670f57 would take a shared segment for its own version's, and its healer would delete drafts by the old rule. So the first segment of a new kind waits, as a conversion does, until no older node is a member.

## The order of building

Each piece lands whole. The storage simulation gains its new operation in the same commit.

| | Piece | Classes | Deletes | Shown by |
|---|---|---|---|---|
| 1 | **Built:** a record for each group; commits and removals that don't grow with the versions | `PlacementRecords`, `Tallies`, `Documents.sweep`, `CatalogView` | rewrites of whole placements | `CommandCostTest`, `CatalogViewTest` |
| 2 to 6 | **Built,** with changes: [appends](appends.md) | `tree.splice`, `state.Segments`, `ingest.Appender` | | `AppendTest`, `SegmentsTest` |
| 7 | File lists, then drafts as segments | `Repairs`, `Checkpointer`, `Sweeper`, `Roster.holders` | `Repairs.listFiles`, `Holdings.isDrafts` | `DraftRepairTest`, unchanged in what it asserts |
| 8 | Results as segments, after the shuffle | `StoredResults`, `Replicator` on workers | `WorkerShelf`, `Shelves`, `Census`, `OpenFiles`, `NamedFiles`, `OpenFileRepairs`, `Inventory.open_digest` | `ClusterResultRepairTest` |
| 9 | Teams | new `state.Teams` and `storage.TeamPlanner`; `Dealer`, `PlacementPlanner`, `Receivers` | the deal for each upload; `Loads` for each version | the count of triples after 100 simulated losses |
| 10 | Links in place of segments with dead chunks | a new chore, `WorkerStore` | | disk use under scattered appends and `keep 1` |

Pieces 7 and 9 can be built side by side. Piece 7 also lets a manifest go before its segment.

### What reading the code for pieces 7 and 8 found

They were not begun: they replace what keeps acknowledged drafts and results alive, and there was no time for long fault runs after that. The design above misses four things.

| Finding | Consequence |
|---|---|
| Any change of a placement raises the view's revision. Then `VersionLocations` compares each running query's placements, and the healer, `Census` and the converter each make a pass | A group for each checkpoint and each result would do that many times a second. Those kinds need a revision of their own first |
| A file of a result picks its own three workers at random, and names them in the result's index | There would be about a group for each file. Teams (piece 9) must come before piece 8, not after |
| A result may be stored on fewer than three machines while others are dead (`excusedCopies`), which `Placements.checkDurable` refuses | The rule must differ by kind |
| `WorkerShelf.put` sends to three workers at once, and to a fourth after 2 s. `Replicator` has one write and two copy, and waits 10 s or more for a paused worker. It also needs a `CatalogView`, which workers don't keep | The one replicator must race as the shelf does, or a paused worker would stall queries that store rows |
