# Two sources, one file name

**The problem.** A worker names each file by its kind, number, length and CRC-32C, and the upload protocol leans on that: requests under one ID need no fencing
because "files are named by content". The fault check then found a version whose export was not the file that both of its uploaders had sent, once in 219 rivalries.

## The cause

The first explanation was that a file's index starts with the CRC of what precedes it. That is wrong. The index's own checksum lies between the two, and on paper
the three contributions of a change can't cancel.

The culprit was one level down. Format 3 reads a column in *parts*, and each is directly followed by its own CRC-32C. A CRC over data and their CRC is a constant.
So a part's content is invisible to every CRC-32C around it: the section's, the tile's, the draft's, the chunk's, and through the chunk's to the manifest's.
Nearly all values are in parts. Two sources with the same structure, lengths and ranges gave drafts, chunks and manifests of the same names, and the later write replaced the earlier.
It wasn't a rare collision: in `IdentityTest`, 40 sources that differ in the place of one value gave duplicates for numbers, words and ids alike. What was rare was a rival that differed so little.

Damage was never hidden by this, since a flipped bit doesn't mend its part's checksum. Formats 1 and 2 have no parts.

## Options

| Option | Verdict (reasoned) |
|---|---|
| Put the source slice's checksum in a draft's name | mends drafts alone. Two whole bodies under one key seal chunks into the same folders, and those collide too |
| Scramble a part's checksum, so that it doesn't cancel | the cleanest, but a new chunk format, with a branch in the hottest read |
| A digest of the parts' checksums at a tile's end | bytes that no read checks, unless the header grows |
| Name files by SHA-256 | every manifest and stored name changes |
| **End each index with a CRC-32 of the file so far** | chosen. Another polynomial sees what CRC-32C cancels, however the checksums inside are nested. The index's checksum covers it, and readers of format 3 ignore it, so nothing is converted |

It costs four bytes a file and one more pass over the stored bytes by an intrinsic. Names still have 32 bits, like the source's own checksum: they stop accidents, not a writer who aims at a collision.

`RivalRequestsTest` sends two such sources under one ID. Before the change two of its four orders committed one source's bytes under the other's checksum, with no fault at all.

## A commit that failed after "complete"

The same check saw a final `UPLOAD_INCOMPLETE` just after the status `complete`. A whole `PUT` starts a new *series* of saved work, since its body may be another source. One that
its client had given up on sat in a paused coordinator, started its series after the retry's ranges were complete, and broke off. The coordinator can't tell that from a client who has changed his mind.

| Option | Verdict |
|---|---|
| A whole body starts no series once ranges are saved | a range in flight races with it, and an upload that a whole body completed is still voided by another |
| The status prefers any complete series | a client that really has a new source would be told that it is complete |
| **The commit takes the newest series that is complete** | chosen. A client commits only what a status has shown it |

Reading that code showed a second way to the same error. Slices whose three workers are marked dead count as never sent, so that they can be sent again. But a worker is marked after ten seconds,
which a restart of all machines can take. That verdict of a failure detector became a final 409. It is now a retryable 503, and such a series is never passed over for an older one, which might be another source.
