# clients/11: after a failover, a source that failed was taken to have ended

**Found by** a model testing the clients.

**Symptom.** A pipe stalls, its coordinator is silent for 10 s, and then the pipe fails: a cut bzip2 member, or a reset socket. Exit 0, with 60,000 of 120,000 rows.

**Cause.** The attempt that the client had given up was still inside `read`, and its exception went nowhere. The next attempt read again,
and a stream that has failed once may then say "end". The checksum was of the bytes that were read, so it agreed.

**Fix.** `RewindableSource` keeps how its stream ended, a failure or the end, and gives that to every later reader. `Compression.unpack` keeps its error too:
its gzip and bzip2 decoders did go on to report an end, while xz and zstd didn't. `SourceRanges` took an `EOFException` from a read for a short source,
although that is how the JDK's gzip reports damage; now only one from opening counts.

The same loss had another way in. A program that caught a failed `ingest` and called it again with the same `Source.of(stream)` sent the stream's rest as a whole document.
Such a source now refuses a second upload once it has been read from.

**Cost.** None in speed.

**Tests.** `UploaderTest.aStreamThatHasFailedNeverPassesForEnded` and `whatAnUploadLeftOfAStreamIsNotSentByTheNext`; `EncodingTest.damageIsReportedToEveryLaterRead`.
