# Uploads: save drafts, and ask what is missing

**The problem.** A 4 TB upload takes hours, so something will fail during it, and one link or one splitter can't carry it. A worker has a 256 MB heap, and
the catalog should see only a few small writes.

Figures are from a busy 32-core AMD EPYC VM, with a load average of 50 to 170 from other work. All nodes were on it, with 8 cores' worth of worker
threads. CPU time is more trustworthy than wall time here.

## What is saved

The usual multipart upload stores raw parts and parses at the end. It was rejected on paper: three copies of the source is 12 TB, and
parsing couldn't overlap the transfer. Saving drafts makes a slice's tokenizing the unit of progress. The list of saved slices goes to workers
too, and the catalog gets one file name every 2 s.

The catalog numbers the attempts at an upload so that a new one fences the old. That would make parallel uploaders fence one another. Instead nothing
needs fencing: files are named by content, each request records its own progress, and nothing is deleted until the upload ends. Only slices that
follow one another from byte 0 become chunks.

One loop in the client then covers resuming, ranges, wrong guesses and lost drafts: ask what is saved, and send a gap.

The danger of resuming is the same ID with another file, which would splice two documents into one that never existed. Size and date don't
travel between machines, and a sample misses an edit. So the coordinator keeps a CRC-32C of what it read, and the client reads its own saved prefix again.
That costs a disk read and no network.

## Drafts were five times the size of chunks

The guess was that a draft is about as large as its chunk. But workers spent more CPU in gRPC than the slices could explain, and `du` showed why. On a
deep shape nearly all of a draft is unmatched runs, kept as plain rows. For a 1.5 GB caterpillar, whose chunks take 226 MB a copy:

| Runs in a draft | Drafts, three copies | Tokenize and seal | Workers' network and files |
|---|---|---|---|
| plain | 3,215 MB | 19 CPU s | 24 CPU s |
| zstd level 1 | 1,121 MB | 27 to 30 CPU s | 16 to 17 CPU s |

The CPU is about even, and a 20 GB document needs 15 GB for drafts where it would have needed 43. Compression stays, though [columns later replaced zstd](ingest-speed.md).

## Speed

That caterpillar was acknowledged in 6.2 to 6.9 s once warm, about 230 MB/s, for 66 to 78 CPU s in all nodes. Of those, 10 to 18 were still the JIT. The rest is
about 37 CPU s a GB, half of it moving bytes. So 32 cores would give about 0.85 GB/s by arithmetic. **The target of 1 GB/s is not shown.**

A profile of a worker found no single cause in the transport: TLS, system calls and copies between 16 KB HTTP/2 frames each take a part. A
plain TLS socket for slices is the next thing to try. Four connections were no faster than one here (7.9 s against 8.4 s), since the workers were the
limit. They are the default for large files because one connection's thread spends 2 to 3 CPU s a GB, which would cap a bigger cluster.

## Not starving queries

Java ignores thread priorities on Linux, so each ingest thread calls `nice`. Q2 ran on a 1 GB caterpillar, one query at a time, while another was ingested twice on the same 8 cores.
These are single runs, and the host's load differed between them.

| Niceness | p50 idle | p50 ingesting | p90 ingesting | Two ingests |
|---|---|---|---|---|
| 0 | 86 ms | 140 ms | 228 ms | 19.9 s |
| 10 | 75 ms | 73 ms | 162 ms | 24.3 s |

## Trials on real processes

| Trial | Result |
|---|---|
| A 2 GB JSON chain, 164 million deep with fields after the child, by four uploaders. One uploader and one worker killed; the uploader restarted | one version in 16 s. The export equals the source but for a final newline, and `sum(//w)` equals a separate scan |
| The same with 64 MiB slices, on 256 MB heaps | accepted |
| The same from standard input, with a worker paused throughout | accepted in 29 s |
| A 629 MB text node of random base64, in 64 MiB slices | accepted and searched |
| The corpus through `PUT`: 143 to accept, 122 to reject, 19 real documents | each as expected |

None of these was run at 20 GB, for lack of disk.

One trial found a mistake. An export held its version for an hour, so `rm` after `export` freed nothing. The hold is now a minute, and renewed.

## Niceness is inherited

A Linux thread starts with the niceness of the thread that started it, and can't lower it. Waking a virtual thread may start a carrier, so an ingest thread that finished its work could leave a carrier, and every call that later ran on it, at niceness 10. A small program that kept the existing carrier busy showed this; a 200 MB ingest on three workers did not. Callers are now woken by an ordinary thread, and give their slice's memory back themselves. In that program the new carrier then had niceness 0. An ingest thread that leaves `RightOfWay`'s lock can still wake a virtual thread.
