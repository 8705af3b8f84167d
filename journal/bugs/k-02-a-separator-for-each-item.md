# k/02: `string-join` copied a long separator for each item

**Found by** a model testing limits, once and without a script.

**How it showed.** With a separator of 1.9 MB, 300 groups of 20 numbers got `QUERY_OUT_OF_MEMORY` on a heap of 256 MB, in place of `TOO_MANY_ITEMS`.

**Cause.** Each item of a set starts with the separator, and all items are made before any set overflows.

**Fix.** A separator of over 256 characters, in the query or a parameter, is put in only at the end, and only where the result fits. One that is read from the document is still copied.

**Not reproduced,** on the same heap: 14 comparisons before `serialize(.)` on a thread 20,000 deep, and a median by key on 100 records of 2,000 keys. Both are answered.

**Test.** `QuadraticWorkTest.aLongSeparatorIsNotCopiedForEachItem`.
