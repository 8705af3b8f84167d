# access9/02 and record10/02: a compaction or a lost coordinator undid a listing's hold

**Found by** a model testing the fix of clients9/04.

**Symptom.** Beside `keep 1`, `spinecut query` stops after 10,000 rows with `NO_SUCH_VERSION`, if its version was compacted while it ran and an append follows within 10 s.

**Cause.** `Leases.holdingForRows` holds the files that were read, but the pin has moved to the compacted ones, under whose ID the hold is looked for.

A model testing the core then lost a hold another way (record10/02). A `GET` that adopted a query didn't know that its `PUT` had asked for one.

**Fix.** The pin notes the wish in the ledger. The command that records the answer takes the hold, on the files that the entry then has, whichever coordinator sends it.

**Rejected.** Holding again after the record, which may already have freed the version.

**Cost.** A field and a table in format 6. A `PUT` that joins a run without a hold on the same coordinator still gets none.

**Test.** `RowsHoldTest`.
