# writes9/04: a fetch that got `SOURCE_REFUSED` committed later

**Found by** a model testing the fix of connectors/08. A coordinator was paused while it sealed, the signature expired, and the retry was refused. After a rerun the rows were there twice.

**Cause.** The refusal left a mark, but a fetch looked for that only before sealing.

**Fix.** It looks just before the catalog's commit. A pause could still fall in between, so the refusing request begins the upload once more after it has left the mark.
That supersedes the attempt under which the other would commit, and it looks again. The check for a client that has left moved there too.

**Cost.** One more command for such a refusal.

**Test.** `RepeatedFetchTest.aServersRefusalStopsAnAppendThatHasFetchedEverything`. None pauses between the look and the commit.
