# k/02: `string-join` copied a long separator for each item

**Found by** a model testing limits, once and without a script.

**How it showed.** With a separator of 1.9 MB, 300 groups of 20 numbers got `QUERY_OUT_OF_MEMORY` on a heap of 256 MB, in place of `TOO_MANY_ITEMS`.

**Cause.** Each item of a set starts with the separator, and all items are made before any set overflows.

**Fix.** A separator of over 256 characters, in the query or a parameter, is put in only at the end, and only where the result fits.
So is one that is read from the document, whatever its length, since no plan knows that. Its first copy had also counted toward the limit, so results that fit were refused.

**Cost.** A join with a separator from the document doesn't take the quick path within a tile.

**Not reproduced,** on the same heap: 14 comparisons before `serialize(.)` on a thread 20,000 deep, and a median by key on 100 records of 2,000 keys. Both are answered.

**Test.** `QuadraticWorkTest.aLongSeparatorIsNotCopiedForEachItem`, and `LongSeparatorTest`, whose tasks sent 13 MB before the fix.
