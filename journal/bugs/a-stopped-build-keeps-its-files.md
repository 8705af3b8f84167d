# A stopped build keeps its files after `rm`

**Open.** It was found after the release's code was frozen.

**Found by** `check faults --roll --faults 4`, on 4dac8468.

**How it showed.** Three minutes after every document was removed, 22 files of two uploads remained: drafts, and sealed chunks without a manifest.

**Cause, by reading.** Each was written just before a coordinator stopped, while a projection was due that another coordinator built later. So we take them for builds of projections; no log names their uploads.
A build is an upload without a key, to a hidden document. `rm` aborts the open uploads of the document itself, and `Projections.delete` doesn't abort those of its projections. They end with their lease, after ten minutes.
A purge does abort them, which would explain why runs with `--operate` pass.

**It can fail `ShortRunTest`,** whose rolling upgrade restarts every coordinator beside builds, and doesn't purge. We haven't seen that.

**The fix would be** to abort a projection's open uploads in the command that deletes its entry.
