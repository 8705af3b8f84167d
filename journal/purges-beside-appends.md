# A purge that keeps later versions, and ends beside appends

**Problem.** A purge wrote the latest version anew, and could switch only while that was still the latest. Appends waited 15 s for each try, so a document whose rewrite took longer was never purged while it was in use. When a try did succeed, the cut removed all versions but the latest, under no ticket (ledger/03).

Both come from one assumption: that one version is left at the end.

## Options

| Option | Why not |
|---|---|
| Stop with `PURGE_OVERTAKEN` when an update comes, and remove appended versions | It mends ledger/03, but still removes versions that were acknowledged after the ticket, and still starves |
| Make appends wait for the whole rewrite | It ends, but 30 GB took 383 s, and the brief has 4 TB |
| Replay the appends on the rewritten version | Their sources are gone, and an update has no source |
| Let later versions name the new chunks through a compaction, as after a conversion | A compaction inherits the manifest's labels and ranges, which may show what is erased |
| **Give each later version new files, sharing what earlier rounds wrote** | Chosen |

## How it works

The command that begins a purge notes the latest version, and removes the others. No later command removes any. A version that goes on from the kept one's old files is *unpurged* (`UnpurgedVersions`), and the cut comes when none is listed.

1. The kept version is written whole, while appends go on.
2. The latest is written next. A task without edits is a function of its chunks, so `RewrittenChunks` answers all but the new ones, and the manifest is made from the reports alone, as in a whole rewrite. Once a round is short, the next takes a turn among the appends. All later versions then start from clean files.
3. The versions in between follow, oldest first. Taking all in that order would never catch up with appends that come as fast as rounds. A version names only older ones' chunks, so what was appended meanwhile is written twice. [The first design](bugs/purge2-the-catch-up-broke-backups.md) went newest first, and shared both ways.

A rewrite that shares chunks has the suffix `d5`, and counts as appended. With `e5` for both, the next purge would have had no ID left for it: `e5` means that it shares nothing, so that no purge need write it again.

Under `keep 1` the first append removes the version that is being written. Its new files are then stored as a removed version that the purge holds.

## Costs and limits

- Each version that is stored during the rewriting costs one round: a manifest, and the chunks that differ.
- The reports are in one coordinator's memory or spill. If it dies, the next writes every chunk once more.
- A round makes a whole manifest. If that alone takes longer than a turn's 15 s, appends that never pause can still outrun the purge. This wasn't measured at 62,000 chunks.
- A backup of the catalog from the middle of a purge can't find a version's new files if they name those of a version that it no longer lists, as under `keep 1`. This comes from reading.
- An update that takes longer than its turn still starts over. Putting appends on top of it is sound only if its targets don't depend on them, and nothing tells that yet.

## Ending unattended

The feed lists unfinished purges. A coordinator that has seen one for 10 s takes its lease if that is free. A job goes on after a failure, with a rest that doubles. From the third failure in a row it tells a client that waits.

A purge that 0.6.0 left before its cut doesn't know which version it kept. The upgrade stops it, and `status` says so.

## What a purge ends

Uploads and temporary results note the uploads of the versions that they read, and a query's result notes the query's order. The catalog compares those with the document's purge when such an upload begins, notes a read or commits, and in the purge's own passes. So a late one is ended too, which no pass could do.

Files that a restored catalog has forgotten have only their folder's name. A file beside the chunks would have had to be copied by repair and by every writer. So an upload's ID now holds a salted digest of its document (`UploadIds`), which leaves 72 random bits.
A purge deletes the forgotten versions of its document, since it is asked to erase all but the latest. One that began before the restore doesn't: those versions may have come after its ticket.
