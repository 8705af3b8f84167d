# Checking the fixes of 0.6.0

The fixes changed the fault checker and many fault tests, and such a change could make a check pass by asking less. So a model that wrote none of them read every one since 0.5.0.
The verdicts are a model's reading, against the new rules. No bug was planted to test them.

## The checker

| File | Change | Verdict |
|---|---|---|
| `Api` | Removals and retentions take a ticket, and a new one when overtaken. `CHECKSUM_REQUIRED` is no longer left out of the history | Stricter. A ticket that gets no reply counts as a removal that may act, as the removal did when it got none |
| `Client` | Every commit names the checksum. The late, broken `PUT` names its upload | As strict. That `PUT` still resumes the upload under the commit. `Workload` still sends broken ones that name none |
| `Workload` | After an abort, the rerun begins an upload and names it | As strict. After a broken body or a kill it still repeats the bare `PUT`, which must succeed |
| `Twins` | A bare commit must be refused, and a version must be the one file that was named | Stricter |
| `Quitters` | Late copies that name no upload must fail too | Stricter |
| `Growers`, `SetReaders` | Tickets. Appends drop their root's attributes | As strict. Their models already left those out. `JoinTest` and `ObjectStoreTest` have the refusal |
| `Succession` | Tickets | As strict |

## Fault tests

| File | Change | Verdict |
|---|---|---|
| `RollbackTest` | Two expected failures now assert the limit | Both lie past the fault budget, and are in the manual. An expected failure passed on any outcome but one, so these are stricter |
| `ReadersTest` | The same for two of `--as-of` | Stricter: they name the version |
| `SlowExportTest` | The same for an export's header | Stricter: it also has to expire |
| `SecurityLimitsTest` | The same for three limits | Each asserts what the page on security lists |
| `AuditLogTest` | "Every line is synced", which failed, became "every change's line". A retry loop went | Stricter: a slow, full, failing and hung disk. Readers' lines were never promised |
| `LateWritesTest` | `REQUEST_OVERTAKEN` became the key's final refusal. A proxy's copy is a real test | Stricter. Each still checks the content |
| `LateDeletionsTest` | A rerun names a new upload. An unnamed copy is a real test | Stricter |
| `RepeatedFetchTest` | Reruns name a new upload | As strict. The case of the last release aborts its key while it sets up, so it has to |
| `ArrivalsTest` | A Boolean in place of a revision | As strict: nothing reads that revision now |
| `ApiUser` | No longer repeats a request that was held up | Stricter |
| `ClusterAccessTest`, `ClusterConditionsTest`, `ClusterQueriesTest`, `ApiServerTest` | Tickets, checksums, 428, and `If-Match` on removals | Stricter |
| `ClusterAppendTest`, `ClusterIdentityTest`, `ClusterReadersTest`, `ClusterResultRepairTest`, `ClusterResultsTest`, `ClusterReuseTest`, `ClusterStatusTest`, `StoredFolderWriter`, the console's tests | Tickets | As strict |
| `ClusterDerivationTest` | Tests of codes became tests of one type to a column | As strict, for the new rule |
| `RivalRequestsTest` | Two files without a checksum is a real test. An unnamed body after an abort is refused, late or not | Stricter |
| `ScenarioTest`, `OlderUploadTest`, `RestoredCatalogTest`, and the simulation's `Client`, `Sample` and `Stage` | Commits name the checksum | As strict. `Stage` takes it from the status, so it checks nothing there, but it sent none before |
| `AssemblyTest`, `CutOffWorkerTest`, `SimulatedCluster`, `StorageRig`, the tests in `cluster.queries` | New arguments | As strict |
| `ObjectStoreTest`, `StoredFormatsTest` | New cases only | Stricter |

No seed, limit, timing or share of a workload was changed.

## One rule was too strict

A key stayed refused once its upload's lease had run out. So `curl` could repeat a `PUT` after its coordinator died, but got `UPLOAD_CLOSED` for good after an outage of 24 hours.
Nobody had refused that write, and its client may not know whether it was stored, which is what the key is for. No test showed it: the checker's leases outlast its faults.

From catalog format 7, a lease that runs out notes no ending, and the key's next upload inherits only what came before it. An abort or a refusal of the lapsed upload still ends the key.

| Considered | Why not |
|---|---|
| Let the coordinator compare the lease with the time | A day later, an upload that a user aborted looks the same |
| Treat every ending without a reason as a lapse | A user's abort and `rm` have none either |
| A lease without end | Drafts would never be freed |

An upload that lapsed before format 7, or was open in a restored backup, still needs a named rerun. The latter may have been refused after the backup.

**Tests.** `RivalRequestsTest.aKeyWhoseLeasesRanOut…`, and the two after it.

## Later changes to fault tests

Each was read by someone who hadn't written it.

| Test | Change | Verdict |
|---|---|---|
| `Growers` | Appends at the root may share a version, whose export must be one of their orders | As strict, given the new rule. Any other shared version is still a violation |
| `SchedulerTest.aQueryWhoseFirstTasksWereSlow…` | A query is heavy from 0.3 s a worker and not 1 s, so it has 240 ms of work within 500 ms, where it had 600 within 1,000 | **Looser by ratio.** It fails at 400 ms, the old ratio. It has no fault |
| known/6 | Its expected failure became an assertion that three voters wait | The README keeps the row |
| The storage simulation's `Appends` | The same sharing of versions | As strict, given the new rule: each append is in one version, once |
| `ChunkBytes` | It plants faults in chunks of format 5 | As strict. The reader didn't check that format's layout |
| The checker's `Editors` | New: updates, purges and projections under faults | It only adds checks. None has a read in flight during a purge |
| `SchedulerTest` | Batches on 1,000 workers are 60 ms apart, where they were 40 | As strict: the exact value follows the code |
| `PurgeTest` | A rewrite that is overtaken or late is no longer refused, since it only changes files | As strict on which versions survive |
| `ClusterUpdateTest.oneNodeTakes…` | It leaves out compactions, which failed it when another test's document had one meanwhile | Slightly looser: it would also overlook a compaction of its own document. It has no fault |
