# storage3/01: a long tag in UTF-16 ended coordinators

**Found by** a model trying to break the fix of files/08.

**How it showed.** A tag of 16 million references ran three coordinators of 512 MiB out of heap in turn.

**Cause.** The fix let a tag take 80 MiB, and announced only the window. A transcoded source has several more copies.

**Fix.** Only a source in UTF-8, as every export is, gets the longer tags. A transcoded one announces ten times its window, and is summed in place.

**Cost.** A coordinator needs 340 MiB of heap for a tag of over 8 MiB in another encoding.

**Test.** `SourceLimitsTest.aTagInAnotherEncodingCountsAsItIsSpelled`.
On real nodes of 512 MiB that source ended three voters before the fix, and now gets `TOO_LONG`. The same tag in UTF-8, and a plain one of 16 million characters in UTF-16, are stored.
