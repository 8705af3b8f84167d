# functions/01: `random()` repeated its numbers

**Found** by a model testing queries.

**Seen.** `collection('*')/r/a/random()` gave every document the same numbers. Two calls of a function that samples half of its argument kept the same half, so one inside the other kept a half, not a quarter.

**Cause.** A number followed only from the element's position within its document, and from where `random()` is written.

**Fix.** A position is offset by a hash of its document's name, and `RandomCallers` gives each function that draws a hidden parameter, a number for the calls that led to it.
The document that a query is sent to and its first such call keep 0.4.0's numbers. Versions of one name share theirs, so a sample survives an append at the root.

**Not taken.** With the document's index as the offset, a sample would change when the collection grows. A copy of the function for each call could grow exponentially.

**Second fix** (clients11/01, found by a model testing the clients). `doc('users')` had other numbers in a query that was sent to another document, so a test set overlapped its training set.
Only a document that one of the query's collections has is now offset, whichever document is asked (`SeveralDocumentsTest.randomNumbersDoNotDependOnWhichDocumentIsAsked`).
Offsetting every document by its name would be simpler to state, but would change every sample that 0.4.0 drew, and so mix those sets too.

**Left.** The recursive calls inside one recursion count as one caller, since a fold has one result for each node.

**Cost.** One look-up in an array for each number. It wasn't timed.

**Tests.** `loops.xml.xq`, an example in `SeveralDocumentsTest`, and `loops.grammar`.

**Third fix** (clients11/01). The second had left two documents with the same numbers, and one document with other numbers in a collection. Now every position is offset by its document's name.
A seed in the manifest would have kept old samples, but changes the format, and leaves stored documents wrong for good. So samples change once, as the changelog says.

Dropping the test for a collection wasn't enough: a query with no `doc()` ran on a bare manifest, which has no name. A query that draws now runs on a set of one document, as one with `base-uri` does, in exports and `--under` too.
It is still lowered as for one document, so its passes are the same. `eval` takes the name from the file's. `ClusterSamplesTest` asks for one sample in five ways.
