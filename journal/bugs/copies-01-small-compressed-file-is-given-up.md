# copies/01: the Java client gave up on a small file that unpacks to a large one

**Found by** a model trying to break the fix for clients/08, which caused it.

**How it showed.** A chain of 240 million levels is 94 KB as bzip2. After 122 s its ingest failed with `UNREACHABLE`, on a healthy cluster.

**Cause.** A connection was given 60 s, and a second for each MiB *sent*. The work follows the unpacked bytes.

**Fix.** A source that is sent whole has over an hour, in Python too. The command line unpacks files itself, and was never affected.

**Left.** A connection that is lost under such an ingest is noticed only after that hour, and a file of a few MB that takes longer still is given up. The upload's `activity` would be the right sign of life.

**Test.** `UploaderTest.aSmallCompressedSourceMayTakeLongToStore`.
