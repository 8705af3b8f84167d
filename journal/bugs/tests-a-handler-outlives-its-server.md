# A test failed now and then, since a handler outlived its server

**Found by** a full run of CI on a loaded machine.

**How it showed.** `UploadTest.aFileThatIsRewritten…` passed, but its folder couldn't be deleted: a worker's folder of drafts wasn't empty.

**Cause** (by reading). `RpcServer.close` interrupted its handlers and returned, while one was still making a file.

**Fix.** It waits up to 2 s for them.

**Cost.** A node whose disk hangs stops 2 s later.

**Test.** None of its own: it was seen once.
