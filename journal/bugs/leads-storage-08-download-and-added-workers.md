# leads-storage/08: a download didn't find copies on workers that came later

**Found by** a model reading the code.

**How it showed.** It broke once its copies had moved there.

**Cause.** It listed the workers once.

**Fix.** A read that fails lists them again.

**Cost.** None.

**Test.** `StoredResultsTest.aDownloadFindsCopiesOnAWorkerThatCameAfterItBegan`.
