# Sources: weak tags, a resume in another way, and joined zstd files

**Found by** models reading the fixes of 0.5.0. The last was a known issue, under "refused sources".

| | How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|---|
| Weak tags | Of two XML files whose bodies differ at each request, the second's leading text came from one body and its elements from another | A run reads on into the next file as far as its first tag | One worker reads all XML files if any tag is weak. Runs of other formats store nothing of their neighbours | Such files are read in turn | `WebSourceTest.eachFileWithAWeakTagComesFromOneBody` |
| A resume | A file that was saved whole was resumed in ranges. No loss was reproduced: by reading, the fetch fails if drafts were lost meanwhile, since a run saves no prolog | The way was chosen by each request's listing | A saved run decides it | One read of the catalog | `CutOffWorkerTest.aFileThatWasBegunWholeIsNotResumedInRanges` |
| zstd | A later frame with a long window was refused | The decoder's limit came from the first frame, as memory was counted by that | `ZstdWindows` follows the frames' headers, and the largest window so far is counted | None measured | `JoinedZstdTest` |
