# Committing appends together

**The problem.** One document took 5.7 appends a second from 5 writers, and 1.5 to 5.7 from 100. Each append was a version, made in a turn of about nine catalog entries and a dozen rounds of calls to workers, half of them with a sync. The target is 200 a second from 100 writers, with a p99 of 1 s.

## Options

| Option | Verdict |
|---|---|
| Splice several uploads' drafts in one turn | not built. Each append would still be tokenized, copied and sealed on three disks: over 1,000 syncs a second at the target |
| A version for each append, from one batch | not built. Each needs its own manifest and placement, so 17 million a day for the healer |
| **Join the texts, and store them as one source** | chosen. The cost on workers is that of one append. Appends then share a version, which is the one change that users see |
| A batch on each coordinator | five would take turns, so an append would wait five batches. It is the fallback when the home fails |
| **One home for each document,** by rendezvous hashing over the catalog nodes | chosen. It is only a hint: the catalog commits each upload once, whoever tries |

A batch has an upload of its own. Its commit names the appends' uploads, and is refused unless all are open, so each is stored once even if it is in two batches. Each keeps the version with its own checksum, by which a repeat is known.

`Joiner` already keeps one source from borrowing brackets from the next. So a batch that is refused is halved until the culprit is alone, and gets the error that it always got. Appends with `--under` aren't joined: the second query might select another node once the first append is in.

## Figures

`spinecut bench append-stream`: 100 writers through the Java client, each sending 10 rows as soon as it has its reply. Five catalog nodes and five workers shared 32 cores, with `--no-warmup`. These are the second rounds of three runs. The slow worker was stopped for 100 ms in every 110.

| | Appends a second | p99, s | With a slow worker | A query on it, median ms; alone |
|---|---|---|---|---|
| Joined at a home | 85 to 99 | 1.7 to 2.5 | 74 to 82 | 64 to 81; 15 |
| And the three changes below, together | 96 to 110 | 1.2 to 1.7 | 81 to 96 | 50 to 60; 9 |
| And four fewer entries in the catalog | 116 to 144 | 0.8 to 1.1 | not run | 39 to 49; 10 |
| The same, with all files in memory | 120 to 137 | 1.1 to 1.4 | not run | 45 to 51; 10 |

- The probe for the base's root is remembered. On three starved cores it had been a tenth of a batch.
- All three holders tokenize a small source, which spares a round of copying.
- After a batch, the next waits up to 150 ms for the same writers. I expected this to halve the number of versions. It didn't: there were still two batches in each writer's cycle, so the writers take longer than that to come back.

**A slow worker** is one that twice in a row took three times as long as its two partners, and 40 ms more, for the same work. Batches go round it for 30 s, and twice as long after each further lag. It still answers one call in each batch, which confirms the shared files.

## What failed

The storage simulation found that a batch whose coordinator died kept its drafts for the ten minutes of an upload without a key. Its lease is now twelve call timeouts.

## What is left

The target is missed by a third, and queries aren't as fast as without appends: one on another document takes 27 to 32 ms in place of 10.

I guessed that ten nodes' syncs queued on the one disk. That was wrong: a sync took 0.2 ms there, and files in memory changed nothing. Fewer entries in the catalog did help, with those queries too, so its round trips are the likely limit. A batch still waits for seven in turn, and a writer for four. The nodes were under a minute old, so cold code may count too.

Next would be to keep the turn from one batch to the next, and to let a client begin and send a small append in one request.
