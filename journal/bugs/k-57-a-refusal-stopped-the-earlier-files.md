# k/57: a server's refusal of one file stopped the files before it

**Found by** a model that reviewed weakened tests: `ObjectStoreTest` allowed a resume 16 requests, where it once allowed 8.

**Cause.** A 403 stopped every task of the fetch. A resume read those files again, and a stopped task's request could reach the server after the refusal, where the test counted it.

**Fix.** A refusal now counts like an error in the text: later files stop, and earlier ones are read to their end and saved.

**Cost.** `SOURCE_REFUSED` for a later file comes only once the earlier files that are under way have been read.

**Test.** `anIdResumesAndAppendsOnce` has its bound of 8 again, and lets the resume ask for the refused file alone. That passed without the fix until the relay held back the file before it.
