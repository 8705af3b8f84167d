# storage/12: a worker that was down with the last copy of a result showed as drained

**Found by** a model reading the code.

**How it showed.** With every holder of a file down, `status` counted no risk for it, called a draining holder `drained`, and let it be forgotten.

**Cause.** The census knew only the files on workers that answered, so a file with no copy in reach wasn't short.

**Fix.** The census remembers who had each file, for as long as those are silent members and its upload is open. A file that was still being spread when last seen is dropped, or one that was never confirmed would block a drain for a day.

**Still open:** a coordinator that starts after the last copy went out of reach doesn't know of the file. That takes three machines out, so it is past the fault budget. The catalog has the names, in checkpoints and
results' indexes, but can't list open uploads, and a large index is itself on the workers.

**Cost.** A dead worker with such a file can't be forgotten until it returns, or the result or upload ends.

**Test.** `DraftRepairTest.aWorkerThatIsDownWithTheLastCopyIsNeededUntilTheUploadEnds`. `aCoordinatorThatStartsLaterKnowsThatToo` is expected to fail.
