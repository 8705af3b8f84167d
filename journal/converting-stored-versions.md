# Converting stored versions

**The problem.** Chunk format 3 shares almost nothing with formats 1 and 2, and clusters hold those. They must open whole, without a second
engine, and end up as fast as a fresh ingest. No crash may lose anything, and a backup of the catalog from before must still restore.

## Reading an old chunk

| Option | Verdict |
|---|---|
| Keep the old `Tile` and its columns | Not built. Queries would keep their speed, but every new operator would have to work on, and be tested on, two kinds of column for good |
| Convert only the columns that a query reads | Not built. It needs an old tile that answers for its structure, which is most of the first option |
| **Decode a tile to rows, and encode those anew** | Chosen. The frozen reader is under 600 lines with no kernel, and the engine never sees it. The result is a chunk of one tile, so the code is indifferent to where format 3 keeps its headers |

The price is high. A query pays for all of every tile, and skips none. The profile is flat: 46% decoding into rows, and 48% encoding.

Task time in ms, the median of three or more runs, with four one-thread workers. The machine was shared and overloaded, so read these as orders of magnitude.

| Document | Query | Release 0.1.0 | Before conversion | After |
|---|---|---|---|---|
| comments, 256 MB | a filter on a field | 31 | 3,519 | 7, and 26 on freshly started workers |
| threads, 257 MB | a sum under ancestors | 98 | 3,335 | 27 |
| map, 253 MB | a filter on an attribute | 7 | 3,057 | 4 to 7 |
| wiki, 255 MB | a rare word | 824 | 5,864 | 373 to 475 |
| chain, 128 MB | `count(//a//b)` | 11 | 1,358 | 9 to 13 |

I had expected tens of times, and it is 7 to 440 times. That changed the schedule: the first version had one core a worker and went by upload ID.
It now takes half of the cores, and starts with each document's latest version, smallest first.

## Converting on disk

A chunk keeps its pieces, so no data moves between chunks and the skeleton stays. Each piece goes through the tiler as an ingest's would, which gives it
large tiles, folded fields and a rim. What can't be had is a better cut: a converted chain may keep leaves at the top of its pieces.

One core, thread CPU in s for each GB of source, on a quarter of each document's chunks, in a 256 MB heap:

| | Decode alone | A tile in memory | Write the chunk | Check it | New size over old |
|---|---|---|---|---|---|
| eight schemas | 3.2 to 4.1 | 7.7 to 17 | 7.2 to 20 | 8.0 to 22 | 0.64 to 0.99 |
| a chain in XML | 4.6 | 10 | 17 | 28 | 1.00 |
| a caterpillar in JSON | 6.6 | 20 | 26 | 42 | 0.77 |

On a cluster of four one-thread workers with 256 MB heaps, 22 versions with 2.3 GB of source took 58 s. The workers used 197 s of CPU, with
compiling and copying.

**The check costs as much as the writing.** Comparing counts would be free, but the old files are deleted on its word. So the worker reads the
new file back from its disk, through the reader that queries use, and compares a checksum of all nodes, names and values with one from the frozen reader.
The two sides share no encoder. The coordinator also compares each piece's extent, which places its hole.

## The switch, and backups

A backup names the old files, which are later deleted.

| Option | Verdict |
|---|---|
| Keep the old files for some days | Twice the space, and an older backup still fails |
| Put the new files in the old holdings | Repair deletes what the placement doesn't list, and a hold couldn't tell the two sets apart |
| An ordinary upload with a random ID | A restored catalog couldn't connect it with the version. Its lease would abort it, and with it hours of work |
| **An upload ID that follows from the old one** | Chosen |

The catalog has no record of that ID until the switch, and workers keep files that it doesn't know. So there is nothing to begin, renew or abort.
The ID reads as aborted once the old upload is deleted without a switch, which is final. Holds, repair and deletion need no change: to them the switch is
a commit and a removal in one entry.

Resuming after a crash and recovering after a restore are then the same step. Ask the workers what they have under that ID. A manifest is written only after every chunk
has been checked, so if there is one, confirm three copies of what it lists and switch. Otherwise keep each group that has a checkpoint.

## What I had missed

| Finding | Answer |
|---|---|
| An export renewed its hold by version number, so after a switch it would hold the new files while reading the old | It names its files |
| A query whose lease had lapsed would expire with the old files, though its version lives | The pin moves to the new files |
| A catalog restored from an old backup takes upgraded nodes for old ones, and they never register again while they are pinged | The ping says so |
| Refusing the command in the state machine is too late: an old voter stops when it reads it from the log | The leader refuses before the log |
| After a restore, a worker that was away during the second switch keeps a surplus copy | Left. I made the healer pass such a holding's generation and delete it, and took that back: what the catalog hasn't heard of is kept on purpose |

## Tested

The storage simulation runs two old versions and two rival converters under all of its faults, power cuts included. 4,000 schedules from seed 5000 passed.

A cluster written by release 0.1.0 had 22 documents: eight schemas, a chain, a caterpillar, eleven real files, and one with 3,000 names, long texts and namespaces.
It was converted under two query loops, with six rounds of `kill -9`: single workers, two at once, the converting coordinator twice, and all nine nodes.
All 1,897 answers equalled the release's, and the 93 other requests were connections to a killed node. Afterwards every export had the same MD5.
The release's backup was then restored on the converted disks. All 22 versions were switched again within 8 s of the first, and read the same.
