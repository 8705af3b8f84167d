# storage3/04: a compressed pipe that broke off lost what it had saved

**Found by** a model trying to break the fix of leads-storage/06.

**How it showed.** The next run started from nothing.

**Cause.** Every `BAD_COMPRESSION` was taken for the source's own fault.

**Fix.** Only a file's is.

**Cost.** None.

**Test.** `UnpackedSourceTest`.
