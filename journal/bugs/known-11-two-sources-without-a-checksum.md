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

**Left.** The checksum has 32 bits, so other bytes of the same length pass once in 4 billion, or if they are made to. So does a single client that mixes two files after one beginning and names no checksum.
No server can catch the second: its requests are those of an honest client with a third file. The first needs a stronger sum that can still be joined from slices, which are cut anywhere and read out of order.
A cryptographic digest can't be joined. A second CRC would make an accident rarer, but is as easily aimed at, and only by the user who owns the ID.

**Tests.** `RivalRequestsTest.rangesOfTwoClientsCommitOnlyWithTheChecksumOfWhatTheyMake`, and `Twins` in the fault checker. `aSourceWithTheSameChecksumIsStillAnother` is expected to fail.
