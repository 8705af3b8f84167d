# check/01: deleting a result took 158 ms, so a long fault check ran out of time

**Found by** a model running `spinecut check faults --isolate --operate --faults 200 --minutes 32 --seed 90127`.

**How it showed.** "The documents are removed: not within 180 s." The check had deleted 1,137 results in turn.

**Cause.** A result has two forms for each revision of the engine. Each took four calls of the catalog, one after the other, though at most one or two had ever been stored.

**Fix.** A form that was never begun costs one call, and all forms are looked up at once. One read of all their states would be cheaper still. That read may lag, and an existing test rightly forbids relying on it.

**Cost.** None.

**Test.** `StoredResultsTest.aFormThatWasNeverStoredCostsItsDeletionOneCall`.

**Run again** with the same options on 5bd58ead, it passed, and the files were freed. The host was busy, so it had 56 faults and stored 457 results, where the failed run had 70 faults and had deleted 1,137.
