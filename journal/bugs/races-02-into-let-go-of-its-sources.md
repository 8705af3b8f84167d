# races/02: a long `--into` lost its sources after 60 s

**Found by** a model testing races.

**How it showed.** Merging many XML documents on a busy coordinator ended with the final `NO_SUCH_VERSION`, when one with `keep 1` was replaced.

**Cause.** Only a single query that had lasted 15 s renewed the holds. This work was many short queries.

**Fix.** `StoredSource` renews the hold on all of its versions until it is closed, as an export does.

**Cost.** One entry of the catalog's log every 10 s.

**Test.** `StoredSourceTest`, on a simulated clock.
