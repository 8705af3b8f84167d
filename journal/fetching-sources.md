# Sources that workers fetch

**The problem.** Real dumps are thousands of compressed files in an object store. [Converting them](converting-sources.md) is one thread and one connection, at 50 to 140 MB/s: 8 to 22 hours for 4 TB, however large the cluster.

## Sharing the files

One plain file is easy: workers take ranges, as uploaders do, and `SavedWork` proves them. For anything else, nobody knows where a file's text starts until all before it are unpacked.
These ways were weighed on paper, and only the last was built.

| Way | Against |
|---|---|
| Unpack everything once to learn the lengths, and again to draft | twice the download and the unpacking, which is most of the work for bzip2 |
| Ingest each file as a document, and splice them as appends | a rewrite at each seam, one after another, and a chunk for each small file |
| Count each run's offsets from 0, and shift its reports afterwards | drafts hold offsets too, for errors that sealing finds, and are named by them |
| **Give each run of files 4 TiB of offsets to itself** (`TextRun`, `FetchedRuns`) | no `SourceDigest`, whose leaves go by true offsets |

The digest isn't needed: an ID is tied to a SHA-256 of the files' names, lengths and ETags, so a repeat reads nothing. An error's offset tells its run, whose saved `Origins` give the file and line.

A run is the ordinary `ConvertedText`, told the root or heading by a look at the first file. Runs meet at the first legal cut after a seam. In XML that is a little way into the next file, since texts on both sides are one node.
The coordinator compares the two sides' place, state and depth. Every odd case has one cure, which is to fetch both runs again as one:
a file of nothing but text, a text of over 64 KiB at a seam, a run of only bad lines, and large entities, whose limit depends on all earlier text. The worst case is then one reader.

## Other choices

- **A draft goes to its dealt group,** not to a group around the worker that made it. That is a third copy over the network. Otherwise one large gzip file would leave a whole copy on one worker.
- **Runs are saved as ordinary checkpoints,** so the healer covers their drafts unchanged.
- **Ranges record their progress less often when there are many.** At the uploaders' 2 s, a thousand would make 500 catalog writes a second. That is arithmetic, not a measurement.
- **A worker lists too,** so coordinators hold no keys. The settings are a file that is read at each use, since session tokens end sooner than a large ingest.
- **Each reply's ETag and length are compared,** and `If-Match` isn't sent: a server that ignored it would go unnoticed.
- **One retry loop** covers listing, throttling and broken reads for both protocols, so the SDK's own is off. It can't resume a body anyway. The SDK runs on the JDK's `HttpURLConnection`, which adds no second Netty.
- **Ranges are guessed once.** The first version split whatever was missing in every round. Inside a long text, which gives no guess, each round then read all the rest to prove one range. We first expected that of wrong guesses too, but those are refuted one at a time.

## Speed

Three workers, five catalog nodes, SeaweedFS and the command shared 3 cores of a host whose load average was near 80. So the figure is source text for each CPU second of the workers, with sealing and all three copies. The target is 50 MB/s.
The source was 1,433 MB of JSON Lines, 3 million events, and the gzip files had 448 MB. The fetches ran after the uploads, on warmer nodes.

| | Wall s, three runs | Workers' CPU s | MB for each | Catalog nodes' CPU s |
|---|---|---|---|---|
| one plain file, fetched | 18.0, 16.0, 14.4 | 28.0, 22.9, 22.1 | 51, 63, 65 | 9.5, 8.5, 5.9 |
| the same, uploaded | 39.4 (cold), 14.7, 12.2 | 56.9, 22.8, 21.7 | 25, 63, 66 | 56.6, 16.8, 11.0 |
| 24 gzip files, fetched | 13.6, 12.7, 11.4 | 30.5, 28.4, 26.5 | 47, 50, 54 | 6.9, 6.1, 4.6 |
| the same, unpacked by the command | 31.1, 17.1, 15.9 | 41.8, 25.3, 24.4 | 34, 57, 59 | 35.5, 12.8, 10.7 |
| 620 MB of deep JSON Lines, fetched once | 11.1 | 18.8 | 33 | 4.2 |

So fetching costs a worker about what receiving does, and on one host it is no faster for a plain file. The deep document misses the target. It has 1.6 times the nodes for each byte, and its code was cold.
The catalog nodes' time, which includes their idle work and compilers, wasn't profiled. **That the speed grows with the workers has not been measured on separate machines.**

On five workers, the export equalled the source after one was killed and another paused during the gzip files. It did too for the plain file, under one ID, after the client hung up at 127 MB and its coordinator was killed at 555 MB.
No file of the cluster's but the settings held either key.

## Open

- One compressed file, and one CSV file, is read and tokenized by one core, and starts again if its worker is lost. For a single large gzip file, a pipe into `ingest` has more cores tokenizing.
- Parquet is downloaded whole before it is read.
- There is one set of keys and one region for all buckets.
- Only SeaweedFS was tried, never Amazon's own S3. The fault checker fetches only by HTTPS.
