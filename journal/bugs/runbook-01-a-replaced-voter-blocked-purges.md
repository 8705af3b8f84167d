# A replaced voter that still ran blocked every purge

**Found by** a tester (runbook/01).

**How it showed.** Each purge waited ten minutes, and ended with `PURGE_INCOMPLETE`.

**Cause.** It asked every node at a voter's address. One without a seat never gets the purge's entry, so it counted as busy for ever.

**Fix.** Only seats count. A voter with a seat that hasn't got the purge's end after 30 s is named as pending, as one that is down. Nearby, `Erasure` took any new epoch for a new log, though an accepted loss keeps the log. It now goes by the index.

**Test.** The tester's script, and `ClusterPurgeFaultsTest.aNodeWithoutASeat…`. The other two changes come from reading, and have no test.

**Cost.** None.
