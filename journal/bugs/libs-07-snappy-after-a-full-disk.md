# libs/07: a briefly full disk broke Snappy until a restart

**Found by** a model testing the use of libraries and outside services.

**Symptom.** After its temporary folder had been full once, a worker refused every Snappy Parquet file, with a final error. A copy that found no room was final too.

**Cause.** The library unpacks its native code into that folder on first use, and a class whose initializer failed stays unusable. LZ4 and zstd were guarded against this, and Snappy came later.

**Fix.** A node unpacks it into its own folder at its start, with the other two. A failed copy is the retryable `DISK_FULL`.

**Cost.** One more small file in each node's folder.

**Tests.** `ParquetDiskTest.snappyNeedsNoTemporaryFolder` and `aCopyThatFindsNoRoomMayBeTriedAgain`. That a node makes the call is shown only by the find's script.
