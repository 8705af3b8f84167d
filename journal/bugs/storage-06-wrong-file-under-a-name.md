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

**Still open:** a query that reads such a mixed file before the scrub does takes the foreign values. Checking the whole file on first use would
turn a cold query that reads one column into one that reads everything, and would still miss damage that comes later. The real fix is a chunk
format in which a part's checksum is tied to its file. `WorkerStoreTest.anotherChunksValuesAreNotReadByAQuery` shows it, and is expected to fail.

**Cost.** The index is read twice more when a chunk is first mapped, and four bytes at each task. The scrub and each copy take a second checksum over cached pages.

**Test.** `WorkerStoreTest.anotherChunkUnderThisOnesNameIsRefused` and `anotherChunksValuesAreNeitherKeptByTheScrubNorCopied`;
`DiskFaultsTest.anotherUploadsDraftsUnderThisOnesNamesAreNotSealed`.
The checker's new `wrong-files` fault takes hold, but one round of it against the unfixed release found nothing, so it isn't shown to catch this.
