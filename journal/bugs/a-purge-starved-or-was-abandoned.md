# A purge starved beside appends, or was left unfinished

**Found by** a review of the design, and a run of 30 GB.

**How it showed.** A rewrite of over 15 s never ended beside steady appends, and each try made them wait. If client and coordinator died, nothing went on, and `status` showed nothing.

**Cause.** The rewrite could switch only the latest version, and ran only while a request had started it.

**Fix.** See [the design](../purges-beside-appends.md).

**Test.** `ClusterPurgeFaultsTest.itEndsBesideAppends…` and `oneThatNobodyWaitsFor…`.

**Cost.** See there.
