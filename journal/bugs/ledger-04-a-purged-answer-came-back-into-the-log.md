# Asking again wrote a purged value into every voter's log

**Found by** a tester (ledger/04).

**How it showed.** After a purge, the same question under a new ID got 404. But the old answer was in all five logs, in plain text.

**Cause.** A coordinator runs a query on the version that it guesses, and had the answer in memory. It offered that with the pin, which the leader logged before it refused it.

**Fix.** The leader drops an offered answer unless every version that it read is still stored. That is the one place which every coordinator's offer passes, however stale its guess.

**Test.** `PurgeTest.aRememberedAnswerOfAnErasedVersion…`.

**Cost.** Once any purge has begun, the leader looks up the uploads of each offered answer.
