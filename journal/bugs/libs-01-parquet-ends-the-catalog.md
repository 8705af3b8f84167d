# libs/01: one small Parquet file ended three voters

**Found by** a model testing the use of libraries and outside services.

**Symptom.** A file of 1.5 MB with 120,000 texts of 16.5 KB filled a coordinator's heap. The client sent it to the next, and the next, until the catalog had no quorum.

**Cause.** We reserved a guess, 128 MiB at most. Hardwood sizes a batch as if a string had 16 bytes, decodes far ahead, and by default lets a read take the whole heap.

**Fix.** `ParquetMemory` walks the headers of the pages of some 100,000 rows, and works out a batch size and the heap that they take. That is reserved, and the library is held to it.
Where it finds that it needs more, as for long lists among empty ones, more is reserved, and the read goes on from the same row. The footer and a row's text are reserved too:
a file of 639 bytes can hold one row of 3 GB, by naming a dictionary's entry 3,000 times. Temporary copies now have a limit on their sum.

**What failed.** We compared the reservation with the live heap on twelve files from pyarrow and DuckDB.

- Small batches and no threads weren't enough: texts after five million blanks held 392 MiB against 83 reserved.
- We blamed the look-ahead, which goes by a row group's mean, and went to the library's inner classes to turn it off. That changed nothing on this file.
- The cause was a pool of used batches. The blanks had made thousands, and each kept the most bytes that it ever held. Used batches are now dropped, and the file holds 74 MiB.
- Long lists held 215 MiB against 74. We blamed the batches, of which the library counts one and holds four, and reserved for those. Again that wasn't it.
  Without a page index, the library can't tell which rows a page of lists has, and decodes all that it has fetched. So such a column now reserves its whole row group.

**Dropped.** Apache's `parquet-column` streams within a page, which would take less memory. It would need our own reading of pages and a second mapping of every type, a likelier source of wrong values than this.
Reading in windows with the public `skip` and `head` would read a row group again for each window.

**Cost.** One thread decodes. `ParquetLibrary` and `ParquetMemory` use inner classes of Hardwood, so its next version may need work; the tests would show it.
A file whose pages don't fit is refused with `TOO_LONG`: 40 columns of random doubles reserve 192 MiB and hold 105, so a worker of 256 MiB refuses them.
The bound on lists is measured, not proved.

Lists without a page index were left, as [libs/01b](libs-01b-lists-and-wide-tables-were-refused.md).

**Tests.** `ParquetMemoryTest`, which compares the reservation with the live heap.
