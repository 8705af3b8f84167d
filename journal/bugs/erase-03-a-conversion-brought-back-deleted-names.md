# erase/03: a conversion brought back what an update had deleted

**Found by** a tester who updated a document of 0.5.0 before it was converted. Afterwards `describe` showed the deleted name, type and maximum again, and a CSV append then stored digits as numbers in a column of strings.

**Cause.** The version took in the whole census of each converted segment, bar the counts. That was harmless while a version had all that its segments had.

**Fix.** It takes only what depends on storage: whether a name's nodes have child rows, and which kinds of rows hold text. Names, types and ranges stay the version's own.

**Cost.** None. A version that 0.6.0 has converted so keeps the extra names and types until a purge counts it afresh.

**Test.** `UpdateTest.whatWasDeletedStaysGoneOnceTheSharedChunksAreConverted`.
