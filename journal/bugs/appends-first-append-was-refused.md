# The first append of a nightly job was refused

**Found by** a model that worked as an analyst. `ingest --append` got `NO_SUCH_DOCUMENT` on the first night, and the manual advised `|| ingest --if-version 0`, which loses a race and runs after any other failure too.

**Fix.** An append at the root of a document without a version stores its source as an ingest would. `--under` and `--if-version N` above 0 still need a version.

| Where to decide | Verdict |
|---|---|
| In the clients, by falling back to an ingest | Rejected: an ID is bound to being an append, a pipe can't be read twice, and HTTP users would get nothing |
| When the upload begins, by the condition `If-Match: 0` | Rejected: a condition binds its ID for good, so the loser of a race could never append |
| At the commit | Chosen. Its base is `-`, which the catalog refuses with `BASE_CHANGED` once there is a version. The loser then splices its drafts onto the winner's version, as any overtaken append does |

A removed document counts as one without a version, as it does for `--if-version 0`. An append that began before the removal is still aborted by it.
Two racing tables get their types from their own cells. If those differ, the loser gets `COLUMN_TYPE`, as with any new column.

**Tests.** `ClusterAppendTest.theFirstAppend…` and `racingFirstAppends…` failed before. `RacingAppendsTest.aFirstAppendThatIsOvertaken…` forces the lost race. `LateWritesTest` used this refusal to test late copies, and now uses `WRONG_FORMAT`.
