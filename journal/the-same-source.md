# Knowing a source again after its commit

An upload's ID makes at most one version. The first release took that too far: once the ID had a version, any body got 201 and
that version's number, and was never read. A nightly job that reused its ID stored nothing, and exited 0.

To refuse other bytes, the version must keep something that any client can compute from its source alone. But no process sees
a whole source: ranges arrive at several coordinators, overlap, and are sent again after a wrong guess.

## Options

None was measured; the choice went by what each can and can't tell.

| Keep | Against it |
|---|---|
| SHA-256 of the source | sequential, so parallel ranges can't make it |
| a hash for each fixed block | a block that straddles two ranges belongs to neither |
| each request's own CRC, which resuming already uses | the ranges overlap and differ from run to run. A pipe that learns of a rival's commit midway can't go back to check them |
| the chunks' checksums | they depend on the cuts, and so on the cluster's size |
| **one CRC-32C of the source, joined from its slices'** | 32 bits: other bytes of the same length pass once in 4 billion. It stops accidents, not a writer who deceives himself on purpose |
| **beside it, a tree of SHA-256s** | added later: [known/11](bugs/known-11-two-sources-without-a-checksum.md) has how, and the cost |

I began with the third, since it needed no new checksum, and dropped it over the pipe. CRCs can be joined: the first is
multiplied by x^(8n) and added to the second. Proven slices tile the source exactly, so each carries the CRC of its own bytes and
the commit joins them. A slice is in UTF-8 by then, so for other encodings the splitter keeps the original bytes until the cut is known.

The checksum is of unpacked bytes, so the same document packed again is the same source.

## Who compares

- A whole `PUT`: the coordinator. It does so after its own commit too, because the catalog may hand back a rival's version.
- Ranges: the client, which keeps a running CRC of what it has read from the start. For one connection that costs no reading.
- Several connections have no such prefix, and reading a large file again on each of 128 uploaders would undo the point of having
  them. They skip it if the upload was begun no more often than there are uploaders and their own part was saved before the commit.
  So a rerun, a resume or a rival all lead to a full comparison.

## Before the commit

Comparing after the commit told two rival clients that they had been spliced, but the version stayed, and queries read it. So a complete
upload's status now has the joined checksum too, and the client makes the same comparison before it commits. A range may land between
the two, so the commit names the checksum that was compared. The usual upload, begun once, reads nothing more.

That doesn't help `--part`, where several beginnings are expected. Two ways were weighed, neither measured:

| Way | Tells | Costs |
|---|---|---|
| the uploader that commits reads all of its file | every difference | a sequential read of the whole source, which is what parts exist to avoid: over half an hour for 4 TB at 2 GB/s |
| **each gives a CRC of its length and 256 samples when it begins** | another dump, another day's export, a copy cut short, any edit that shifts bytes; and before anything is sent | 1 MiB of reading |

Samples alone left a hole: two files of one length that differed only between them, such as a dump and its copy with a corrected digit in each half,
were spliced into a version that neither held, and both uploaders exited 0. So now both ways are used. The samples refuse at once, and every uploader
reads its whole file on another thread, from the start of the upload, and compares before it commits. If only the committer read, the version would
be somebody's file, but the others would be told that theirs was stored.

That is the sequential read that we had wanted to avoid. Nothing cheaper is exact: to know that two files agree, each has to be read.
A generated source is the exception, since its settings decide every byte, so those go into the fingerprint and nothing is read.

## Versions without a checksum

The first release kept only the length, format and DTD, and other bytes of the same length got 201.

| Way | Verdict |
|---|---|
| Refuse every such ID | breaks the retry of an upload that committed just before an upgrade, and any job that is run again |
| Compute the checksum while converting the version | it is of the source's bytes, and quotes, references and white space are gone |
| Tokenize the body on the coordinator, and walk the version beside it | a tokenizer gives drafts with unpaired runs, so this needs a local ingest, and a disk for terabytes |
| **Store the body under an upload that never commits, and compare the checksums of both exports** | chosen: it is the ordinary path, at any size. It costs an ingest and two exports, on a path that is rare |

Bytes that differ but make the same nodes, at the same length, still get 201. The version is then exactly what they would have stored.

## What is left

A client of the first release, or one's own, may commit ranges without comparing.
