# writes9/03: under `--as-of`, a collection took in a later document

**Found by** a model testing the fix of [races/03](races-03-as-of-chose-outside-the-pin.md).

**How it showed.** A query on `collection('m-*')` also named `doc('m-feb', 1)`, which was made after the time. The collection summed to 101, not 1.

**Cause.** The engine matches a glob against all pinned versions. The check for that looked only at documents that had a version at the time.

**Fix.** It looks at every document that a name without a number matches, and refuses the query. Answering it would need a mark on each version in the plan that workers are sent.

**Cost.** Such a query has to be split in two.

**Test.** `ReadersTest.aTimeHoldsForEveryDocumentAndNeverSkipsWhatIsRemoved`.
