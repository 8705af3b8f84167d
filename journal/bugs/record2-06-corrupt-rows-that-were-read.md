# record2/06: a corrupt copy of a result that a download had met waited for the scrub

**Found by** a model checking a record of requests under faults.

**How it showed.** One worker's copies of a result were zeroed. Eight downloads were right, and afterwards every copy was still bad under a clean `status`.

**Cause.** A block's checksum is in the result's index, so only the reader sees a mismatch. It went on to the next holder, and told nobody.

**Fix.** The reader asks that holder again, saying that it doubts the bytes. The holder checks the whole file first, and sets a bad one aside, which the healer then replaces.

**Cost.** One read of the file for each bad block that is met.

**Test.** `ClusterResultRepairTest.aCorruptCopyThatADownloadMeetsIsMadeAnew`.
