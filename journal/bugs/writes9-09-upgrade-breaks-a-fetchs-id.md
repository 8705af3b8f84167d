# writes9/09, second part: a fetch's ID lost its version in the upgrade

**Found by** a model testing the fix of libs/04. A fetch of `?day=1` that 0.4.0 had committed got `SOURCE_CHANGED` when it was repeated. That had been taken for an acceptable cost, but it breaks a job that reruns.

**Cause.** The listing's digest now has the query.

**Fix.** An upload that 0.4.0 began is also compared by the old digest, if every file has a length. The files of libs/04 had none, and those stay refused.

**Cost.** Under such an old ID, another query with the same tag and length still gets the first one's version. The catalog has nothing to tell them by.

**Test.** `RepeatedFetchTest.anIdThatTheLastReleaseBeganStillTakesItsUrl`.

A model testing the upgrade found it too, as storage9/04.
