# A well-formed file under another's name was read and sealed

`storage/06`, found by a model testing storage.

**How it showed.** One worker's chunk files were overwritten with those of a document of the same shape. Sums mixed the two documents. Done to drafts, the
wrong chunks were committed on all three workers, under a manifest that agreed with them.

**Cause.** The manifest's checksum only found the name. Every check then started from the file's own index. Sealing also took the first worker's
product when the other two agreed against it.

**Fix.** The index holds the CRC of all before it, so the CRC of the whole file follows from the index alone (`BlobFile.claimedChecksum`).
`WorkerStore.map` compares that with the name, for queries, sealing, extraction and conversion. A chunk that stays mapped has the last word of its
index compared at each task, which catches a file overwritten in place. Sealing takes the product that most workers made.

The report's fix was not enough. A column's values are followed by their own CRC-32C, and a CRC-32C over such a part is a constant. Two chunks with the same
numbers in another order differ only in those parts and in the CRC-32 that ends the index. With one's body and the other's index, the file
matched its name, so the scrub passed it for ever and repairs copied it. That CRC-32 was written but never read. The scrub and every copy now check it.
The first version of that check took the word to be there in every chunk of format 3. The format makes it optional, so the scrub would have set aside all three
copies of a sound chunk without one. It now reads the index to its end before it condemns a file.

That left a query that reads such a mixed file before the scrub does. A part's checksum had to be tied to its file.

| Weighed | Against it |
|---|---|
| Check the whole file on first use | a cold query that reads one column reads everything, and damage that comes later is missed |
| Salt the checksum that follows each part | free for a read, but a new chunk format: conversion, and old nodes take every part for damaged |
| List the parts' checksums in the header | a look-up by key reads one part of 68 bytes, and would copy and check a list of 400 |
| **A salted hash table of them, at the synopsis's end** | chosen |

The salt is a digest of the tile's part checksums and ends the header, which the index vouches for. So the table needs no check of its own: a foreign
table has a foreign salt. A read probes two slots on average. Older readers ignore both additions, so the format is still 3.

Tiles of 65baa26b have no table. For them the first option is all there is, and the first read of a part checks the whole file. Formats 1 and 2 have no parts.
Sealing and extraction had the same blindness, and a run has no vote of three behind it. They now check the draft's CRC-32.

That first check missed damage that came later. Keeping each part's checksum in memory would need every decoder to list its parts, and a sixteenth of each Bloom filter in heap.
But a part vouches for itself, so only its last four bytes need vouching for. The first check now keeps a CRC-32 of each of up to 1,024 blocks, and each read checks the block that has its part's checksum.

**Cost.** The index is read twice more when a chunk is first mapped, and four bytes at each task. The scrub, sealing and each copy take a second checksum over cached pages.
A part takes six more bytes and a tile up to 20. A worker's first query on a chunk of 65baa26b reads all of it. Each later read of a part checks 4 KiB more, or a thousandth of a larger chunk, and the chunk takes 4 KiB of heap.

**Test.** `ForeignPartsTest`; `WorkerStoreTest.anotherChunkUnderThisOnesNameIsRefused`,
`anotherChunksValuesAreNotReadByAQuery` and `anotherChunksValuesAreNeitherKeptByTheScrubNorCopied`; `DiskFaultsTest.anotherUploadsDraftsUnderThisOnesNamesAreNotSealed`.
The checker's `wrong-files` fault at first only exchanged chunks of equal length, and one round of it against the unfixed release found nothing.
Changing the first part of each column, with its checksum, while the worker was down found nothing either, against a build without the check: the scrub came before any query.
It now keeps doing that for ten seconds under the running worker, and two such faults gave that build 42 wrong answers.
