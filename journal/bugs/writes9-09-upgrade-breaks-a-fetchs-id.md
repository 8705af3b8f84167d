# writes9/09, second part: a fetch's ID lost its version in the upgrade

**Found by** a model testing the fix of libs/04. A fetch of `?day=1` that 0.4.0 had committed got `SOURCE_CHANGED` when it was repeated. That had been taken for an acceptable cost, but it breaks a job that reruns.

**Cause.** The listing's digest now has the query.

**Fix.** An upload that 0.4.0 began is also compared by the old digest, if every file has a length. The files of libs/04 had none, and those stay refused.

**Another query** with the same tag and length then got the first one's version (libs/04). So such files are fetched again and compared by checksum, and an open upload starts over.

At first that took place within the beginning, and so only for up to 64 MiB, and only if the new URL had a query. But the first URL may have had one, whatever the second has.
Now every repeat of an old ID for `https://` files is compared. The beginning returns an upload of its own, which the client watches and resumes as any other, and which never commits. An `s3://` URL has no query.

**Cost.** That download, at each repeat. A table that now converts differently gets `SOURCE_CHANGED`, which names the stored version.

**Test.** `RepeatedFetchTest.anIdThatTheLastReleaseBeganStillTakesItsUrl` and the four after it.

A model testing the upgrade found it too, as storage9/04.
