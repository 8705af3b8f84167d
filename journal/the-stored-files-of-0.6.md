# Which pinned files are those of release 0.6.0

The release pinned no cluster folder. `5.zip`, and the query module's `5` and `5-words`, came with later work.

- The release's jars write the four versions under `5` and `5-words` again byte for byte (the last with tiles of 8,192 rows), so they stand for it.
- A cluster's folders never come out the same twice, so that can't be shown of `5.zip`, whose files are dated after the release. `5-release-0.6.zip` is from `StoredFolderWriter`, compiled and run against the release's jars. It adds an update, a purge and 20 appends of which some share a version.

## The minute that `ClusterBackupTest` waits

A projection's build holds its source for 60 s, as every derivation does. Such holds have no owner: an upload has one, which all readers prolong, so none can release it. Owners would take a new catalog command and one record for each reader, to free files a minute sooner. That was left. The test now waits for the catalog's timer and then for the deletion, each under its own limit.
