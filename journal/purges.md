# Purges

**Problem.** After `rm`, an erased address was still served under an old query ID, and lay in all five consensus logs. After an update it also lies in the replaced chunk of a shared segment.

## Where a value gets to

| Place | Way out |
|---|---|
| A replaced chunk | A segment is deleted only whole, so the latest version has to leave every shared one |
| The manifest: a name, a least or greatest number, 16 bytes of a string | A new version inherits these, even one that shares no chunk. The rewrite's manifest is made from its own chunks' reports alone |
| Answers, errors, texts and parameters in the ledger | The entry expires, which leaves its fingerprint. So the ID still gets no second answer |
| An upload's query, its refusal, and the cause of a skipped line | Blanked, also in the results that are kept an hour for repeated requests |
| Stored results and sorted runs | Their uploads are aborted |
| Projections | Discarded, with their failures |
| Spills | Nothing to do: they are unlinked when they are opened |
| Reused answers | Nothing to do: they are only in memory, under the old files' IDs |
| RocksDB's older tables, the snapshots, the Raft log, a retired folder | Each voter's `Erasure` |

## Choices

**Rewrite all, or copy the untouched chunks.** Copying is faster, but a chunk's ranges and census aren't stored, so each would have to be read anyway. The rewrite is an update without edits. A compaction would have served too, but a version can have only four, and it keeps the old census. It switches as a compaction does, so the version keeps its number, and [an earlier backup finds it](bugs/purge-first-finds.md).

**Results don't name their documents.** Aborting all open results would let any writer disturb every user. Tagging each with its documents would change every writer of shelves. So the purge notes the users who have read or written the document, and ends theirs.

**The log.** Ratis drops only closed segments, 4,000 entries behind a snapshot. Its call for an installed snapshot would drop them at once, but also resets the writer of a live log. So the voter has empty entries appended, large ones until the open segment is full, and then looks at its own files. Consensus is unchanged. The cost is most of the 15 to 24 s that a purge took on three shared cores, whatever the document's size.

**A down node.** A voter that returns is sent a snapshot, perhaps by one that hasn't erased yet, so it compacts after every load. A worker is swept by the healer. It can't be asked for purged files meanwhile, since the catalog names none. Refusing to serve until it has asked the catalog would add nothing to that, and would tie a worker's start to the catalog.

## What the first design missed

Both were found by reading, not by the search of the files.

- A query that was running on an old version sends its answer after the purge. The ledger refuses it, but the log would keep it. The leader now logs such a command without its data.
- Such a query could also begin a stored result after the results had been ended. So the catalog waits until the workers have deleted the document's files, and only then ends the results.

## Checked

`ClusterPurgeTest` plants a value in all of the above, and searches every file: its bytes, the nodes of chunks, the records of RocksDB's tables, and Zstandard frames. A worker and a voter are down during the purge.
On five voters in their own processes, the leader and another were killed during the rewrite of a million records. The command went on elsewhere and named both, and only their logs had the value. It was gone 15 s after their restart.

With the store's compaction switched off, and the manifest corrected as in an update, that test still passed. Probably the empty entries cause enough snapshots for RocksDB to compact so small a store by itself, and the planted key is on no rim. `StoreCompactionTest` shows that the compaction is needed. No test shows that of the fresh manifest.
