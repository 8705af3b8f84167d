# access9/05: one reader's pages shut out another's

**Found by** a model testing the fix of strain/02.

**Symptom.** Beside 500 pages on a collection of 1,000 documents, another user's page waits 10 s and gets 429. In 0.4.0 that burst stopped the catalog.

**Cause.** `ReaderCalls.resolveAll` gave `WideCommands` a fixed author for pages and holds, so all users shared two places.

**Fix.** Pages and holds for rows wait under their query's user. Renewals still share one name, since admission bounds them.

**Cost.** None.

**Test.** `WideCommandsTest.norDoOneReadersPages`.
