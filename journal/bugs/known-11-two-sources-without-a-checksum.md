# known/11: ranges of two sources could be committed without a checksum

**Found by** the model that wrote [the check of sources](../the-same-source.md), which left it open.

**Symptom.** A client of one's own begins an ID, and sends half a file. Another begins it again, sends the rest of another file, and commits without `sourceCrc32c`: 201.

**Cause.** The comparison was left to the client.

**Fix.** The cluster can't tell by itself: the half of one file and the rest of another are, byte for byte, what an honest resume of a third file sends. So it now insists on being told.
If an upload was begun more than once and its chain comes from several requests, a commit without `sourceCrc32c` gets 409 `CHECKSUM_REQUIRED`. The upload stays open, and the commit can be repeated with it.

| Weighed | Against it |
|---|---|
| Compare the bytes where requests overlap | files that agree there pass |
| Note each range's attempt, and insist only if they differ | two clients that both begin before either sends look like one |
| Drop what is saved, and have it sent again | terabytes lost for want of a parameter, and two live clients would mix again |
| Always insist | breaks every such client, to protect only one that mixes files within one beginning |

**Cost.** A client that resumes or shares an upload has to send the parameter. The command and the Java client do so since the last release; those of 0.1.0 don't.
The simulation's and the fault checker's clients were of that kind, and now name their checksum.

## The checksum's 32 bits

Other bytes of the same length passed once in 4 billion, or if they were made to. So did a DTD. This file used to say that a cryptographic digest can't be joined from slices. A tree of them can.

**Fix.** A source is also known by its Merkle tree hash (RFC 6962, SHA-256, leaves of 1 KiB), and a DTD by its SHA-256. A slice keeps the subtrees within it and the loose bytes at its ends, so it may be cut anywhere (`SourceDigest`).
The digest is compared wherever the checksum is. The Java client depends on no other module, so it has a sequential `TreeHash` of its own.

| Weighed, none measured | Against it |
|---|---|
| A second CRC | as easily aimed at |
| GMAC, keyed by the upload's ID | faster, but the JDK's can't be streamed or joined without arithmetic of our own, and whoever knows the ID can aim at it |
| A SHA-256 for each slice | it depends on the cuts, and a pipe can't go back to check them |

**Cost.** One SHA-256 pass on the worker that tokenizes, one in the client over what it reads from the start, and one on the coordinator's reading thread for a `PUT` with a key or a transcoded source. Timed with all other fixes, a file's ingest is level and a pipe's takes [longer](../what-the-fixes-cost.md).
A saved slice grows by about 1.5 KiB. Versions and clients of earlier releases have no digest, so the checksum still decides for them.

**Tests.** `RivalRequestsTest.rangesOfTwoClientsCommitOnlyWithTheChecksumOfWhatTheyMake` and `aSourceWithTheSameChecksumIsStillAnother`, `SourceDigestTest`,
`UploadTest.aSourceWithTheSameLengthAndChecksumIsAnother` and `aDtdWithTheSameChecksumIsAnother`, and `Twins` in the fault checker.

## Always insisting

Up to 0.5.0, one client could still send parts of two files after one beginning, and name no sum. Let C be the first half of file A and the second half of B. A client that mixes A and B, and one that sends C, make the same requests, so the cluster stores both or neither.
We chose both, to keep released clients working. That was the wrong trade: a parameter costs less than a version that nobody wrote.

**Fix, in 0.6.0.** Every commit that would make or return a version needs the checksum, repeats included. A source that is saved only up to an error gets that error without one, since its client may have stopped reading. A version of the first release has none to compare.

**Test.** `RivalRequestsTest.rangesOfTwoFilesAfterOneBeginning…`, which had been expected to fail. `Twins` now requires that a bare commit is refused.
