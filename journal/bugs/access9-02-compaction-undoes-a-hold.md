# access9/02: a compaction undoes a listing's hold (open)

**Found by** a model testing the fix of clients9/04.

**Symptom.** Beside `keep 1`, `spinecut query` stops after 10,000 rows with `NO_SUCH_VERSION`, if its version was compacted while it ran and an append follows within 10 s.

**Cause.** `Leases.holdingForRows` holds the files that were read, but the pin has moved to the compacted ones, under whose ID the hold is looked for.

**Not fixed,** and it has no test. To try: take the hold in the command that records the answer.
