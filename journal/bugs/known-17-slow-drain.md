# known/17: the fix for a slow drain had not been measured

**Found by** a model reading the journal. A drain of 1,098 files had outlasted the checker's three minutes. Workers then took eight groups at once, but the rerun was at another load.

**Measured** with one build, and `Repairs.GROUPS_AT_ONCE` set to 1 and to 8: five workers, five voters and 36 busy loops on three cores, 100 documents, two drains in turn, one run each.

| Files on the worker | One group at once | Eight |
|---|---|---|
| about 1,025 | 132 s | 60 s |
| about 1,275 | 187 s | 64 s |

So the fix makes such a drain two to three times as fast, and without it one of the two missed three minutes again. No code changed, and no test holds the time.
