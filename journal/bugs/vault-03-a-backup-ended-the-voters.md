# A backup after many appends ended the voters

**Found by** a tester of 0.6.0.

**How it showed.** After 2,500 appends with long headings, one backup ran three catalog nodes out of heap in turn.

**Cause.** The record of every ID went into one list, and whole indexes were in the heap, several times over.

**Fix.** IDs and versions are read in pages of 1 MiB, and go to a temporary file. The index is written and read a field at a time, in the same format, and reaches S3 as a stream. A restore works on 32 versions at a time. The latest versions are held 2,000 to a command, and holds grow longer with their number.

**Test.** `IndexFileTest`.

**Cost.** Room for the index in the temporary folder. The heap still has 12 bytes for each ID, up to 32 for each listed file, about 250 for each version of the documents being worked on, and each document's latest record. A backup starts again while more than 2,000 documents change at once.
