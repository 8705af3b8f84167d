# libs/08: rewriting a Parquet file killed the command that read it

**Found by** a model testing the use of libraries and outside services.

**Symptom.** A job emptied the file during `spinecut ingest`. The JVM died of SIGBUS, or called the file malformed.

**Cause.** The user's file was mapped, and native codecs read the mapping. A failure was blamed on the content without a look at whether the file had changed.

**Fix.** `ParquetBytes` reads ranges into the heap. Before a file is called malformed its source is read on, which reports a change as `SOURCE_CHANGED`. A temporary copy's space is now freed at once, since no mapping holds it.

**Cost.** A copy of each stored page, which is reserved. A malformed file is read to its end before it is refused.

**Test.** `ParquetDiskTest.aFileThatIsEmptiedHasChanged`.

The find's script first couldn't tell: it watches the file's mappings and position, and reads by offset move neither. Reads now seek.
