# copies/01: the Java client gave up on a small file that unpacks to a large one

**Found by** a model trying to break the fix for clients/08, which caused it.

**How it showed.** A chain of 240 million levels is 94 KB as bzip2. After 122 s its ingest failed with `UNREACHABLE`, on a healthy cluster.

**Cause.** A connection was given 60 s, and a second for each MiB *sent*. The work follows the unpacked bytes.

**First fix.** A source that is sent whole got over an hour. That only moved the trouble: a lost connection was noticed after that hour, and a file that took longer was still given up.
Ranges and commits had the same fault, unreported: at a second for each MiB, the lost connection of a terabyte's commit would have been noticed after twelve days.

**Fix.** While a request of an upload stands still, both clients read the upload's `activity` every 10 s, and any change starts its time again. The time itself is now bounded by what can pass unseen: a few slices, and the end of a commit.

Python had no upload ID to ask about, so it now begins the upload first, as Java does. Beginning only after 10 s of silence looked cheaper, and was written first. But a begin is a new *attempt*: the running
body would no longer have recorded its series, and so shown no activity, and its refusal would no longer have closed the upload.

**Left.** Comparing a source with the version that its ID already has shows no activity, so that request still has an hour.

**Cost.** One more request and log entry for each ingest from Python.

**Tests.** `UploaderTest.aSmallCompressedSourceMayTakeLongToStore` and `aWholeBodyIsSentAgainOnceItsUploadShowsNoActivity`; `test_an_ingest_…` in Python's `test_failover.py`.
