# storage/12: a worker that was down with the last copy of a result showed as drained

**Found by** a model reading the code.

**How it showed.** With every holder of a file down, `status` counted no risk for it, called a draining holder `drained`, and let it be forgotten.

**Cause.** The census knew only the files on workers that answered, so a file with no copy in reach wasn't short.

**Fix.** The census remembers who had each file, for as long as those are silent members and its upload is open. A file that was still being spread when last seen is dropped, or one that was never confirmed would block a drain for a day.

That left a coordinator that starts after the last copy went out of reach, and files of which every copy is gone, for which `status` was clean.
So the census now asks the catalog which files there should be (`NamedFiles`): a result lists its files there, and an upload's checkpoints name its drafts.
It asks when it starts, when other disks answer than before, and when a file vanishes. It then surveys again before it misses a file, which may be new. Any silent worker may hold one that it has never seen.
A result that was lost and is stored again drops its old files, so the warning ends.

**Cost.** A dead worker can't be forgotten while it may have such a file: until a copy returns, or the result or upload ends. Each asking costs a log entry for each open upload and each result with files, and storing a result two or three more.
Results of an earlier release have no list, and a list ends at 60,000 files.

**Tests.** `DraftRepairTest`: `aWorkerThatIsDownWithTheLastCopyIsNeededUntilTheUploadEnds`, `draftsThatWereSeenAreRememberedWhileTheirHoldersAreDown`, `aCoordinatorThatStartsLaterKnowsThatToo` and `aDraftWithNoCopyAnywhereIsARiskUntilTheUploadEnds`.
`StoredResultsTest`: `aResultTellsTheCatalogItsFiles` and `filesThatWereLostGoOnceTheRowsAreStoredAgain`.
