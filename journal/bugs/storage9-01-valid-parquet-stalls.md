# storage9/01: valid Parquet with uneven lists was called malformed

**Found by** a model testing the fix of libs/01, which caused it. No release has it.

**Symptom.** 34 of 636 random files with a page index got `MALFORMED_PARQUET`, "read stalled".

**Cause.** When more memory was reserved in the middle of a row group, the read went on by the library's skip. That misjudges which rows are needed next, which its read-ahead had been hiding.

**Fix.** A read always begins at a row group, and drops the rows that were given already. Allowing a batch of look-ahead was tried first: 8 of our 80 files had stalled, and one still did.

**Cost.** A group's start is decoded again each time that the reservation grows, which is by half.

**Test.** `ParquetMemoryTest.norWhereMoreIsReservedInTheMiddleOfAGroup`.
