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
- **A worker lists too,** so coordinators hold no keys. The settings are a file that is read at each use, since session tokens end sooner than a large ingest.
- **Each reply's ETag and length are compared,** and `If-Match` isn't sent: a server that ignored it would go unnoticed.
- **One retry loop** covers listing, throttling and broken reads for both protocols, so the SDK's own is off. It can't resume a body anyway. The SDK runs on the JDK's `HttpURLConnection`, which adds no second Netty.
- **Ranges are guessed once.** The first version split whatever was missing in every round. Where all guesses fail, as with commas between lines, each round then read all the rest to prove one range.

## Open

- One compressed file, and one CSV file, is read and tokenized by one core, and starts again if its worker is lost. For a single large gzip file, a pipe into `ingest` has more cores tokenizing.
- Parquet is downloaded whole before it is read.
- There is one set of keys and one region for all buckets.
- Only SeaweedFS was tried, never Amazon's own S3. The fault checker doesn't fetch.
