# k/51: a version used up its compactions, and a later retention freed nothing

**Found by** a model that put back the fault checker's check on the document that is appended to at random.

**How it showed.** A coordinator's log had one version compacted three times in 17 s. In the simulation, 12 of 20 randomly grown trees were compacted again and again.

**Cause.** A compaction deals whole pieces to chunks, which leaves gaps in a deep tree. The next pass counted those as cause for another. A version can have four, and then a `keep` can't free its replaced chunks.

**Fix.** A version whose chunks a compaction has written is compacted again only to leave a partly dead segment.

**Cost.** Gaps that a compaction in turn had no time for stay until the next append, if another coordinator takes over.

**Test.** `RandomAppendsTest`, on the checker's kind of workload.

## The check

It first failed again: no compaction was seen in 180 s on three cores. There were two causes, both in the check. The client had made only 13 appends in 400 s, and it looked only at the latest version's size, so it missed those that the logs showed.
It now looks at every version's size, and allows 100 turns after the last fault, each of which must end in time.
One such run passed after 4 turns, and the next was broken off after 11. The client was then made to keep one version and idle after the faults, which eased the test, and has been undone.
Compaction was [made to keep up](cluster11-lead-compaction-beside-steady-appends.md) instead. On three cores the first workload then led to one after 9 turns.
