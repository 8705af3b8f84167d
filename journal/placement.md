# Placement: groups for each version, and holdings that never come back

**The problem.** A 4 TB version has about 60,000 chunks, and consensus has to stay off the data path. Copies must still move for repair,
drain and balance, while old messages and paused coordinators are about. A wrong deletion is the one mistake that can't be undone.

## What the catalog records

These three were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Three disks for each chunk | 40 versions make millions of entries, and a dead worker rewrites thousands of them |
| Groups shared by the whole cluster | a group's content keeps growing, so repair races with ingest, and a single version isn't balanced |
| Groups for each version | a group is immutable once committed, so 64 bits say whether a copy is complete |

Groups are formed at the end of an upload, from where its drafts are. An open upload therefore needs no placement in the catalog, and
a chunk is sealed where its draft already lies. The deal gives each worker 24 ± 1 groups. `DealerTest` holds the fewest partners
of any worker to at least 25 with 64 workers, and at least 40 with 1,000.

## Deleting a surplus copy

The catalog's first design had a `retired` list in each group: a disk on it may delete its copy. That has an ABA. The delete is
delayed, the disk is assigned to the group again and filled, the delete arrives, and the catalog counts a copy that is gone.

So a copy's folder is named by the group's generation at which its disk joined. A holding that has left the placement can never be in it
again, and a delete is safe however late it comes. The same idea covers ingest: a file's name has its length and checksum, and a task
names the checksum that it wants. Without that, two attempts that cut a source differently would both leave a "chunk 5".

Workers keep no index, and the healer believes only a fresh listing. That one comparison covers a wiped disk, a rolled-back disk, a
corrupt file and a half-finished copy, and one call, `fill`, serves replication, confirmation, repair and rebalancing.

## What the simulation found

The code is ordinary blocking Java. The simulation runs one virtual thread at a time in a seeded order, so no state machine had to be written for
it. 1,000 schedules take about 12 s on 8 cores of a busy 32-core AMD EPYC VM.

| Bug | How it showed |
|---|---|
| A failing disk left partial files that nothing deleted | `HEALED`, in the first 100 schedules |
| A bit flipped in `disk-id` went unnoticed until the next start, which then gave up every copy on the disk | 8 of 1,000 lost a version at the final loss of two machines. The scrub now mends the label |
| An inventory could list a file between its rename and its folder's sync. The healer would count it and delete a durable copy | seen by reasoning while writing `DURABLE`. The inventory now syncs first |

A wrong guess: four `DURABLE` failures in 1,000 vanished with the third fix, which looked like its proof. But the fix also shifts every schedule, and 12,000 seeds
gave five more. All five were the checker's own error: it didn't count a bit flipped before the folder's sync as damage done by the test.
So the first four may have been that too. With the checker corrected, all 12,000 pass.

## Planted bugs

Each was put in by hand, run and taken out.

| Planted | Random schedules | `ScenarioTest` |
|---|---|---|
| Acknowledge at two copies | 195 of 200 fail | |
| Skip the file's fsync | 200 of 200 | |
| Skip its folder's fsync | 200 of 200 | |
| Skip the parent folder's fsync | 200 of 200 | |
| Skip the confirmation before the commit | **0 of 1,000** | caught |
| Delete a holding that is newer than the catalog knows | **0 of 1,000** | caught |

The last two got through because `DURABLE` excuses a copy that a fault destroyed, even before the commit, and because no schedule restores the catalog.
Each now has a scenario of its own.

## On real processes

Five workers on that VM held 215 chunks, about 1 GB a copy, and two were killed at once. Groups with one copy left had a second after 9 s, and all had
three after 26 s. Of that, 20 s is the deliberate wait for a restart.
