# libs/03: two bodies with one weak ETag were joined

**Found by** a model testing the use of libraries and outside services.

**Symptom.** Two replicas served the same rows in different orders. After a broken read the version had some rows twice, and one that neither body had.

**Cause.** A weak ETag promises the same meaning, not the same bytes, but a read went on at a byte offset under it, and workers shared the file by ranges.

**Fix.** Such a file has no ranges. `PinnedStream` keeps a SHA-256 of what it has given, reads from the start after a break, and goes on only if the new body begins alike. Otherwise the task fails retryably, and the file starts again.
A `Last-Modified` counts as weak unless the reply's `Date` is later, as in RFC 9110.

Failing the task at every break was simpler, but would have thrown away the drafts of a large file whose bytes hadn't changed, which is the usual case.

**Cost.** One core reads a file with a weak tag, hashes it, and downloads its start again after each break.

**Test.** `RemoteFilesTest.twoBodiesWithOneWeakTagAreNeverJoined`.
