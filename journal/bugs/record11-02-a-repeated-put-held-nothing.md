# record11/02: `hold=true` held nothing if the query was answered already

**Found by** a model recording requests. A client was out of touch for 32 s, repeated its `PUT` and got the first page. After an append under `keep 1`, the second got `NO_SUCH_VERSION`.

**Cause.** The hold for rows began only when the answer was recorded. It also skipped a version whose files a compaction had replaced.

**Fix.** A pin that finds its ID answered takes the hold too. It keeps the files that the versions have now.

**Cost.** One hold for such a pin.

**Test.** `ReadersTest.rowsAreHeldForARequestThatFindsItsIdAnswered`.
